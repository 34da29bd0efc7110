# A crowd, and a full pool

Status: current

In short: fair turns for lookups, three collectors, a figure that counted idle grants, and state of five times the memory.

*2027-01-05. Replaces the figures under "On real nodes" in [A pool, and operators that spill](a-pool-and-operators-that-spill.md). The rules are in [Memory](../../../engine/docs/memory.md). Its last section is replaced by [Heavy queries take turns](heavy-queries-take-turns.md).*

Unless it says otherwise, each figure is one run on eight pinned one-core nodes of 2 GB, with the large set-up at a tenth of its size, on a busy machine. Differences under 15% are noise.

## A lookup beside sixteen heavy queries
Its p99 was 942 ms, against a target of 250. We blamed garbage collection. But its first row usually came within 100 ms, and only its end was late. A job's first turn goes ahead of others, and lasted
half a millisecond. The lookup then joined the back of the line, where each heavy job's turn is a whole task of 5 to 500 ms. Turns were equal only in name.

| | |
|---|---|
| A queue for jobs that have used little time | Not built. Sixteen queries that start together are all young, and under a steady stream of light queries heavy ones would starve. |
| Fair queueing by virtual time | Not built. The lookup would still wait for the end of a long task between its turns. |
| **A turn is half as long as recent tasks were** | Ten lines, and nothing changes while all tasks are short. The p90 fell from 417 to 105 ms. |

Urgent work also gets its own thread after 4 to 8 ms, not 10 to 20. And in its first turn a job reads its own chunks, since waiting for a reader thread would end that turn.
`./tideline bench large crowd --scale 0.1` then gave a p99 of 151 ms, with all sixteen right in 0.99 times the sum of their times alone. With so few lookups that p99 is their maximum.
In other runs, single lookups still took 300 to 500 ms. Collections on any node that they touch last up to 390 ms, so the target is not safe.

## The collector
Collections take about a tenth of heavy queries' time on 2 GB nodes, and a third to a half on 512 MB. Six heavy queries at once, three times:

| | third run | young collections | full | lookups' p90 | resident |
|---|---|---|---|---|---|
| Serial, which stays | 9.7 s | 3.2 s | 0.7 s | 74 ms | 96.2% |
| with arrays of 2 MB or more born old | 7.8 s | 1.0 s | 0.7 s | 77 ms | 96.0% |
| G1 | 7.4 s | 1.9 s | none | 136 ms | 98.3% |

Both are tempting, and neither was taken. Arrays that are born old can never use eden, and a full pool leaves only 45 MB of the old generation, so a large message could halt a node. On 1,200 MB nodes
the gain had shrunk to 8.2 s against 7.9. G1 rounds large arrays up to whole regions, which no budget would know of, and the heap's guard assumes two generations. It deserves a longer trial.
Making the cache leave 30% of the old generation free, not 8%, gave 6 full collections for 7, and was dropped.

## How much do queries really hold?
The figure of "40 to 45% of `--memory`" was mostly wrong. It counted whole grants, and two of those are a third of the memory even when idle. `query_bytes` now leaves the idle part out, and the
benchmark's four hungry queries turn out to hold 8% at a tenth of the size, which is all that they need.

Idle grants also kept everything else out of half the pool, and shuffled rows went to disk once the pool was half full. Now those rows may fill it, and are written out when tasks need the room.
We expected a fuller old generation to cost more than the disk saved. With two groupings and two windows over 120 million rows each:

| | really held | second and third runs | collections | resident |
|---|---|---|---|---|
| shuffles in at most half of the pool | not measured | 16.1 and 14.2 s | 7.9 s | 94.7% |
| in all of it | 51 to 64% of `--memory` | 15.1 and 12.5 s | 6.4 s | 94.9% |

So it is no slower, even with files in the operating system's cache. Small nodes keep the old share for each query, since their heap has no other room for tasks' passing copies.

## State of five times the memory
Five one-core nodes of 512 MB, and 53 million rows of 256 bytes: 13.6 GB, or 29 times their pools. The values are small, so on disk the rows are far smaller than that.
`StateBeyondMemoryTest` has these shapes. The times are only a guide, as the nodes ran at the lowest priority.

| grouping | `DISTINCT` | join | full join, hot key | window | window, hot key | sort | `EXCEPT ALL` |
|---|---|---|---|---|---|---|---|
| 157 s | 34 s | 21 s | 97 s | 28 s | 183 s | 257 s | 18 s |

The window with a hot key first failed with 53200. A heap dump of the gateway, during the sort, showed 69 MB in finished schedulers. Each piece that is made again is a job, each job encoded the ranges' bounds
afresh, and nothing let go of them until the query ended. A pass now encodes its job once, and finished schedulers are forgotten. Those two queries still make some 2,700 needless second attempts,
probably since a node that collects garbage looks slow. Percentiles were not tried at this size, nor the benchmark's own `state` row, which needs 23 GB of disk for its tables.

## A guard that could break
`HeapTest` failed 3 times in 48. If a node's first full collection came with a full heap, the class that reports on collections failed to load, and stayed broken. The guard now reads one collection as the node starts: 0 in 48.

## Not done
Rows that the gateway keeps for workers still cannot spill. They travel inside their splits, which the control thread encodes, and it may not wait for a disk. The cure is to hold them as pieces of a shuffle
that cannot be made again. A broadcast would still need the fallback to the gateway, or a shuffle in its place.

## A few rows that kept whole dictionaries alive
The benchmark's `state` row then failed with 53200 on `rank()` by a text, with one key holding half of 120 million rows, on five nodes of 512 MB. The gateway's queries held 29 MB, and its heap 182.
A recording of old objects showed 65 MB of dictionaries behind a few hundred batches of six rows: the outlines of ranges, which are charged for their share of a dictionary and had kept all of it.
Only the gateway's own tasks did that, since other nodes' output is trimmed by being encoded. Now every output is trimmed as it reaches the gateway's operators (`Batches.trimmed`), and the query answers.

## At full size the crowd misses, and we do not yet know why
Everything above was at a tenth of the size. At the full size, on an idle machine (fb577991), sixteen queries took 2.16 times their sum, and even four took 50 s against 22. So a small run does not predict this row.

Four of them at half the size, on a busy machine, show two costs but not the whole of it. Alone they took 9.5 s in all, and together 10 to 13 s. Collections doubled, from 8 s over all nodes to 14 to 19 s: with the pool full, a node
made a full collection every 0.6 s, of about 100 ms. And healthy nodes were taken for slow ones, with 12 to 669 second attempts in each query. Turning hedging off was faster in one pair of runs and slower in two, so
hedges are not shown to be the cause. Spilling, which begins in earnest only at the full size, is untested.

[A budget for false alarms](../coordination/a-budget-for-false-alarms.md) has since bounded the second attempts.
