# Finite recursions were refused as endless

Status: open

2027-01-05.

**How it showed.** The documents admitted it, and an independent review of 82c65289 reproduced it. A `UNION ALL` of 1,000 rows for 25,000 steps got 53200, and the advice to look for a cycle.

**Cause.** `UNION ALL` could derive 20 million rows, and `USING KEY` could improve its keys as often, in at most 10,000 rounds. The limits were higher in rounds, and
timing decides when a recursion moves, so one query could get its answer or the error.

**Fix.** The counts are gone. As in PostgreSQL, an endless recursion runs until it is cancelled or meets `statement_timeout`. On the gateway it now waits for a client that is
behind. In rounds it gets 53200 when it can spill no more, which is while each disk still has a gigabyte free for saved data.

Trying that on real nodes showed that narrow rounds filled every heap by some megabytes a second, uncharged: workers kept all of a query's old jobs, and the gateway all its
passes. Workers now keep only the latest 128 idle jobs of a query. The gateway keeps what a redo needs and is charged for it, so endless rounds end in 53200.

**Tests.** `RecursionByTimingTest.aFiniteRecursionMayBeOfAnyLength`, `RoundsTest.endlessRoundsRunOutOfTheirBudgetAndNotOfTheHeap` and `FixpointTest.unionAllOverACycleGoesOnUntilItIsCancelled`.

**Cost.** A `UNION ALL` over a cycle, or a cycle of negative cost, no longer fails by itself within seconds.

## Four things that this left
**An endless recursion took all the room to spill**, and the queries beside it failed with it. While a recursion runs, its query may now take three quarters of the room on each node's disk,
or as much as the node's memory if that is more (`DiskShare`). It then fails, and frees it all. A finite recursion that needs the last quarter fails too, since nothing tells the two apart.
Test: `RoundsTest.anEndlessRecursionLeavesOthersRoomToSpill`.

**A recursion could not leave the gateway** once rows had been sent that a nested `LIMIT` with no order had chosen, as in a seed of `SELECT ... LIMIT 200`. Another run might choose others.
The gateway now remembers what each such `LIMIT` took, and gives it those rows first in the next run (`ChosenRows`). That costs up to 64 MB for each.
Test: `RoundsTest.aRecursionMovesThoughItsRowsWereChosenByALimit`.

**Nor could it once a window with no order had numbered its rows**, as in a seed of `row_number() OVER ()`. Settling those ties by the whole row would have changed the numbers that small queries get.
So `ChosenRows` keeps such a window's input too, and the window no longer passes it through a sort, which changed its order when it spilled. If a query has such choices that cannot be kept, its recursions move before its first row.
Tests: `RoundsTest.aRecursionMovesThoughAWindowNumberedItsRowsAsTheyCame`, `WindowingTest.withNoOrderRowsAreNumberedAsTheyComeInAnyMemory` and `NumberedSeedTest`.

An independent review found that this early move harmed two small queries that had worked. `SELECT DISTINCT ... LIMIT 10` over an endless recursion never ended, since only a `LIMIT` directly above them ends rounds.
And a long chain with a `LIMIT` in its step got 53200, since it cannot run ahead. Neither kind now moves just in case.
Tests: `RoundsTest.aRecursionDoesNotMoveJustInCaseToWhereItsLimitCannotEndIt` and `norDoesOneThatWouldTakeARoundForEachHop`.

**Thousands of rounds filled a small gateway.** Each round kept the list of all earlier rounds' pieces, and its own splits, in case it had to be done again. It now works both out when it must,
so the memory grows with the rounds and not with their square. On nodes of 512 MB, that raises the limit from about 4,000 rounds to about 10,000, and it now grows in proportion to the memory.
Test: `RoundsTest.whatTheGatewayKeepsGrowsNoFasterThanTheRounds`.

## What remains
Beyond that a finite recursion that cannot run ahead still gets 53200. A heap dump shows 8 KB for each round, in its two passes and the pieces that they made. Any round may have to be done again,
so the gateway cannot forget one. The cure is to fold old rounds into a checkpoint with copies on several nodes, and was not built. A larger gateway helps, and so does an `ORDER BY`
for a `LIMIT` in the step. `OpenRecursionSizesTest` and the long `ManyRoundsTest` show it, and are expected to fail.

Two smaller cures were weighed, and not built. Forgetting how old rounds were made only moves the limit, since their pieces must still be listed, and one lost node would then fail a query that has sent its rows.
Sorting the step's `LIMIT` would let it run ahead, but reads rows that nobody asked for, and does nothing for a step whose tables are too large for the gateway.

A recursion of the two kinds that do not move just in case still gets 53200 if it outgrows the gateway after rows have left, and the query has choices that cannot be kept.
One beneath `DISTINCT` and a `LIMIT` [now moves](unforeseen-sizes-get-53200.md).

A finite recursion that needs the last quarter of a disk gets 53200. Without that rule an endless one fails the queries beside it, as it did. To have both, a query that finds the disk full would have to stop the
recursion and wait for its files to go, on every node and lender; that was not built. `OpenMemoryIssuesTest.aRecursionMayUseAllTheRoomThatTheDiskHas` shows it and is expected to fail.
