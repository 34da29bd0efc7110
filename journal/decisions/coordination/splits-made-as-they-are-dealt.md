# Splits are made as they are dealt

Status: current

In short: a scan of over 4,096 splits is a cursor over the catalog's pages, and its scheduler forgets what it has counted.

2027-01-10. This builds what [A busy relay was taken for a slow one](busy-relays.md) left.

## The problem
A scan of 90 days of 60 TB has about four million splits, or 330,000 in a cell. A relay made, sorted and dealt them all in one decision, at 156 steps each, and kept them to the end.
That was 0.2 to 0.8 s on its network thread, and 65 MB. On 24 large machines there is one cell, so the gateway itself would have done that for all four million.

## What was built
- `SplitCursor` keeps a stack of pages for each set of replicas, and unpacks a page only while it draws from it, 16 splits at a time. All stacks go at one pace, or by the scan's column.
- `SplitDrawer` draws when a node's share is smaller than its next two portions, and at most 2,048 in a decision. It skips a stack whose best replicas hold 4,096 each, so a slow node's share is bounded.
- `DrawnSplits` gives each its place, and forgets each block of 256 once it is counted. A piece that names a forgotten split is refused, as one that repeats a split always was.
- Nobody asks for a stack whose replicas are all down. So up to 256 of those are drawn anyway, and `Deadlines` treats them as it always did.
- A redo of over 4,096 splits is the same cursor, with all the others marked as counted.

A smaller job is listed whole as before, by the same scheduler with an empty cursor.

## Options that were not taken
These were reasoned about, and not run.
- **A series of ordinary jobs of 4,096 splits.** Each would build its join tables again on every node, and have a tail of its own.
- **Draw only from the asking node's stacks.** Fewer splits would be held. But the order would then follow timing, and both shared reads and bundles' kept states need like scans to deal alike.
- **Use places again.** A late piece would then count the wrong split.
- **Larger splits.** They are a million rows already, and a split is what a failure costs and a kept state covers.

## Figures
`ManySplitsTest`: simulated nodes of four cores, portions of 128 splits, one run each. A step is 20 ns. Splits in memory are those of all nodes, a third of the way through.

| nodes; splits | | longest decision, ms | splits in memory | tasks a split | relays doubled | the scan, ms |
|---|---|--:|--:|--:|--:|--:|
| 32; 32,000 | listed whole | 55 | 32,000 | 1.000 | 0 | 580 |
| | drawn | 7 | 12,800 | 1.000 | 0 | 540 |
| 32; 660,000 | listed whole | 1,107 | 660,000 | 1.000 | 2 | 11,910 |
| | drawn | 9 | 12,400 | 1.000 | 0 | 10,710 |
| 24 in one cell, before a shuffle; 495,000 | drawn | 8 | 28,100 | 1.000 | | 10,660 |
| 200; 4,000,000 | drawn | 11 | 79,300 | 1.000 | 0 | 10,370 |

A relay still takes about 170 steps for each split in all. So one can feed 300,000 splits a second, or 300 billion rows, and its cell's disks are the limit long before that.

### On real nodes
32 one-core nodes of 768 MB on one 32-core machine, with 42 million rows cut into splits of 64, by a patch that was not kept. Each build ran three times in turn, with four scans after each start. Decisions are in their thread's processor time.

| | listed whole (b35764360) | drawn (f172937bb) |
|---|--:|--:|
| tasks a split | 1.000 | 1.000 |
| the first scan: seconds; longest decision, ms | 3.8 to 4.2; 525 to 608 | 3.3 to 3.4; 111 to 117 |
| later scans: seconds | 1.8 to 2.3 | 1.0 to 1.5 |
| their longest decision, ms | 346 to 593 | 16 to 18 in the second scan, and 70 to 89 in the others |

**That misses the target of 20 ms.** In a later trial's first scan, the long decisions were each node's first `Delegate` and `Assign`, on cold code. What takes one or two decisions of a warm scan so long was not found.

Later, five nodes ran one cell of 330,000 splits, with no relay, in one run on a loaded machine. In the first scan, each worker's first `Assign` took 47 to 70 ms, in code that it had never run. In four more, no message took over 20 ms. Timers' decisions were not timed.
So dealing is not what takes long. Perhaps a node that is a relay for the first time is; that was not tested.

## What else grew
The cursor alone left the longest decision at twice that of a small scan.

| what | steps in the longest decision, before and after | the change |
|---|---|---|
| A relay unpacked each page's row counts, to know its splits. Cells of 330,000. | 789,000; 466,000 | A page's entry says how many it has. |
| The gateway joined each holder's split numbers as a shuffle ended. 495,000 on 24 nodes. | 809,000; 421,000 | They are joined only for a redo. |

Not timed alone: the gateway names a large table's pages to its relays over several decisions, a relay passes held pieces up once they have 4,096 splits, and a piece's numbers are unpacked without a bit for every lower one.

## Wrong guesses
- **That a relay's patience could shrink with its first decision.** With patience for 4,096 splits only, `BusyRelayTest` doubled a relay that was opening 16 connections. A long scan loses little by a wait, so it keeps 10 µs a split, up to a second.
- **That something still made every split.** The count of the heap said so, since it walked the gateway's list, which makes its elements when asked.

## What is left
- First decisions still grow with the pages, of up to 128 segments each.
- A scheduler keeps a bit for each split and node. The gateway keeps four bytes for each split of a shuffle, for redos.
- A relay that lacks a page has its splits spelled out, and lists those at once. After a repair that may be a fifth of a cell's.
- Key ranges, of which a partition has at most 256, are listed whole.
- A scan that starts more than a portion behind another shares no reads with it.
