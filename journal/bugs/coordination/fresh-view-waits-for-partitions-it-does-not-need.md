# A fresh view waits for partitions that it does not need

Status: open

In short: a gateway totals the whole view before the query starts.

2027-01-10. An independent model review of queries paused one partition's holders. A lookup of a depot that lay elsewhere got `58000`, and a view that `EXPLAIN` says streams sent no row. With `tideline.reuse = off` both answer.

**Cause.** `FreshViews.fillIn` works out all the states first, on a gateway that has none.

**Not tried.** The keepers of dashboards wait briefly for their states, and otherwise run the query as written. The same should do here.

**Test.** `MaterializedViewsTest.aLookupInAFreshViewNeedsOnlyItsOwnPartition` is expected to fail.
