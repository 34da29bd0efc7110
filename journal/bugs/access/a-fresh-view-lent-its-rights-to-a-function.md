# A fresh view lent its rights to a function

Status: fixed

2027-01-10. Found by an independent model review.

**What happened.** One user's materialized view, which was always fresh, called another's formula. He replaced it with a body that reads her table, and saw rows that her policy hides.

**Cause.** Beneath a materialized view, functions read with its owner's rights. In PostgreSQL that takes her `REFRESH`. A fresh view runs whenever anyone reads it.

**Fix.** A view is not fresh if a function that reads tables lies at or beneath a function or view of someone without the owner's rights. It is stored if that is so when it is made, and gives `55000` if it becomes so.
Looking only at the reading function's owner would not do: his formula could call one of hers.

**Test.** `UserFunctionsTest.aFreshViewLendsItsOwnersRightsToNoOtherUsersQuery`.
