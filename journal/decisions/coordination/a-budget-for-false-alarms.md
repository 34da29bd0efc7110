# A budget for false alarms

Status: current

In short: a healthy cluster that kept redoing its own work, a node that says it was stopped, and what is left of the tail.

2027-01-05. This adds to [Throttled, or only collecting](throttled-or-collecting.md), and settles the last question of [A crowd, and a full pool](../memory/a-crowd-and-a-full-pool.md).
The rules are in [The shuffle](../../../engine/docs/shuffle.md#a-slow-or-lost-holder), and the final figures in [the benchmarks](../../../docs/evidence/benchmarks.md#heavy-queries).

We drew each node's processor time and collections at 20 ms steps, beside the scheduler's decisions. `-Dtideline.log=DEBUG` now logs those, with the reason for giving a holder up.
Unless it says otherwise, a figure is one run on eight pinned one-core nodes, on a busy machine.

## The problem: a healthy cluster that redid its own work
With state of five times the memory, one query failed with 53200 and another filled its disk, after 22,000 and 12,600 second attempts. Nothing was wrong with any node.
It showed at a third of that size too, with 120 million rows on nodes of 512 MB:

| | hedging off | before | after |
|---|--:|--:|--:|
| `state_join_hot`: processor seconds | 159 | 1,411 | 344 |
| hedges | 0 | 16,442 | 7 |
| `state_sort`: processor seconds | 369 | 618 | 391 |
| hedges | 0 | 4,577 | 52 |

Four causes fed one another.

| what the timeline showed | cause | cure |
|---|---|---|
| 153 verdicts of "starving the reducers", on one node after another | Each holder was judged by itself. When all collect for 40% of the time, all are guilty. | One holder's lag now excuses the others. Only one with about three times its share of the blame is left with any. |
| 46 verdicts of "throttled" | Two collections in a row look like it for a moment. | It must last for a 64th of the query's age. |
| 7,881 hedges, mostly inside redos and 8 ms after they began | A redo is often a split or two, behind other jobs' long tasks, and by its own age every node is late. Each hedge cut the output into more pieces, and each piece is a job when next redone. | A redo waits a 32nd of the *query's* age. |
| the 7 hedges that remained were half of the processor time, and filled the disks | A full join's hot key stays on one reducer, whose split had the usual weight. It looked slow, and so did each node that it was hedged on. Four nodes spilled half of the shuffle each. | Such a bucket is one split, with its true weight. |

## Bounding the waste
Better evidence makes false alarms rarer, and the next workload will find another kind. We wanted a bound that holds whatever the cause.

| option | verdict |
|---|---|
| Back off after several different holders were given up | A count is the wrong unit. Ten holders of a thousand are the expected 1%, and two of five are half of the query. |
| Redo only on idle cores | Not built. Cores are idle just when a healthy holder collects, and it is memory and disk that ran out. |
| Drop each superseded copy at once | Not built. It saves no work, and a spill file keeps its size until the query ends. |
| A hard cap | A few false alarms would shelter a node that really is slow for the rest of the query. |
| **A share of the held bytes, and then a rising price** (`RedoBudget`) | A sixth is redone at once. Past that, complaints of one holder must go on without a break for twice the excess times the query's age. |

Each further give-up needs the query to grow older by a larger factor, so there can be only a few. In `BusyClusterTest`, where some node is always 20x slow for a moment, hedges fell from 1,213–1,682 to 367–408.
A node that then stayed slow cost 1.09 to 1.23 times, against 1.07 to 1.18 before, from a busy time that was 1 to 9% shorter. The runs in the table above never touched the budget: the better evidence was enough.

## A node knows that it was stopped
A throttled node was convicted only while three quarters of its peers were calm, and in a shuffle they often are not. Of seven faults during a reduce stage, four took 245 to 377 ms to find, with most cores idle.

From outside, a stop looks like a collection or a full network. From inside it does not: a timer is late, *and the process used no processor time meanwhile*. A pong now says so (`SelfWatch`), and such a node needs no calm peers.
Of twelve faults, nine then took 123 to 150 ms, and three still 228 to 333. We think that those nodes never reached the ping in their first slices. Simulated amid unrest, 496 to 788 ms became 151 to 202.

The older rule stays, for a node that cannot tell or cannot answer.

## Redoing ahead
A lost holder's share *is* spread over all survivors, since placement gives its partitions different partners. But it was made again only when the next stage began. So the redo was a stage of its own, with its own uneven end:
630 ms in one run, for 170 ms of work on each node. It now starts as soon as the node is down or admits its stops, beside the running stage, which evens it out. The gain was too small to tell from the noise, on real nodes or simulated ones.

It went wrong twice.
- It first acted on any conviction. Two collections in a row during a scan had been harmless, and now cost a node's whole output. Hence the admission.
- `SlowHolderTest` rose to 1.37. A reducer that had been waiting for the redo was hedged, overtaken, and given up as a holder. Lateness in a reduce stage no longer counts against what a node holds.

## What is left of the tail
None of this moved the 95th percentile of the row `slow`: 1.49 against 1.50, with a median of 1.13. `killed` went from 1.59 to 1.50, which one run of each cannot tell from noise.
In our own runs, with one query at a time on warm nodes, it ranged from 1.30 to 1.56, with no trend that we would trust. The gain is that a busy cluster no longer fails its queries.

- **Drift.** The same healthy `top_per_depot` took 1.2 s and then 2.1 s within half a minute, on a virtual machine that ran nothing else, with every node equally slower and no compiling. We suspect the host's memory.
  The benchmark divides by the lower of two medians, so drift counts against us. It now prints the healthy runs' own p95 by that measure.
- **Memory that the benchmark took.** DuckDB kept up to half of the machine's memory after working out an answer. On a 32 GB machine that leaves Linux none for the nodes' files, which a stand-in must read. It now gives that back.
  We expected that to matter, and the row did not move.
- **Collections in short queries.** The worst runs of the mix have a full collection, of 60 to 200 ms, on the gateway or on a stand-in.
- **A write's commit** waits up to 0.9 s for a throttled replica to confirm its files, and up to 1.2 s more in the catalog. We guessed that the question queued behind abandoned files, and gave it a thread of its own.
  Ten waits were 0.04 to 0.44 s, against 0.01 to 0.89 s, with a *higher* median. It was not kept.
- **Key ranges** move a partition at a time, so two of seven nodes can finish half a second after the rest (`sessions`, 1.31).
- **A node that turns slow during a collection** still costs the usual pause.
- **A restarted node** is still compiling several runs later, which slows every run of the row `killed`, healthy ones too.

## A write that gave up too soon
`StoreFailures` took a deadline without a success for a deadline of failing, though it might have been spent waiting for input. Now each of the three nodes must itself fail again, a deadline after it first did.
That needs no word from the workers, and slow failures still end.
