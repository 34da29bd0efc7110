# Coordination on 200 machines

2027-01-08. This changes the seats and stripes of [Shuffles in two hops](two-hop-shuffles.md), and adds to [Second attempts are a budget](second-attempts-are-a-budget.md).

## The problem
On 200 one-core machines, 63e37806 had a healthy p99 of 1.7 to 2.3 s for groupings. The gateway spent 81% of its network thread in the failure detector, and made map outputs again with nobody slow.
A crowd got 14% of what the processors could give, while one cell did three times its share. The simulation showed none of it, since a message and a decision took no time there.

## A simulation that pays
| way to price a decision | verdict |
|---|---|
| Its measured processor time | Not built. A seed would no longer replay, and the compiler would decide the result. |
| Counters put into the engine by hand | Not built. They count only the loops that someone has thought of. |
| **Rewrite the engine's classes as they load**, to count calls and backward branches | Chosen. It is exact, needs nothing in the product, and gives a profile by method. It misses loops inside the JDK, and makes the simulation slower. |

Its first run, at 0.1 ms for each end of a message, showed the real signature. At 1,000 nodes with nobody slow a large grouping took 2,668 ms against 58 at 64 nodes, made 2,836 hedges, and had one decision of 9 million steps.

The real queue is not in it. That lives in a later module, and a fixed number of seats stands in for it. On the machines all 16 seats stayed open, so that lost little.

## What was changed before the run
- **`NodeHealth`** replaces `FailureDetector`'s seven maps with one record for each peer. The search for throttled nodes looks at the latest 32 that paused, against the latest 32 that were watched.
- **The limit on slow nodes is for each cell.** It had been a fifth of the cluster, so a relay could shun its whole cell.
- **A relay is judged by its cell.** A second relay has the same 15 nodes do everything again, which makes their next relay later still. That was the busy cell: the run below found it with no idle time, and three
  relays doubled for each query, while the other cells were 60% idle.
- **Seats are on a fixed grid**, and relays in the gateway's column. Before, a suspect shifted every later seat.
- **The gateway indexes held pieces**, keeps their list until one moves, and sums even pieces by stretch and not by bucket. A redo goes through its cell's relay.
- **15 ms more patience in a cluster of several cells.** With 200 nodes some node is always in a collection.
- `Scheduler` was split into `Attempts`, `Hedging`, `Lateness`, `Ranking` and `Deadlines`. That gains no time: it already had only a cell's nodes.

## The question for real machines
Written before the run. The simulation now charges for messages, but its prices are guesses, and it has no compiler, collector, tunnel or queue.
On 200 one-core machines, with the build before these changes and the build after them:

1. Are the healthy tail and the busy cell gone?
2. What do the gateway, a relay and a plain node then spend their processor on, and what keeps a crowd from the roofline?
3. Which values of `Tempo`, and how many bytes for a fetch, are best? One build reads them from a file, so that warm processes can try each in turn.

One machine cannot answer this: 200 processes on 32 cores are starved, and fewer than 32 nodes have no relays.

## What the machines said
The run took 22 minutes and 78 core-hours. Both builds ran on the same machines and files, the old one first. Neither gave a wrong answer or an error.

| | before | after |
|---|--:|--:|
| one client: median, ms | 82 | 75 |
| p99: maximum; sum; distinct; chained | 424; 510; 680; 876 | 265; 333; 388; 756 |
| the gateway's messages sent, and processor ms, for a query | 210; 46 | 62; 33 |
| 40 clients: answers an hour | 35,600 | 71,700; 74,600; 84,900 |
| the busiest node's compute time over the median's | 2.2 | 1.5 |
| idle time of the busiest cell; of the others | 0%; 48 to 66% | 8 to 11%; up to 31% |

"Before" already had the budget for second attempts, which had cut the lone client's tail to a third of 63e37806's, on other machines. It was warmed for two minutes, and "after" for two to nine, which flatters the later figures.

