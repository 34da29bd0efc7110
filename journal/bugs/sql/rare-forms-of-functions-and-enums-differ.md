# Rare forms of functions and enums differed

Status: fixed

In short: four paths each left out one step of the usual one.

2027-01-10. An independent model review of functions found these.

| what happened | cause | now |
|---|---|---|
| A function of a `char` dropped its padding | The argument was cast to a `CHAR` of no length | It keeps its own length |
| A tie in `arg_max` went to an enum's greatest spelling, and likewise for arrays and `jsonb` | Ties compared values as they are held | `SharedTies` compares their keys first |
| A function in an upsert's `RETURNING`, or in `COPY ... WHERE`, got `0A000` | Nobody resolved those calls | They are resolved |
| `COPY n ... WHERE n.i > 0` got `42P01` | It was bound as a `CHECK` is | It has its table's name |

The review also dumped a view whose call `f(1)`, of `f(a, b DEFAULT 1)`, a later `f(a)` had made ambiguous. That dump does not restore, and nor does PostgreSQL 15's own, so it stays.

**Tests.** The end of `user-functions.sql`, `ConstantsTest.aTieGoesToAnEnumsGreatestValueAndNotItsSpelling` and `ConstantsTest.theWhereOfACopyNamesItsTableAndCallsFunctions`.

**Cost.** Such an `arg_max` works out one more key for each row.
