# A fresh view waits for partitions that it does not need

Status: fixed

In short: a gateway totalled the whole view before the query started.

2027-01-10. An independent model review of queries paused one partition's holders. A lookup of a depot that lay elsewhere got `58000`, and a view that `EXPLAIN` says streams sent no row. With `tideline.reuse = off` both answer.

**Cause.** `FreshViews.fillIn` worked out all the states first, on a gateway that had none.

**Fix.** The query for the states gives up once it waits only for partitions that are away, which it knows after a quarter of a second of standstill. The reader's query then runs as written, under its own deadline.

**Not chosen.** A fixed brief wait, as the keepers of dashboards have. A keeper goes on after its reader has left, and this query does not. So a view that takes longer than the wait would never be kept, and those are the views that gain most.

**Test.** `MaterializedViewsTest.aLookupInAFreshViewNeedsOnlyItsOwnPartition`, which was an expected failure.

**Cost.** While a partition is away, each read first tries for the states. One that does need the partition fails later by that long, and by a whole deadline if the states' query never comes to a standstill.
