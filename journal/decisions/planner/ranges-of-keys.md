# Ranges of keys

Status: current

In short: steps by the partition key stay in place at any size; piles, scanning again, and tiles.

2027-01-05. This lifts the limits of [Joins within partitions](joins-within-partitions.md). [The page](../../../engine/docs/key-ranges.md) says how it works now.
[Seals through joins](../streaming/seals-through-joins.md) later added steps over joins, and a filter between the sides of a pass.

## The problem
A step by the partition key stayed in place only while a partition was one split, of about four million rows. Our users have five billion in each. With 12.5 million,
five of six such queries were shuffled, moving up to 955 MB for 100 million rows. The first row of a `sealed` query came after 61% of its run, since no partition closed until the scan was nearly over.

A split of (partition, range of key hashes) is complete for its keys. It needs no seal, its rows are final when it ends, and the ledger counts it like any other.
The question was how it gets its rows from segments that are ordered by time.

## The options
- **One split for each partition**, with operators that spill.
- **Scan again for each range**, dropping the other ranges' rows by their hash.
- **Piles.** A node reads the partition once, deals its rows by hash, and runs each range on its own piles.
- **[Tiles](../storage/tiles-on-disk.md).** Compaction orders large segments by hash, so that a range reads only its own bytes.

The first two are 2d45a7c4 with `-Dtideline.rescannedRanges=1` and `=8`, removed in e2596852. All figures are for 100 million events in 8 partitions, on eight pinned one-core nodes of 2 GB,
with the machine's other cores overloaded. These are the best of four to seven runs of one build, in milliseconds, and differences under a fifth mean nothing.

| query | one split | scan again, 8 ranges | piles |
|---|--:|--:|--:|
| `sessions` | 2,044 | 1,709 | 1,224 |
| `median_per_sensor` | 504 | 568 | 381 |
| `join_by_shipment` | 978 | 780 | 633 |
| `group_by_shipment` | 843 | 736 | 747 |
| `sealed_totals` | 483 | 687 | 870 |
| `sealed_window` | 1,187 | 1,080 | 803 |
| first row of those two, as a share of the run | 47 to 72% | 7 to 18% | 6 to 14% |

One split wins a plain grouping here, since a shipment's events are close in time and its hash table's live part stays in the cache. But it gives nothing until half-way, uses one core, and must be redone whole.
Scanning again is close at eight ranges, which we had not expected. Its cost grows with their number, though, and eight ranges of five billion rows are not small splits.
Piles cost the same at any number, and win wherever the operators do real work, because those then see 50,000 rows at a time.

Tiles against piles, for 330 million rows in 3 partitions on five nodes: a grouping took 4.3 s against 6.6, and a `lag` 6.3 s against 13.1, mostly because the piles spilled 2.2 and 3.5 GB.
Tiles cost 7 to 12% more room, one rewrite, and coarser filters on time. Forced on partitions of five million rows, they gained nothing measurable, and a week's filter read 72% of the bytes.

## The choice
**Both piles and tiles, as one mechanism.** Every range gets its rows from a pass. Tiles only make a narrow pass cheap, so a pass covers just enough ranges to repay looking through the untiled rows:
all of them in a fresh or modest partition, and one in a fully tiled one. No answer depends on the layout. Compaction tiles partitions from about 100 million rows, where piles stop fitting in memory.

By `./tideline bench large duckdb,sealed --scale 0.25`, as medians in milliseconds. Sorts, percentiles and hash tables were made faster between these commits too, so the times are not this change's alone. The messages and first rows are.

| query | 528adf0c, 8 partitions | 6f8da533, 8 partitions | 6f8da533, 32 partitions | DuckDB, in the three runs |
|---|--:|--:|--:|--:|
| `sessions` | 6,582 | 2,258 | 1,409 | 6,723 to 8,262 |
| `median_per_sensor` | 5,252 | 383 | 403 | 1,971 to 2,339 |
| `group_by_shipment` | 1,162 | 565 | 647 | 1,230 to 2,405 |
| `join_by_shipment` | 1,359 | 543 | 539 | 963 to 1,527 |
| `sealed_totals` | 931 | 726 | 553 | 843 to 1,817 |
| `sealed_window` | 1,682 | 808 | 808 | 1,962 to 3,224 |
| most megabytes of messages | 955 | 0.55 | 0.48 | |
| first row, and half of them, at worst | 61%, 86% | **11.5%**, 57% | 9.1%, 56% | |

At this scale, 32 partitions are small enough for the join to take them whole. With 32, and 1% of tasks failing, a node that turned slow cost at most 1.19 times the healthy run before it, in 12 runs. A killed one cost at most 1.24, in 11.
With 8 partitions a slow one cost up to **1.43** (9b301eba), over the target of 1.35. There its whole share is one partition, which only two other nodes have, and each must first read it again.

## What the scheduler had to learn
A range is cheap only on the node that has piled it. So a partition's ranges go to one replica, chosen by matching so that no node gets a partition too many. A failed range is first tried again in the same place.
Others take ranges over only if the owner has more left than a pass would cost them. A node is given longer before it counts as late, if it has a pass to make.

## Wrong guesses
- **Always merging partial states before dealing.** With eight rows in a group, 44% of the profile was in a hash table that grew, was emptied and grew again. Dealing the rows took the query from 1.3 s to 0.8, with some help from faster hash tables.
  States are now dealt only from an estimated sixteen rows in a group.
- **Piles of plain batches.** The pass, reading it back and collecting garbage were half of a join. Longs are now gathered in arrays that stay in the cache, and kept as 32-bit offsets where they fit.
  Pauses fell from 90 ms a query to 27, and the join from about 0.85 s to 0.65.
- **A block on disk for each pile of each deal.** At five billion rows the list of blocks would itself have filled the heap. All that is held is now spilled together, pile by pile.
- **Spelling each range out to its relay.** The gateway's bytes grew thirteenfold at 1,000 simulated nodes, which `TrafficTest` caught. Ranges are named by catalog page, as morsels are.

## Not done
- Nothing was run here above 110 million rows in a partition. Five billion is by design and arithmetic only.
- One hot partition, or one whose segments are on different nodes, still sends a whole join through the shuffle.
- A selective side of a join does not filter the other side's pass.
- If a pass is nearly all of a query, as for a few groups in each partition, an untiled partition is in effect still one unit of work, and the first row waits for a whole scan of one.
