# Where a short query waits among 200 machines

Status: current

In short: a log of every message of the working day, with the scheduler's choices taking turns by the clock; larger splits and fewer questions paid, and replica groups and impatience did not.

2027-01-10. This follows [Where the time goes](../testing/where-the-time-goes.md).

## The questions for real machines
Written before the first run. One machine shares 32 cores among its nodes, so no wait that it shows is real, and the tail grows with the number of cells. So these need 200.
1. On which hop does the typical query of the day wait, and the slowest: before the relays, in them, on the workers, or on the way up?
2. Does the day pass for a crowd, and so get the patient tempo?
3. What is gained if a light scan visits a third of the nodes? Three named racks give a layout in which a third of a cell has all its rows, so this can be tried before any placement is changed.
4. What do fewer and larger splits gain?

Before the second run:

5. With the changes below and the others of that day, where is the time now, and are the slow spells gone?
6. Which size of split is best, now that short queries pass long ones?
7. Do the slow machines' own clients, and the others' commits, now keep their limits?

Before the third:

8. What do b35764360 and the final build give on the same machines, with every answer checked?
9. Does every write and read hold under cuts, pauses and a loss of all power, with the changed scheduler and catalog?

## The first run
It took 67 core-hours: 2751fc384 with a log of messages, on 200 machines of one core with 1.1 billion rows. The hosts were quiet, and withheld 1% of the time, against 5% in earlier runs. The answers were not checked, since the days were repeated on one table.
Eight settings took turns every 8 s. So each has two or three spells of about 350 queries, and **a spell's median moves by a quarter with the queries that it happens to hold.**

| ms: median; 90%; 99%, of queries that visit all cells | one at a time | the day with events |
|---|--:|--:|
| **in all** | **74; 132; 153** | **139; 424; 664** |
| from its start until work leaves the gateway | 28; 64; 82 | 27; 83; 181 |
| of that, planning | 14; 31; 53 | 16; 48; 128 |
| in the usual cell: on the way down and up | 3; 11; 37 | 2; 15; 44 |
| the relay deals and sends | 5; 9; 15 | 5; 10; 22 |
| a worker has the job | 3; 12; 51 | 6; 53; 209 |
| the cell is done | 20; 37; 74 | 36; 102; 275 |
| the last cell is done | 27; 48; 82 | 74; 254; 466 |
| from the last piece to the end | 1; 15; 25 | 1; 19; 77 |

The mean core computed for 16% of the time, gave 6% to the network thread, 4% to compilers and 13% to the kernel and the tunnel, and was idle for 57%. Shuffles' fetches were 85% of all bytes.

**Why the last were last.** In a light scan three of 170 workers were late, as a rule. Of those, 42% were in line behind another query, 36% had their message delayed, 9% were collecting and 7% were planning a query of their own.

**The p99 is made by spells.** For two to four seconds, every query took five times as long, while the processors computed no more than before. Each spell began with two or three shuffles at once.
A node's fetches rose from 25 a second to over 100, and the hosts withheld 6%. Then the scheduler made it worse: pings rose from 11 a second to 63, recalls from 1 to 16, and assignments from 55 to 105.

## What was tried there
| ms: median; 90%; 99% of all queries | one at a time | settled | with events |
|---|--:|--:|--:|
| as it was | 63; 125; 232 | 85; 290; 474 | 110; 373; 740 |
| never taken for a crowd | 57; 132; 317 | 109; 356; 691 | 138; 727; 1,601 |
| **and splits of eight morsels** | 47; 137; 179 | 82; 243; 514 | 91; 312; 625 |
| never a crowd, and a third of the nodes | 65; 156; 277 | 92; 245; 465 | 130; 778; 1,445 |
| both | 56; 137; 248 | 94; 248; 509 | 105; 334; 893 |
| and free hedges after 6 ms, not 15 | 65; 144; 255 | 80; 206; 420 | 92; 244; 514 |
| both, but always taken for a crowd | 65; 130; 268 | 109; 1,027; 1,661 | 101; 293; 503 |

- **Replica groups: not built.** A third of the nodes each took three times as long, 11 ms against 3, and the idle ones were then given the rest. Always taken for a crowd, a query did keep to 84 to 118 nodes, and was no quicker.
  It would also have moved most of 60 TB at an upgrade, and tripled what each cache must hold. The trial's switches are in the commit "Trial switches and a log of messages".
