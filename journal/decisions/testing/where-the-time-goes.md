# Where the time goes on 200 machines

Status: current

In short: the working day on 200 machines, phase by phase, against the hardware's limit.

2027-01-10.

## The questions that need many machines
One machine of 32 cores runs 48 nodes at most, and they share its cores, so no wait that it shows is real. These need 200 machines of one core, the smallest cluster with the users' number of cells:
1. With voters spared, one stream for each table and kept dashboards, do events still double the day's tail, and do commits still take seconds?
2. A crowd got 40% of the roofline. Is the rest work, a tail, or waiting?
3. When a scan is bound by disks, how long is its tail with a slow disk, and who is last?

## The run
Build 0171020f plus all work up to b35764360, with the timeline on. 200 virtual machines of one core and 4 GiB, with TLS, and a driver of eight. Each event table had 1.1 billion rows, 29 GB in one copy.
**That is the full number of machines, and a two-thousandth of the users' 60 TB.** The machines have 8 GiB of disk for data, and their traffic goes through tunnels on their own core. Their speeds differ by up to 2x.
Every figure is from one run. All answers were checked: none was wrong and none failed, of 3,719 queries of the mix and 9,855 requests of the day. **267 were cut off.**

[The benchmarks' manual](../../../verify/bench/README.md#where-the-time-goes) has the method. "Typical" is the mean of the middle fifth, by the gateway's clock.

**The limit** of a query in memory is the processor time of its tasks, shared evenly by 200 machines, plus 4 ms for two round trips through a relay and a plan. It takes today's kernels as given, so the true limit is lower.
On disk it is the table's 18.5 GB over the caps of the 195 machines that hold data, at 20 MiB/s each.

## The table
Milliseconds from the query's start. The shares are of the mean machine's time up to the scan's 90%. "Displaced" means that the task had its turn, and the core went to sending, compiling or collecting.

| request | took | limit | has a seat | scan: half; 90%; last | reduction: half; 90%; last | computing | displaced | on disk | waits for its work | behind other queries | for more splits | done, waits for others | why the last were last |
|---|--:|--:|--:|---|---|--:|--:|--:|--:|--:|--:|--:|---|
| **One client, the mix:** typical | 91 | 14 | 9 | 49; 60; 72 | | 18% | 4% | 0 | 51% | 1% | 9% | 17% | their work came late |
| slowest 1% | 415 | 37 | 11 | 286; 326; 399 | 273; 322; 397 | 8% | 3% | 0 | 74% | 0 | 3% | 12% | their work came late |
| **The day, settled, ad hoc:** typical | 1,239 | 11 | 570 | 706; 942; 1,131 | 976; 1,112; 1,133 | 1% | 1% | 0 | 68% | 3% | 6% | 21% | behind other queries, or took over from one that was |
| slowest 1% | 3,762 | 50 | 1,167 | 1,975; 2,973; 3,436 | 3,628; 4,000; 4,288 | 1% | 1% | 0 | 64% | 3% | 2% | 28% | the same, or their work came late |
| dashboards that no keeper had: typical | 1,225 | 7 | 618 | 739; 950; 1,152 | 1,067; 1,164; 1,194 | 0 | 0 | 0 | 73% | 3% | 5% | 19% | as for ad hoc |
| lookups: typical | 29 | 4 | 11 | 24, on one machine | | 3% | 6% | 0 | 86% | 5% | 0 | | |
| slowest 1% | 540 | 4 | 218 | 459 | | 0 | 0 | 0 | 99% | 0 | 0 | | a busy gateway |
| **With events, ad hoc:** typical | 1,898 | 11 | 1,077 | 1,249; 1,524; 1,805 | 1,693; 1,838; 1,903 | 0 | 1% | 0 | 75% | 3% | 5% | 15% | as when settled |
| slowest 1%, of those not cut off | 17,532 | 19 | 5,258 | 9,464; 11,691; 17,582 | 9,200; 12,195; 15,180 | 0 | 0 | 10% | 69% | 0 | 4% | 16% | a fault of ours: three lenders of fresh rows collapsed |
| **Two slow machines, ad hoc:** typical | 1,197 | 12 | 386 | 572; 840; 1,092 | 955; 1,112; 1,151 | 1% | 1% | 0 | 53% | 6% | 10% | 28% | behind other queries, and not the slow machines |
| slowest 1% | 3,963 | 34 | 1,108 | 1,923; 2,406; 3,730 | 3,094; 3,283; 3,463 | 1% | 1% | 13% | 62% | 2% | 3% | 18% | their work came late |
| **The leader dies, ad hoc:** typical | 912 | 12 | 171 | 364; 561; 786 | 655; 753; 805 | 1% | 1% | 0 | 53% | 4% | 10% | 30% | as when settled |
| slowest 1% | 3,713 | 21 | 1,161 | 1,984; 2,207; 3,657 | 2,741; 2,891; 2,953 | 1% | 1% | 0 | 88% | 0 | 2% | 9% | one machine, both times |
| **A crowd of 40:** typical | 1,653 | 22 | 303 | 718; 1,145; 1,576 | 1,430; 1,631; 1,673 | 2% | 1% | 0 | 31% | 20% | 11% | 34% | behind other queries |
| **A scan from capped disks,** of three | 7,251 | 4,520 | 10 | 6,261; 6,889; 7,247 | | 4% | 5% | 59% | 1% | 0 | 6% | 26% | on disk |
| two disks 20x slow, of four | 5,777 | 4,570 | 9 | 5,233; 5,600; 5,766 | | 5% | 5% | 78% | 1% | 0 | 4% | 8% | on disk |

A reduction's times are of the queries that had one, so they can pass the row's mean. A wait for borrowed fresh rows counts as on disk.
Commits took 258 ms as a rule and 1,414 at p99; 298 and 1,866 beside slow machines; 228 and 828 when the leader died. Their limit is about 5 ms, for two syncs and two round trips. They have no timeline.

What the mean machine's core did meanwhile, in percent:

| | computing | network thread | kernel and tunnel | compilers and collector | other threads | withheld by the host | idle | MB/s sent |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| one client | 11 | 3 | 8 | 3 | 2 | 2 | 70 | 1.1 |
| the day, settled | 23 | 9 | 20 | 6 | 2 | 6 | 35 | 4.6 |
| with events | 14 | 8 | 19 | 10 | 4 | 6 | 40 | 3.4 |
| two slow machines | 21 | 8 | 20 | 8 | 3 | 7 | 32 | 4.8 |
| a crowd of 40 | 39 | 8 | 16 | 9 | 2 | 8 | 17 | 3.7 |
| a scan from disks | 3 | 2 | 8 | 3 | 5 | 3 | 76 | 0.1 |

This run's counters lost the time of compute threads that had ended, so in the rows with events and slow machines "computing" is from the jobs' own lines, and "kernel" is lowered to match. The step `watch` now counts the whole process.

## What it says
**On disk, scans are within twice the limit. In memory a lone query is at seven times, and the day at a hundred.** Machines mostly wait, so the cure is in coordination, and not in kernels.
1. **Sending costs more than computing.** A query of the day computes for 5.5 ms on a node, and costs it 7 ms in the network thread and the kernel. A node handles 110 to 160 KB for each query, in eleven messages.
2. **Nearly every query meets one full machine.** The median job computes for 2.3 ms and waits 2. But of 190 machines one or two keep it in line for 300 to 650 ms, mostly while they are another query's gateway, and the relay takes it back late. So a seat is held for 670 ms, the seats fill, and queries queue for 570 ms more while cores are 35% idle.
3. **Fresh rows are lent by three machines to all.** At one peak of events, each went from 2 MB/s to over 100, and sent 1.4 GB in 25 s. 1,525 tasks could not borrow a file.
4. **Few dashboards are kept.** Of texts that had been asked four times before, 31% were answered by a keeper, in a median of 192 ms. The others list rows, count distinct values or have over 10,000 groups, or their keeper was late. By the day's generator only a third of the panels can be kept, so lateness matters little.
   Keeping large groupings, and finishing them on the keeper, would by arithmetic spare 4% of this run's large queries, and a fifth of a whole day's. It was not built.
5. **A gateway's code is cold.** Planning takes 7 ms on a node that has planned hundreds of queries, and 31 on one of 200 that share them. That includes the question to a keeper.

The day is worse than on the last run of 200 machines, which had a settled median of 264 ms. Those were other machines, and its crowd was also 10% faster. At this load a tenth decides whether the seats fill.
These nodes had also been restarted straight into load, so that most finished warming themselves up only in the middle of the day. So it is not known how much is the code's.

## Wrong guesses
- **That voters were the bottleneck.** They were, and now they are 50 to 79% idle. Applying commits takes 0.9% of a data node's core.
- **That the order of a node's queue makes the tail.** Replaying the settled phase's jobs under other orders gave these times for a query's slowest job. The replay counts overlapping threads twice, so only the ratios hold.

  | order | median | p99 |
  |---|--:|--:|
  | oldest query first | 562 | 1,585 |
  | by arrival plus eight times the time used | 333 | 2,284 |
  | round robin | 279 | 2,780 |
  | least time used first | 223 | 3,415 |

  Each gain in the median costs more at p99, so the order stays.
- **That more seats would help.** They are full because each is held so long, and the last machine is last because it is full.

## The second run
Since the first, fresh rows are lent in slices, a broadcast that a node has is sent by name, and a full node hands unstarted work back. None of that can be timed where nodes share their cores. So again on 200 machines:
1. Is the collapse at a peak of events gone?
2. How many of the bytes, and how much of the tail, have gone?

Build 837b6dfcd, with the same data, seed and method, on other machines. The nodes were not restarted, and had warmed themselves up. **So the two runs differ in more than the code,** and each is one run.
All answers were checked: none was wrong, failed or cut off, of 2,036 queries of the mix and 9,809 requests of the day.

| request | took | limit | has a seat | scan: half; 90%; last | reduction: half; 90%; last | computing | displaced | on disk | waits for its work | behind other queries | for more splits | done, waits for others | why the last were last |
|---|--:|--:|--:|---|---|--:|--:|--:|--:|--:|--:|--:|---|
| **One client, the mix:** typical | 70 | 12 | 8 | 40; 49; 59 | | 18% | 3% | 0 | 53% | 1% | 8% | 17% | displaced, or took over from another |
| slowest 1% | 347 | 39 | 7 | 138; 198; 315 | 279; 320; 377 | 15% | 4% | 0 | 50% | 0 | 5% | 26% | their work came late |
| **The day, settled, ad hoc:** typical | 1,732 | 12 | 1,065 | 1,260; 1,436; 1,640 | 1,565; 1,667; 1,726 | 1% | 1% | 0 | 81% | 2% | 5% | 11% | behind other queries, or took over from one that was |
| slowest 1% | 4,607 | 34 | 2,478 | 2,699; 2,889; 3,172 | 4,114; 4,359; 4,501 | 1% | 1% | 0 | 89% | 1% | 2% | 6% | the same |
| **With events, ad hoc:** typical | 370 | 10 | 55 | 138; 211; 315 | 242; 309; 331 | 3% | 2% | 1% | 49% | 4% | 11% | 31% | the same |
| slowest 1% | 1,531 | 32 | 59 | 252; 600; 1,098 | 1,213; 1,420; 1,563 | 5% | 5% | 0 | 17% | 11% | 14% | 48% | the same |
| lookups: typical | 33 | 4 | 15 | 26; 28; 28 | | 2% | 4% | 0 | 85% | 3% | 0 | 7% | their work came late |
| slowest 1% | 345 | 4 | 166 | 286; 318; 318 | | 0 | 3% | 0 | 87% | 1% | 0 | 8% | a busy gateway |
| **Two slow machines, ad hoc:** typical | 376 | 11 | 48 | 123; 198; 320 | 312; 355; 369 | 3% | 2% | 2% | 44% | 4% | 11% | 33% | as with events |
| slowest 1% | 2,209 | 40 | 61 | 1,020; 1,226; 1,642 | 1,634; 2,009; 2,165 | 2% | 2% | 0 | 69% | 4% | 4% | 19% | their work came late, or displaced |
| **The leader dies, ad hoc:** typical | 1,115 | 12 | 267 | 455; 639; 969 | 792; 885; 956 | 1% | 1% | 0 | 59% | 5% | 8% | 25% | behind other queries |
| slowest 1% | 2,767 | 35 | 1,125 | 2,038; 2,512; 2,757 | 2,275; 2,332; 2,362 | 1% | 2% | 0 | 72% | 4% | 5% | 15% | the same |
| **A crowd of 40:** typical | 1,702 | 20 | 372 | 702; 1,104; 1,581 | 1,539; 1,664; 1,727 | 1% | 2% | 0 | 39% | 13% | 13% | 32% | behind other queries |

| % of the mean core | computing | network thread | kernel and tunnel | compilers and collector | other threads | withheld | idle | MB/s sent |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| the day, settled | 24 | 9 | 19 | 7 | 2 | 6 | 33 | 3.0 |
| with events | 22 | 8 | 16 | 9 | 2 | 4 | 40 | 1.8 |
| two slow machines | 22 | 8 | 16 | 6 | 2 | 3 | 43 | 2.1 |
| a crowd of 40 | 39 | 8 | 16 | 9 | 2 | 8 | 19 | 3.8 |

1. **The collapse did not recur.** Nothing was cut off, and 7 tasks could not borrow a file, against 1,525. Commits with events took 116 ms, and 240 at p99, against 258 and 1,414.
2. **The day sends a third to a half fewer bytes, and its kernel's share fell by only a twentieth to a fifth.** So we guessed wrong that bytes were the cost: it is mostly the number of packets.
3. **The crowd gained nothing:** 81,700 answers an hour against 84,900, with 164 KB and 12.4 messages a query against 155 and 10.8. So the mix's bytes were not repeated broadcasts. The further messages are probably hand-backs.
4. **The day has two states.** With seats to spare, a query takes 370 ms. Once they fill it takes a second or two, at the same rate and with nearly the same idle time. The settled phase, which is the first at full rate, was in the second state in both runs, and the leader's death put the cluster back in it.

### The second state is a backlog
Counting the second run's queries in each two seconds of the settled phase showed that the fourth point was a wrong guess. About 50 arrive each second.

| seconds into the phase | waiting for a seat | running, of 32 | ms from seat to end |
|---|--:|--:|--:|
| 0 to 2 | 0 | 10 | 473 |
| 2 to 4 | 33 | 14 | 368 |
| 8 to 10 | 86 | 14 | 488 |
| 12 to 14 | 69 | 34 | 733 |
| 18 to 20 | 41 | 31 | 423 |
| 24 to 26 | 0 | 21 | 346 |

The line formed while under half of the seats were taken, so most were closed. With all open it shrank by five queries a second, and was gone before the phase ended: these machines carry about 55 queries a second, and the day sends 50.
Seats close when the median *gateway* lags by 15 ms, and on one core a gateway lags while it plans with cold code, for 70 ms. That is the likely cause, but the timeline does not record the lag. The median of all nodes would be a fairer sign, and has not been tried.

## What stands in the way
Even in the better state the typical query is at 37 times its limit.
- **A query's fixed cost on each machine.** It visits 185 machines to compute for 6 ms on each, and each pays about 6 ms more in the network thread and the kernel. Light queries should visit fewer machines, or a relay should send several queries' work in one packet. Neither is built.
- **The wait for the last of 185.** From its seat, half of the machines finish in 83 ms, 90% in 156 and the last in 260.
- **The day takes nine tenths of what these machines can carry,** so a few seconds of closed seats leave a line for twenty.
- **One core.** The users' machines have 32, on which a gateway's planning and the kernel would displace no task. No run has had 200 of those.
