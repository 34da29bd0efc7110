# A dump gives up a join that reads both a neighbour and an outer name

Status: open

In short: such a view does not restore, and such a policy lets no row through.

2027-01-10. Found by an independent model review of [the fix before](dump-makes-a-join-lateral-and-changes-its-view.md). A view's aliased join read a whole row of a table that had gained a column, a neighbour, and an outer name that the neighbour shares. Its restore got `42703`.

**Cause.** `PortableTables` prints the join as a subquery. The neighbour needs that to be `LATERAL`, which would take the outer name from its query. So it gives up.

**Not tried.** Qualifying the outer name in the dump. A definition that does so itself is restored.

**Test.** The expected failure `ConstantsTest.aDumpSpellsAJoinThatReadsANeighbourAndAnOuterName`.
