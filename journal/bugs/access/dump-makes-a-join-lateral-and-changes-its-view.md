# A dump made a join LATERAL, and changed its view

Status: fixed

In short: the subquery that stands for a join is not `LATERAL` if a neighbour would then take one of its names.

2027-01-10. An independent model review of [the fix before](aliased-join-keeps-an-old-whole-row.md) restored a view that gave 3 in the place of 6.

**Cause.** Any table function in the join made the subquery `LATERAL`. That shows the items on its left to the whole join, so one of them took a name in an `ON` from the enclosing query.

**Fix.** The binder notes the join's scope with and without its neighbours, and each name inside is looked up in both. If one would change its meaning, `LATERAL` is left out. If another needs it, the whole row is printed as one that cannot be spelled, so the restore fails and says why.

**Test.** `OpenCatalogIssuesTest.aPrintedJoinTakesNoNameFromItsNeighbours`.
