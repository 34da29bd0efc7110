# Heavy queries take turns

Status: current

In short: where a crowd's time went, reads that were never freed, admission by expected memory, and a cache that leaves the collector room.

*2027-01-05. Replaces the last section of [A crowd, and a full pool](a-crowd-and-a-full-pool.md). The rules are in [Memory](../../../engine/docs/memory.md#taking-turns), and the final figures in [Benchmarks](../../../docs/evidence/benchmarks.md).*

Sixteen heavy queries at once took 2.16 times the sum of their times alone, and a lookup beside them 983 ms at p99. The targets are 1.2 and 250.

Each figure here is one run of those sixteen at full size, on eight pinned one-core nodes of 2 GB. The machine's other cores were very busy, and the same run varied by a fifth: the sum alone was between 80 and 101 s.
Counts of collections and of bytes are steadier than times. Everything but the time is for one node.

## Where the time went
| | alone, one after another | all at once |
|---|--:|--:|
| time | about 100 s | 177 s |
| processor, in the program and in the kernel | 83 + 6 s | 139 + 22 s |
| written to disk | 0.5 GB, all of it one query's table | 5.7 GB |
| collections, young and full | 5 + 6 s | 12 + 13 s |
| second attempts in the two queries that sort | 0 and 35 | 5,470 and 6,416 |

No one suspect was to blame: collections were only a fifth of the loss. A profile of the crowd was flat, with copying, file calls and the hand-over to the disk's threads on top. All of it follows from one fact.
Alone, these queries hold 30 to 1,040 MB of a pool of 1,331, and together about 5 GB. At a tenth of the size they all fit, which is why that run predicted nothing.

So we tried the bluntest cure first, with `ALTER SYSTEM SET seats`:

| at once | time | the average query | written | full collections | lookups' p99 |
|--:|--:|--:|--:|--:|--:|
| 16 | 177 s | 106 s | 5.7 GB | 81 | 989 ms |
| 3 | 114 s | 53 s | 2.2 GB | 72 | 423 ms |
| 2 | 92 s | 42 s | 1.2 GB | 67 | 312 ms |
| 1 | 80 s | 36 s | 0.5 GB | 42 | 197 ms |

One query keeps the cores busy, so a second gains nothing, and even the *average* query ends three times sooner for having waited. But one seat would put every scan behind every sort.

## Reads that were never freed
To calibrate an estimate we watched what each query really holds. A grouping by the partition key should hold one partition, 100 MB. It did, until it rose to 700 near its end.
Once a job had met a cold chunk, `ReadAhead` read three morsels for every key range, though a range takes its rows from its partition's pass. Nothing used or released them, and they could not be revoked.
Five of the sixteen held 590 to 750 MB, and now hold 40 to 210 (8b3215df). The two tables above predate that. With a warm cache, as in small runs, it never happened.

## Who waits, and where
| option | verdict |
|---|---|
| Workers serve the oldest query first while memory is short | Not built. To a younger query's scheduler such a worker is a slow node. |
| The gateway pauses a query that has proved large | Not built. It needs no estimate, but a paused query keeps what it holds, and every timer in the scheduler would have to stop. |
| Estimate from the logical plan, before the seat | Not built. Only the physical plan knows that a window by the partition key holds a partition, and not the table. |
| **Estimate from the physical plan, and go back into the queue** | Light queries pay nothing, and a recursion that outgrows the gateway is asked again at the one moment when it holds nothing. |

The estimate is rows times four bytes for a whole number, over shuffles, piles and indexes. In MB, against the peak that was measured:

| | `group_by_shipment` | `sessions` | `lag_by_shipment` | `anti_join` | `many_groups` | `shortest_paths` | `reach_with_origin` | `top_per_depot` |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| expected | 95 | 143 | 286 | 430 | 572 | 834 | 834 | under 14 |
| held | 96 | 209 | 345 | 321 | 468 | 672 | 1,042 | 123 |

A plain queue by bytes would keep a query of two seconds behind one of an hour. Letting small ones pass would starve the large. So a query waits only for those within eight times its own size, in *both* directions:
whatever passes it cannot hold it up. The price is that one query of each such class may run at a time, and spill.

**Two wrong guesses.** We first admitted queries until they filled half the pool, and stopped counting one that had run for three times its expected time. Two sorts then ran beside five queries that were thought light.
All seven were slow, so the sorts passed for overdue and let in more: 83 to 109 s, and lookups at 480 to 670 ms. The room is now 30%, and the patience four times as long.

We blamed that first on a race, which was not the cause but was real. A controller kept no record of a grant, since the query would still be first in line. That is untrue once a smaller query can pass it. It now remembers a grant until it
hears that the query has started. Three controllers can still each admit a different first query of a burst.

## The collector
With turns alone the time was met and the lookup was not. Its slow runs mostly coincided with full collections of 90 to 340 ms. About half of one is marking half a million objects, and half is sliding the live gigabyte.
They came so often because the cache filled whatever queries left of the pool, so the old generation was always nearly full.

| | time | full collections | lookups' p90 | p99 |
|---|--:|--:|--:|--:|
| the cache has all that is left | 81 s | 54, in 7.7 s | 116 ms | 273 ms |
| **it gives up two bytes for each that is held** | 75 s | 26, in 3.6 s | 83 ms | 184 ms |
| the same, and it stays small for five seconds | 64 s | 21, in 2.5 s | 79 ms | 193 ms |
| three bytes, and five seconds | 68 s | 16, in 1.8 s | 87 ms | 214 ms |
| the same, on nodes that had yet to compile these queries | 91 s | 18, in 2.4 s | 139 ms | 429 ms |
| G1 with a goal of 40 ms, and one seat; two runs | 108 and 121 s | 16 and 14, in 2 s | 177 ms | 293 and 347 ms |

The three middle rows differ by no more than the noise, so we took the one that needs no clock. On these nodes the cache keeps its whole gigabyte until queries hold 150 MB, which the freight mix does not.
What it gives up is read again, here from the operating system's cache. On a machine with no memory beyond `--memory` that would cost more.

G1 ran while the machine was at its busiest, and before the leak was found, so its times are too harsh. But it still made full collections of up to 210 ms, and young ones as long. It does not cure the tail, and the heap's guard would have to be written again.

Keeping the cache and held rows off the heap was not built. The heap's size is fixed, so the pool would be split in two, and neither a large hash table nor a large cache could then have all of it. It would not shorten the marking either.

## A lookup that lost its turn
Some slow lookups met no collection. With a cold cache a lookup outlasts its first turn, or waits for a read, and then goes behind every heavy job's next task. For its first 200 ms a job that looks for listed partition keys now keeps
its core and reads for itself (f6f69374). In one run the p90 was 78 ms, against 90 and 117 in two without. The p99 did not clearly move.

## What is left
- Taking turns, the four queries of the row `memory` never need 60% of a node, and side by side they held 56%. That row now runs six, with `tideline.wait_for_memory = off`. One shuffle alone still gets only two fifths of the pool: a window that shuffles 1.3 GB for each node
  held 650 MB and took 15 to 18 s, and with that limit raised to half of the pool, 740 MB and 17 s.
- An estimate is never corrected by what the query turns out to hold. Texts count as 16 bytes, whatever their length.
- Lookups beside a crowd on nodes that have just started are still slow, as the fifth row shows.