- **Impatience: a wrong guess.** In a second day, a light scan's last cell took 43, 47 and 46 ms with hedges after 15, 6 and 2 ms. The usual cell took 24, so most of the wait is shared by all, and no second attempt can help it.
- **That the crowd's tempo slows the day: a wrong guess too.** A third of the day's queries had it. With it always on, the network thread took 4.3% against 5.9, and the times were as good, but for one spell with six full collections.
- **Larger splits** halved the relay's dealing, from 1.4 ms to 0.7, and took its whole decision from 4.9 to 3.6. Sixteen morsels were no worse than eight, and four were.

## What was changed
1. **Among several cells a scan has about eight splits for each core,** and not 512 for each node. Nodes of 64 cores are as before, and so is a scan in order.
2. **A node may lag the median by as much as the median has waited,** up to a job's age of 300 ms. The quickest node's pace says how much was work. Until then nodes that are not late are not pinged either.
3. **Nobody asks about work of under 16 ms,** by a ping or a recall. If it stays late, it is done again.
4. **The news that a query is over waits 300 ms for a ride,** and not 100.
5. **A node that has handed work back gets no more of that job.** It had looked idle, so it was the first to get what others handed back, and could not hand back twice.

On 64 simulated nodes, each of which stops for 5 to 50 ms about ten times a second (`ShortScansTest`):

| | median, ms | pings; recalls for a query | a node's packets |
|---|--:|--:|--:|
| as it was | 195 | 71; 24 | 15 |
| with 2 | 187 | 29; 15 | 11 |
| and 3 and 4 | 176 | 15; 8 | 9 |

Over nine variations of `FullForAMomentTest` and of `CoordinationCostTest`'s crowd:

| | what a full node adds at p90, ms | the crowd: thousands of answers an hour |
|---|--:|--:|
| without 5 | 50 to 129, mean 78 | 151 to 171 |
| **with 5** | 32 to 93, mean 58 | 164 to 175 |
| and busy nodes get the splits at once | 40 to 129, mean 76 | 134 to 168 |

So that test's limit of 60 ms holds for its own seed, and for two variations in three.

## The second run
It took 66 core-hours, with those changes and most of the others of that day. These hosts withheld 3% of the time, so **the two runs cannot be compared.** One machine was very slow by itself throughout: it took 37 s over its first query, and 13 of its clients' were cut off.
No request failed. The answers were not checked.

| a node's messages a second, settled | first run | second |
|---|--:|--:|
| fetches | 45 | 13 |
| pings | 10 | 2 |
| recalls | 1.4 | 0.3 |
| assignments | 58 | 47 |

Four sizes of split took turns every second, which gives them the same background:

| splits for a core | all queries, ms: median; 90%; 99% | the relay's decision, ms | a large query's processor time, ms |
|---|--:|--:|--:|
| 512, as it was | 91; 252; 845 | 3.7 | 431 |
| 32 | 105; 290; 784 | 3.7 | 483 |
| 16 | 90; 267; 660 | 3.0 | 341 |
| **8** | 88; 233; 531 | 2.5 | 336 |

The first two are the same cut for most of these queries, so their difference is the noise. Larger splits save about a fifth of the processor time, and their gain in the median is within the noise.

**The spells had a new cause.** Four of 1,200 sampled queries sent 84 to 164 MB to their gateways, took up to 3.5 s, and held up every relay that merged for them. All grouped by two skewed keys, whose pairs [a sample had taken for few](../../bugs/planner/two-skewed-keys-pass-for-few-pairs.md).
Such queries had shuffled as much before. Now that more groupings go up the tree, it all met on one machine.

With two slow machines, one of them the leader, other nodes' commits took up to 1.7 s in the first two seconds that were timed, and at most 0.45 s afterwards. The slow machines' own took 0.6 s as a rule, and 3.6 at worst.

**Tried and taken back:** calling it a crowd only when cores are wanted for 60% of the time, and not 35. A quarter of the day's queries still had the crowd's tempo. But the simulated crowd was slower to settle, at 141,000 answers an hour in `CoordinationCostTest`, whose limit is 144,000, and no run had shown a gain.

## The third run
b35764360 and then a265bc38e, on the same machines with the same seed. Only the latter logged its timeline. The hosts withheld about 3% of the time. Every answer of both days was checked, in twelve parts: none was wrong, failed or cut off.