**The wrong guess: 0.1 ms for each end of a message.** In a crowd a node spent 41 ms on a query: 15 computing, 5 on its network thread, 11 outside the process in tunnels and interrupts, 5 stolen by the host, and the rest compiling and collecting.
A query sent 5,600 messages, so each cost about 0.6 ms in all. With 0.25 ms at each end, the simulation gives 36,500 and 74,900 for these two builds. Its mix is another, so part of that agreement is luck.

**A second wrong guess: that nodes would know that they were in a crowd.** They counted queries with tasks waiting. But a query on many machines mostly waits for some other cell, so the usual node had under four, and said that it
had time to spare. A query had 690 pings and as many answers, 280 recalls and as many answers, and 290 notices that it still ran.

Trials, of 16 s each for 40 clients and 19 s for one, in this order. The default's own rise from 71,700 to 84,900 shows how little a small difference means.

| 40 clients | answers an hour | messages that a node sent for a query |
|---|--:|--:|
| default | 71,700 | 31.5 |
| a node's whole share in one portion | 64,500 | 30.9 |
| and reports every 40 ms, early pieces every 64 | 64,800 | 27.7 |
| and fetches of 240 KB, not 60 | 79,300 | 24.0 |
| the third, with 6 seats | 74,700 | 20.6 |
| the third, with 32 seats | 90,900 | 23.8 |
| default | 74,600 | 30.1 |
| the fourth, with 32 seats and 100 ms of slack | 84,600 | 20.9 |
| default | 84,900 | 29.1 |
| **as two rows up, but two portions** | **96,100** | 21.0 |

| one client | median, ms | `busy_depots` | `count_distinct` | the gateway's processor, ms |
|---|--:|--:|--:|--:|
| default, twice | 90, 86 | 183 | 356 | 57, 48 |
| one portion | 81 | 87 | 309 | 41 |
| and fetches of 240 KB | 85 | 130 | 246 | 39 |
| one portion, rare reports and pieces, 40 ms of slack | 76 | 69 | 288 | 31 |

So one portion suits a lone client, whose gateway then merges fewer pieces. It loses in a crowd, where the machines that lose most time to their hosts need others to take their second halves.

## What was changed after it
None of this has run on real machines.
- A node counts the queries that have lately had work there and have not ended. Over three, the tempo is *crowded*: the last trial's values, with 60 ms of slack, and only late nodes are pinged or asked to give work back.
- Fetches are of 240 KB, for reducers too. A lone query's first portion is whole. A gateway vouches every 1.5 s, not 0.5.
- A relay spent a seventh of its time encoding assignments, so a segment is spelled out once in each (`PackedWork`).
- The slowest query sent 4.9 MB to 12 relays, and each of those to 15 nodes, in about 500 ms, and its relays were doubled meanwhile. `Spreading` sends 4 copies in place of 15. A binomial tree was set aside:
  connections share one core, so its copies would all arrive late together.
- Many reducers get a relay for each column. By cell, every relay had to be told of every combined piece, and the gateway's bytes grew as n^1.5: 716 KB against 452 for a join at 1,000 nodes.
  Our first stand-ins for them were two spare columns, which then fetched from all the others and had 430 peers. They are now the next seats of the same column.
- With dials of up to 2 s and hedging off, 24 queries redid 663 splits, because a coordinator's question to a holder was still waiting for its connection. They now redo none.

@@ABLATION@@
## Not done
- **The gateway still keeps a line for each holder.** A relay that combined its own cell would end that, and a barrier too. It needs redos of a stripe to be delegated, which changes the ledger's unit.
- **Scans cannot leave a cell that is behind**, since all three copies are in it. With one cell at half speed the simulated crowd loses 38%. The last cell, of 24 nodes, and the first, with the voters, were the busiest on the machines.
- **Lookups** took 54 ms beside 40 clients and 155 beside 400, against 13 alone. Their first step already goes ahead on workers, and the rise with the number of clients points at the voters. We did not find out.
- `Close` is a message to every node for every query, and `Progress` one more than a last portion needs.
- A slow holder late in a chain of shuffles costs up to 1.34 times the healthy time in `SlowHolderTest`, whose limit is 1.35. Its share of each earlier stage is redone in turn, and then its own split, which has no smaller parts to share.
