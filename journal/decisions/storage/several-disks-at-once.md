# Keeping several disks at work

Status: current

In short: each disk has its own line of reads, and a slow one is judged against each node's usual disk. The stalls of 10 to 24 s were an overloaded machine's. What is left is that splits are dealt by node, not by disk.

2027-01-10. It follows [spacing a disk's reads](spacing-a-disks-reads.md), whose small runs with four disks a node missed both targets.

## Where the time went
We traced every read and task, by a patch that was not kept, on five nodes with four loop devices each. They shared four cores, so only the order of events means something.

| seen | cause | change |
|---|---|---|
| Five reads waited at one disk while two stood idle. | A task bundled splits of all disks, and a job had one line of morsels and one allowance. | Bundles are by disk. Each disk has its own line and room. |
| Half the disks were idle for the first chunk, and like scans missed each other's first chunks. | Reading ahead began only after a whole morsel. | It begins before the first read of a column of 12 bytes a row or more. For narrow columns we kept the wait: a dashboard's other columns would be read one by one. |
| Nodes were hedged with up to 70 splits, in the first half of a scan. | A node asks for its whole share at its first miss, and that report made it seem a hundred times too fast. Every node was then late, and one silent ping was enough. | Until most have finished, such a node is no faster than if it finished now. |
| A dashboard's read of 8 KB waited 24 s in a slow disk's queue. | Five overdue pieces a second, of at least 64 KB, are most of a disk of 0.5 MB/s. | They get a tenth of its time. |
| A node read its partitions from one disk. | Twenty partitions that come in turn, and four disks that take turns. | The order of each round is random. The counts stay within a file. |
| Up to 237 splits were refused as slow, with no slow disk. | Probably hits in the system's cache, which made the usual disk look fast. | The usual rate counts only the disk's own bytes. A suspect's still counts all, so both errors spare it. |
| Reads sat at a slow disk for 1.0 to 1.4 s, and one lookup was never hedged. | A piece that had reached the disk was awaited until it counted as hung. A hedge goes by rows, which say little of a lookup's time. | A short query leaves a piece after 150 ms, or four times the usual. |

Two more came from reading the code. Nodes reported only their slowest disk, so with slow disks on half the nodes the median was slow itself, and none was shunned. And a node that had been late ranked no better than a disk that had just refused the split.

## At full size
Six nodes of two cores had four loop devices each, at 20 MB/s, and twelve million rows. One more node had four such disks and four million rows. The files lay in memory, behind the caps, on 32 cores that ran nothing else.
The builds ran alternately with the trace on, new first. The third run of the old one did not fit in the time. Both read the same files, which the new one had placed. "After" lacks the table's last two changes, and no other was timed alone.

    ./tideline bench day --on-disk --nodes 6 --disk-rate 20 --slow-disks 3 --seconds 13 --patience 15 --seed 7349 --dir D0 --data D1 --data D2 --data D3

| | before (5f73013d8) | after |
|---|---|---|
| one node: a lone scan, % of its four disks | 88, 88 | 90, 91, 90 |
| six nodes: the same | 54, 54 | 59, 54, 56 |
| scans on busy disks, % | 66, 62 | 71, 70, 70 |
| the same with three slow, % of what is left | 56, 64 | 76, 79, 77 |
| lone scans with three slow, % | 60, 60 | 65, 66, 60 |
| bytes read over needed, with three slow | 1.08, 1.04 | 0.87, 0.88, 0.89 |
| eight like scans over one | 1.91, 1.93 | 1.80, 2.06, 1.92 |
| p99 of dashboards, ms: idle | 173, 86 | 101, 100, 141 |
| busy | 328, 303 | **414, 669, 616** |
| three slow | 1,738, 1,176 | 1,188, 1,387, 1,082 |
| and a repair | 2,030, 1,618 | 2,037, 1,309, 1,524 |
| p99 of lookups: busy | 135, 233 | 210, 190, 172 |
| three slow | 658, 757 | 1,702, 878, 859 |
| and a repair | 1,664, 1,680 | 746, 144, 528 |

No answer was wrong or failed. In the runs with a repair, five to seven long scans were cut off 15 s after the phase, with either build.

**Dashboards on busy disks got worse,** and lookups beside slow ones. Most of the slowest that we traced came in a phase's first second. Scans now fill all disks at once, and a disk is neither spaced nor judged late until its rate has been measured, which takes 1.25 s of backlog.
The slow phases ran on nodes that had just started, which is harder than the usual order. We kept the changes, since a real node measures its disks once.

## A late read, by itself
One process read through the real queue under Linux's throttle, with eight scanners and a lookup of six reads every 40 ms. The cap then fell from 40 MB/s. These are each round's longest time until a lookup had its bytes or was sent elsewhere.

| ms | before | after |
|---|---|---|
| to 0.4 MB/s | 1,111, 1,118, 1,008 | 181, 165, 162 |
| to 2 MB/s | 569, 565, 466, 488, 571 | 554, 371, 550, 517, 395 |

At 2 MB/s there is next to no gain, probably since each of the six reads waits less than the limit. No lookup was refused while the disk was sound. There the rounds' medians were 5 to 15 ms before and 4 to 19 after, on a loaded machine.

## Wrong guesses
- **That 40865222b had made dashboards take 10 to 24 s.** The same code gave 35 s on four shared cores and 0.3 s on an idle machine.
- **That the lines were most of the lone scan's gap.** They were the most visible part. The fullest disk is the rest.

## What stands in the way
- **Splits are dealt by node.** A disk had 8 chunks on average, and the sound ones read from 23 to 63 MB of one scan. The scan waits for the fullest, and a node takes others' splits only when all its disks are done.
  That spread falls with the root of the chunks, and at 60 TB a disk has thousands, but we have not measured that. Dealing by disk needs the coordinator to know where other nodes keep a segment. It was not built.
- **Some segments have only slow copies,** above all once a node has lost the third. No choice of replica helps them until the repair has come, and that reads from a slow disk as readily as from a sound one.
- **Like scans.** Of 192 chunks, 62 to 88 were read on a second node, and 29 to 49 again on the same. In the run that we read, most came from two scans. One was dealt in another order, fell behind and had its splits recalled. The other was hedged once.
- **Scans that arrive one by one** still share little, as the next section shows. We did not trace why.

## The check of shared scans
Five one-core nodes with one disk of 12 MB/s each shared four cores of an overloaded machine, so only the bytes mean much. The builds were not alternated, and "after" again lacks the last two changes.

| | before, one run | after | target |
|---|--:|---|--:|
| eight like scans' reads, over one's | 2.63 | 1.26, 1.53, 1.28, 1.23, 1.81 | 1.3 |
| 32 scans that arrive one by one | 17.3 | 15.4, 18.9, 15.0, 16.7, 19.9 | 11 |
| a cached panel's median beside eight scans, ms | 68 | 78, 32, 33, 71, 108 | 100 |
| its worst with all seats wanted, ms | 245 | 194, 978, 282, 895, 1,368 | 500 |