| median; p99, in ms | b35764360 | a265bc38e | target |
|---|--:|--:|--:|
| one at a time: ad hoc | 131; 439 | 94; 444 | 20; 52 |
| dashboard | 112; 722 | 70; 292 | |
| settled: ad hoc | 382; 1,880 | 137; 673 | |
| with events: ad hoc | 457; 1,572 | 148; 797 | 60; 300 |
| dashboard | 396; 1,458 | 113; 639 | p99 100 |
| lookup | 34; 306 | 28; 200 | p99 60 |
| commit | 125; 466 | 101; 258 | p99 250 |
| two slow, others' clients: ad hoc | 1,686; 6,730 | 151; 1,482 | p99 1,046 |
| commit | 548; 3,745 | 110; 699 | p99 372 |
| their own clients' worst: lookup; commit | 302; 18,067 | 1,124; 4,567 | |
| the leader dies: ad hoc | 544; 1,805 | 146; 898 | p99 1,046 |
| commit | 140; 417 | 88; 993 | p99 372 |
| the freight mix: one client | 111; 530 | 81; 508 | |
| 40 clients | 1,429; 3,337 | 1,229; 6,355 | |
| and their answers an hour | 95,800 | 86,200 | |

**No row of the issue's targets is met.** The crowd, the commits' p99 when the leader dies, and a slow machine's worst lookup are worse than before.

| with events, ms from the start | final | limit | planned; seated | machines | scan: half; 90%; last | reduction: half; 90%; last |
|---|--:|--:|--:|--:|--:|--:|
| typical ad hoc | 142 | 4.1 | 20; 23 | 161 | 55; 77; 115 | 131; 138; 141 |
| its slowest 1% | 1,006 | 26.6 | 27; 30 | 171 | 240; 369; 698 | 481; 664; 885 |
| typical dashboard | 117 | 2.0 | 20; 24 | 168 | 49; 67; 118 | 109; 116; 117 |

**What stands in the way.** A query has its seat only after 23 ms, which is above the lone target already. Until 90% of the machines are done, the mean one spends 57% of the time before its work has come, and 6% computing. The last of about 165 one-core machines then takes another 40 to 50 ms. The cores compute for 15% of the day, and are idle for 56%.

**Under faults.** The ledger's check ran for 200 s beside a crowd of 12. Two nodes were cut off, then twenty, then half were paused, and then all lost power. It had 5,636 answers and none wrong. Nodes answered again 34 to 38 s after their restart, which is no better than before.

### The crowd
I guessed that short queries starved the heavier ones, and let a query that had waited eight times its own work pass as short. After a fresh load, three rules took turns, with 40 clients for 27 s:

| | answers an hour | median, ms | p99 |
|---|--:|--:|--:|
| short queries first | 109,600; 110,900 | 1,020; 993 | 4,553; 4,982 |
| unless another has waited eightfold | 110,800; 114,000 | 1,013; 1,012 | 4,784; 4,764 |
| oldest first | 120,800; 120,400 | 728; 763 | 5,268; 5,187 |

**The guess was wrong,** and the rule, fb9473aa8, is taken back. Putting short queries first costs this crowd 9% of its answers, and does not explain its p99. Oldest first was not tried on the day at this size, so the order stays. That is the next trial.

## On eight nodes
2751fc384 against 10485bfe7, three runs each in turn, on a quiet machine of 32 cores.

| ms | before | after |
|---|--:|--:|
| the day's p99, with events | 89; 92; 67 | 78; 65; 65 |
| the freight mix, healthy: typical | 17.1; 19.7; 19.0 | 16.4; 19.2; 18.0 |
| slow and failing: tail | 45; 53; 46 | 35; 36; 35 |
| on disk, p99: idle lookups | 13; 16; 14 | 21; 17; 18 |
| busy dashboards | 542; 427; 432 | 398; 301; 643 |
| lookups beside a slow disk | 75; 99; 269 | 1,054; 196; 622 |
| ad hoc beside a slow disk | 374; 684; 385 | 649; 933; 717 |

**The day on disk seemed slower beside a slow disk, but a second seed did not show it.** There, on a noisier host, lookups had 53, 820 and 189 ms before, and 207, 221 and 164 at c2c788551. Idle ones had 13 to 18 in both.
A lookup's p99 is nearly its single worst, so six runs settle nothing. If it is real, the leads are that searches for keys now have priority on the disks too, and that idle disk threads end after two seconds.
