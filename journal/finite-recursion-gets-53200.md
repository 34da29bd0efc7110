# Finite recursions were refused as endless

2027-01-05.

**How it showed.** A `UNION ALL` of 1,000 rows for 25,000 steps got 53200, and the advice to look for a cycle.

**Cause.** `UNION ALL` could derive 20 million rows, and `USING KEY` could improve its keys as often, in at most 10,000 rounds. The limits were higher in rounds, and
timing decides when a recursion moves, so one query could get its answer or the error.

**Fix.** The counts are gone. As in PostgreSQL, an endless recursion runs until it is cancelled or meets `statement_timeout`. On the gateway it now waits for a client that is
behind. In rounds it gets 53200 when it can spill no more, which is while each disk still has a gigabyte free for saved data.

Trying that on real nodes showed that narrow rounds filled every heap by some megabytes a second, uncharged: workers kept all of a query's old jobs, and the gateway all its
passes. Workers now keep only the latest 128 idle jobs of a query. The gateway keeps what a redo needs and is charged for it, so endless rounds end in 53200.

**Tests.** `RecursionByTimingTest.aFiniteRecursionMayBeOfAnyLength`, `RoundsTest.endlessRoundsRunOutOfTheirBudgetAndNotOfTheHeap` and `FixpointTest.unionAllOverACycleGoesOnUntilItIsCancelled`.

**Cost.** A `UNION ALL` over a cycle, or a cycle of negative cost, no longer fails by itself within seconds.

**What remains.** A finite recursion with thousands of rounds that cannot run ahead gets 53200 on a small gateway. On five nodes of 512 MB, with two million rows found, 2,500 rounds were answered,
and 30,000 failed after as long as those had taken. Any round may have to be done again, so the gateway cannot forget one. The cure is to fold old rounds into a checkpoint, and was not tried.
`endlessRoundsRunOutOfTheirBudgetAndNotOfTheHeap` shows the limit in the simulation. No test on real nodes does, since timing decides when a recursion moves to rounds. A larger gateway
helps, and so does an `ORDER BY` for a `LIMIT` in the step.
