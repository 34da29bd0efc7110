# Spacing a disk's reads

Status: current

In short: a priority queue cannot help behind a throttle that has spent its allowance, so scans now stay just under the disk's rate. Upkeep's reading ahead was the other half.

2027-01-10. It follows [sharing the disks](sharing-the-disks.md), which left dashboards at 393 to 507 ms beside scans, against 67 to 116 on idle disks.

## Where the time went
A throwaway patch logged every read's wait in the queue and at the disk, every task, and every hedge, recall and refusal. The runs were `bench day --on-disk` on five one-core nodes that shared four cores of a busy machine,
with five million rows and disks of 20 MB/s. So their counts and the times at the disk mean something, and their totals do not.

| seen in the slowest queries | cause |
|---|---|
| Reads of under 1 KB took 40 to 110 ms *at the disk*, and none in the queue. They all ended on multiples of 100 ms. | The throttle. Scans spent each slice's bytes in its first milliseconds. A dashboard made 15 to 100 reads on a node, and met five to ten slices. |
| Some took 250 to 400 ms, and on the slow disk 2.1 to 4.5 s. A sound disk was shunned. | Reads outside the queue. The scrub read through a stream, and Linux read ahead up to 8 MB for it. That is inferred from the sizes, and those waits ended with the change. |
| Hedges went to the slow disk's node, since it was idle, and could not be refused there. | Only first attempts were refusable. |
| A slow disk was found after 4.2 s. | Small reads crowded out the large ones, and a sample of small pieces was thrown away as showing only latency. |

| small reads' time at the disk on busy disks, ms | median | 75% | 90% | 95% | 99% | 99.9% |
|---|--:|--:|--:|--:|--:|--:|
| before | 1 | 6 | 50 | 73 | 174 | 438 |
| spaced, with upkeep in the queue | 0 | 0 | 1 | 3 | 62 | 94 |

## The spacing, by itself
One process read a file through the real queue, under Linux's throttle at 40 MB/s, with eight scanners and no upkeep. A lookup is six dependent reads of 16 KB, a panel 0.5 MB and a large one 2.9 MB. Each row is one run of 20 or 25 s.

| median, 90% and 97%, in ms | MB/s | lookup | panel | large panel |
|---|--:|---|---|---|
| before | 38.0 | 55, 102, 174 | 65, 104, 184 | 210, 367, 375 |
| spaced | 34.9 | 2, 2, 3 | 2, 7, 38 | 116, 465, 489 |
| and five overdue pieces a second at most | 37.6 | 2, 3, 4 | 2, 5, 9 | 59, 155, 270 |
| the same, with a lead of 120 ms and not 60 | 37.7 | 13, 26, 40 | 17, 37, 55 | 25, 70, 115 |

The lead is how far a short query may run ahead of the pace. It trades the smallest queries against the larger ones. We took 70 ms.

## The choices
| question | chosen | not chosen (reasoned, not run) |
|---|---|---|
| what counts against the pace | What `getrusage` says that the thread had the disk read | Bytes asked for: a scan of the system's cache would be held to the disk's rate. |
| how the rate is followed | It is measured unspaced. The pace then rises 1% a second, and steps back 5% when the disk is a window behind, never under 80%. Five stalls in a row measure it anew. | An unspaced second in every minute: among 200 nodes some would always be stalling. Latency alone: a disk with hiccups would wear the pace down to nothing. |
| when | While some query that is still short has read in the last 3 s | Always, which costs a lone scan its margin. |
| upkeep's place | After short queries, with up to a third of the bytes | Last, which would starve a repair. |
| the order of long scans | In turn, once they have read 1.5 s of the rate | The one that has read least, as before. The worst scan fell from 34 s to 24 to 26, and the median rose from 9 s to 15 to 19. Those runs differ in much else. |

## What went wrong
- **A piece that had waited 400 ms went at once, one at a time.** Behind a throttle that is one a millisecond, so sixteen waiting reads took two fifths of the disk ahead of everything. The flaw was older than the spacing.
- **The first rates were up to half too high.** The pauses for short queries were left out of the time, and the throttle saved up in them. A spaced throttle now gets no pauses at all.
- **Upkeep first had strict priority over scans.** On disks of 6 MB/s a repair then took nearly all, and dashboards that had outgrown "short" waited up to 15 s.
- **Refusing second attempts failed four scans with 58000.** A refusal for slowness travelled as "no copy". With two replicas on slow disks and the third's file lost, all three had refused, and the deadline ran while one was reading.
  It now has a reason of its own, which no deadline counts. The scrub's 8 MB ahead, 27 s on such a disk, probably made reads hang too. It now asks ahead for 30 ms of its own rate.

