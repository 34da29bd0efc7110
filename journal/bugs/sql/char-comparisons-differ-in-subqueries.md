# Beside a CHAR, some VARCHARs are compared as TEXTs, or the other way round

Status: open

In short: without a mark for `VARCHAR`, every text is compared with a `CHAR` as a `VARCHAR` is, and four of the review's nine queries still differ from PostgreSQL.

[The mark](../../decisions/sql/three-rules-for-last-spaces.md) was taken out, with the fixes and tests below. They are at c68b9c15c. Today's expected failure is `ConstantsTest.aComparisonTellsATextFromAVarchar`.

2027-01-10. Found by an independent model review of [the rules for last spaces](../../decisions/sql/three-rules-for-last-spaces.md).

**Causes.** A cast between the two gives an equal expression, and equal expressions share one column, with one mark. Also, PostgreSQL counts outer columns and subqueries among the constants of an `IN`, and makes a quoted operand of `CASE` a `TEXT`.

**Fix.** `Coercions.markedAs` gives a shared column the mark of what it stands for.

**Rejected.** A real cast in the plan. `GROUP BY upper(v::text)` would no longer match `upper(v)`, as it does in PostgreSQL and in stored views.

**Still open.** Aggregates and windows that differ only in that cast share a result. A check that compares a `CHAR` with an array's elements is tested again, but not respelled, when that array changes between the two types.

**Test.** The end of `padded-text.sql`, and the expected failure `ConstantsTest.aVarcharAndItsCastAreToldApartInAggregates`.
