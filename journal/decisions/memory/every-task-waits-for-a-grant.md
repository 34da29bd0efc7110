# Every task waits for a grant

Status: current

In short: many jobs at once on a small node, and why a full heap can still halt one.

*2027-01-05. Closes the gap at the end of [What a busy machine showed](what-a-busy-machine-showed.md#many-jobs-of-one-query-and-what-is-still-open), and replaces the rule for grants in
[A pool, and operators that spill](a-pool-and-operators-that-spill.md). The rules are in [Memory](../../../engine/docs/memory.md).*

## The problem
Ten large groupings joined by `UNION ALL` got 53200 on nodes of 512 MB and six cores, and could halt one. Each grouping is a job, and each job has a driver for every core.
Only tasks with an operator's state over many rows needed a grant, and a scan that feeds a partial grouping is not one. The compute pool gives a waiting driver a thread of
its own after 20 ms, up to 17 for each core. So nothing kept sixty tasks from running at once, each with two tables of about 3 MB and their copies, in a pool of 93 MB.

## The options
| | why not, or why |
|---|---|
| Have more shapes of plan take turns on the gateway | It mends one shape at a time, and a gateway cannot see other gateways' queries. |
| Charge arrays of numbers before they grow | It turns a halt into a 53200, but the query still fails. And a claim on the heap forces a full collection whenever garbage fills it, which large nodes would pay for. |
| Fewer relieving threads | A lookup would wait behind any long task. |
| A grant for a driver, for as long as it has a draft | A draft lives for up to 8 s. In a crowd, a job would then make no progress for so long that its node looked slow. |
| **A grant for every task** | Built. It bounds what runs at once, whatever the jobs and threads. Drafts that wait between tasks already shrink as the pool fills. |

A lookup must not stand in that line, and its weight does not tell it from a morsel of a huge grouping. So the exception belongs to the query and not to the task: each query
has one *pass*, on which a small task starts at once. A node then runs at most two tasks for each core, and one for each query. Queries take turns in the line.

Three smaller rules close the other ways in which the number of jobs mattered.
- Reducers' inputs are fetched two for each core *for the query*, not for each job. Each job may still have one, since another may be waiting for its output.
- A job is crowded out by its own query's other jobs just as by other queries: thirty broadcast joins side by side take turns.
- A job whose own tasks fill the pool or the heap is dropped, and that query's tasks then run one at a time on that node. Trino's fault-tolerant mode likewise retries a task with more memory.

## Figures
Five nodes of 512 MB with `--cores 6`, sharing eight processors. One run each.

| query | before | after |
|---|---|---|
| one grouping of 21 million keys | 12.0 s | 10.7 s |
| ten of 4 million | 53200 after 6 s | 13.7 s |
| forty of 3 million | | 13.2 s |
| a hundred distinct counts as scalar subqueries | | 6.2 s |
| thirty broadcast joins of 200,000 rows each | | 35 s |

## Must an OutOfMemoryError halt?
Not for a query's thread alone: its work is thrown away whole. It halts only if under 4 MB were free, since any other thread may then have been hit too, and
libraries' executors swallow errors. A consensus thread that died unseen is worse than a restart, and Java cannot tell us that no other thread was hit. So that rule stays, as the last resort.
