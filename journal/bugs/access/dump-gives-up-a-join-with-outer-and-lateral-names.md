# A dump gives up a join that reads both a neighbour and an outer name

Status: open

In short: mended, unless the join's columns are also read by place, and the outer column has no qualifier that is free.

2027-01-10. Found by an independent model review of [the fix before](dump-makes-a-join-lateral-and-changes-its-view.md). A view's aliased join read a whole row of a table that had gained a column, a neighbour, and an outer name that the neighbour shares. Its restore got `42703`, and b35764360 had restored it.

**Cause.** `PortableTables` printed every such join as a subquery. The neighbour needs that to be `LATERAL`, which would take the outer name from its query. So it gave up.

**Fix.** A join stays as it is unless a star, a whole row or a list of aliases shows its shape. If it must become a subquery, the outer name is qualified: by its table, or in a policy by its schema too.

**Still open.** The neighbour may have the outer table's very name, and a column that `USING` merged has no table. That takes a new alias for the outer table, which was not tried. Passing the value in through a `WITH` would always do, but correlates in ways that may be refused.

**Test.** `RandomDefinitions.defineOverJoin` draws such views and policies for `RestoredDefinitionsTest`, which failed without the fix. The rest is the expected failure `ConstantsTest.soItDoesIfTheNeighbourHasTheOuterTablesName`.
