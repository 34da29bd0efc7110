# Counts of tasks gave away rows that a view hides

2027-01-09. Found by an independent model review of the known bugs, at 55de217c. Partly fixed, and partly open.

A reader of a view found a hidden salary in 24 queries, from `tasks` in `system.queries`. The reader's condition skips segments by statistics that include the hidden rows, so each query answered "is it over n?".

## Fixed: what is reported of the query
`Execution` marks a query that reads rows which its user may not. That user gets none of its counts, processor time or tactics, in `system.queries` or the console, and no progress. Its `58000` names no partition or node.
The console drew the plan of such a query, though `EXPLAIN` was refused, and no longer does. `tideline.task_failure_rate` is ignored, since a failure would prove that there was a task. Admins see all as before.

`LeaksTest` shows these, but for the failure rate. The cost is a flag in a message. The steps that a subscription or a fresh materialized view runs were bound elsewhere, so their counts are hidden from all but admins too.

## Open: the work itself
The work still depends on the hidden rows. That shows in a query's time, in the totals of `system.activity` and `/metrics` on a quiet cluster, and in whether it needs a partition that is away.
`LeaksTest.whetherAQueryNeedsAPartitionDoesNotDependOnHiddenRows` is expected to fail.

The cure is to keep the reader's conditions, join keys and limits from pruning beneath the view. It was not tried: plans do not say whose a condition is, and each lookup through such a view would then read all of it.