## At full size
Three runs of 40865222b are in [the manual](../../../docs/evidence/working-day.md#on-disk). They were **not alternated** with the older build, whose three runs had the same seed and kind of machine, and phases of 30 s in place of 20.

| ms | before | after | after: median, 90% |
|---|---|---|---|
| idle disks: p99 of dashboards | 67, 116, 85 | 56, 72, 60 | 14 to 17, 30 to 33 |
| busy disks | 393, 501, 507 | 266, 87, 111 | 20 to 22, 48 to 74 |
| one slow | 1,077, 1,029, 627 | 174, 149, 203 | 21 to 24, 55 to 61 |
| idle disks: p99 of lookups | 24, 50, 33 | 39, 26, 32 | 6 to 7, 11 to 14 |
| busy disks | 397, 297, 301 | 142, 43, 80 | 8, 18 to 24 |
| one slow | 709, 2,361, 363 | 27, 57, 1,396 | 7 to 9, 14 to 28 |

The busy disks read 94% of their caps. A phase has about 80 lookups, so their p99 is their worst.

## Like scans
At full size eight like scans still read 1.22, 1.46 and 1.59 of one's bytes. A node has only 24 chunks to read there, so a few that are missed at the start or moved at the end are all of that. Traces of the small set-up showed three causes.

| cause | change |
|---|---|
| Jobs begin at different splits. None is in the pass until its first morsel is over, so each misses the others' first. | The pass remembers the last eight morsels of each disk. A job that wants one reads it at once, from the system's cache. |
| A job learned of its whole share only between tasks, and its first task could wait 3 s. One that had been alone asked for that share late. | It learns when the share comes, and is woken when another job enters the pass. |
| Near the end all eight jobs recalled the same splits from one node, and sent them to different ones. | A node keeps shared splits unless it has twice what it has done still to do. It was a half. |

**The gain is not established.** These rounds ran while a test suite overloaded the machine, so some had over a hundred hedges.

| | reads over one's bytes |
|---|---|
| before | 2.79, 1.57, 1.86, 1.29, 1.67, 1.43 |
| the first change, in turn with those | 2.65, 2.58, 1.76, 0.98, 1.17, 1.64 |
| and the second | 2.27, 1.74, 1.29, 1.97, 1.40, 1.87, 0.99, 1.11 |
| and the third | 1.70, 2.37, 1.68, 2.32, 1.36, 1.59, 1.01, 1.23 |

In the two rounds that we traced after the second change, one node read all its own chunks but one exactly once. Before, it read three to six twice.

## Several disks, and a repair
[Keeping several disks at work](several-disks-at-once.md) has later runs, at full size.

Five nodes had four loop devices each, at 6 MB/s, and four million rows. Three of the twenty became slow, and for the repair one node lost all its files. **Both targets are missed on this set-up,** and neither has run at full size.

- A lone scan got 40% of the disks' sum. A node had 16 chunks for four disks, read its first two alone, and was dealt the rest in halves, each of which waited for its fullest disk.
  A node with several disks now asks for its whole share. A second run gave 36%, but other work had most of its cores. With so few chunks, only dealing by disk could come near 85%.
- During the repair, scans took over 80 s where they had taken 20, and dashboards up to 17 s. In five nodes, some segments are left with only slow copies, and a repair reads from a slow disk as readily as from a sound one.

## What stands in the way
- Two to four dashboards in 200 still take 100 to 450 ms on busy disks. We have no trace at full size. The likely causes are the stall that ends each rise of the pace, the unspaced second in which a rate is measured, and cores that a scan's task holds.
- We do not know why one lookup took 1.4 s. Since then, a disk that is 150 ms behind refuses short queries before its peers have shown it slow. That is tested only on a modelled disk.
- The spacing has met only Linux's throttle, and a modelled disk that serves in order.
- A dashboard's first visit to a segment still takes a read for the directory, and one for each column's page.
