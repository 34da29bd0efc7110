# Runs under faults, up to 63e37806

Status: current

In short: every drill and check of the promises, with those that failed.

2027-01-08. This is the record of every drill and every check of the promises before that release, failed runs included. The testers and reviewers were models.
[Testing under faults](../../docs/evidence/testing.md) has the method and the latest results.

## Results

None of these runs had a violation.

| | separate machines | separate machines, later code | one machine | one machine, later code |
|---|---|---|---|---|
| commit | `61d4a7a` | `3fa7071` | `af0abb0`, `9505b6b` | `3fa7071` |
| nodes | 8 of one core | 8 of one core | 7 | 7 |
| length | 32 min | 10 min | 2 runs of 7 min | 2 min |
| faults | 36 | 13 | 37 | 7 |
| distinct writes acknowledged | 14,828 | 4,550 | 3,399 | 606 |
| rows in them | 5,041,899 | 1,664,700 | 1,492,886 | 329,997 |
| writes refused with 58000 | 364 | 88 | 4 | 8 |
| writes with 40003, or no reply | 13 | 22 | 188 | 28 |
| final answers | 46,551 | 14,945 | 12,830 | 2,079 |
| overflows reported | 1,280 | 415 | 352 | 72 |
| reads failed with 58000 | 438 | 141 | 50 | 31 |
| reads that sent rows and then failed | 49 | 18 | 58 | 15 |
| tables dropped | 527 | 173 | 225 | 39 |

The 32-minute run came before spilling, brief sums and rows that leave by bounds. Only the two shorter runs cover that code.
After the last changes to the rules, `./tideline drill --seconds 120 --nodes 7 --seed 20270104` ran on one machine at `aa1e024`: 11 faults, 1,024 distinct writes,
3,902 final answers, and no violation.

Those runs had 15 shapes, and did not look at the disks. These had the 26 that there then were, with TLS, on one very busy machine, and no violation either:

| `./tideline drill --secure --heavy --seconds 0` and | commit | faults | distinct writes | final answers | reads that sent rows and then failed |
|---|---|---|---|---|---|
| `--nodes 8 --seed 41` | just before `b8468b9` | 15, of every kind | 1,424 | 5,247 | 39 |
| `--nodes 48 --memory 512m --cores 1 --teams 4 --seed 4801 --faults crash,pause,blackout,empty_disk,stop,reshape` | `b8468b9` | 7 | 549 | 1,662 | 7 |

The 48 nodes had only the first compiler. They used relays, two-hop shuffles and spill files, and three of them were far nodes of the catalog's tree.

| fault on separate machines | 32 min | 10 min |
|---|---|---|
| power loss on all eight at once, dropping unsynced writes | 5 | 2 |
| the same, and two disks come back empty | 1 | |
| power loss on two | 4 | 1 |
| two nodes cut off, for up to 45 s | 4 | 1 |
| two nodes cut off in one direction | 6 | 2 |
| one link between two voters cut | 1 | |
| the cluster split in two or four | 3 | 1 |
| clocks jump, by up to 40 days either way | 2 | 1 |
| two disks full; all eight full | 2; 1 | 1; 1 |
| two disks replaced by empty ones | 2 | 1 |
| two machines destroyed, and replaced after 145 s | 1 | |
| two nodes paused | 2 | 1 |
| two slow disks; two nodes losing 20% of packets | 1; 1 | 0; 1 |

On one machine the drill imposes [its own faults](../../verify/drill/src/main/java/dev/tideline/drill/faults/FaultKind.java): kill -9, graceful stops, pauses, 20x slowness,
empty and old disks, flipped bytes in any file, a partition with no holder, two nodes lost for good, and everything restarted at once.
Two more stop everything and start [the nodes that know most](../../docs/operate/restarts.md#why-this-is-safe) 25 s after the rest.
Three more tear every voter's log as a power cut would, bring in folders of an earlier cluster, and pause a gateway in a `COMMIT` while every other disk is replaced.
Half of the time the catalog's leader is picked on purpose. Every node is some client's gateway.

## On 8 one-core VMs, with TLS and 26 shapes

`./tideline drill --heavy --urls ...` ran from a ninth machine, against nodes with `--memory 2g`. The history was then checked with a file of the faults.
A fault counted as over when the drill's own test of a whole cluster next passed. **There was no violation**, and no statement failed through an unharmed gateway for lack of nodes.

| | `--seconds 840 --seed 731905` | `--seconds 180 --seed 482617` |
|---|---|---|
| commit | `d5d8056` | `93f09a3` |
| faults | 16 | 5 |
| power loss on two; and their disks come back empty | 3; 1 | 0; 1 |
| power loss on all eight; and two disks come back empty | 1; 1 | 2; 0 |
| two nodes cut off, for up to 40 s; in one direction | 2; 2 | 0; 1 |
| two nodes paused, for up to 40 s | 3 | 1 |
| split in two; a machine destroyed and replaced; two losing 20% of packets | 1; 1; 1 | none |
| distinct writes acknowledged | 6,516 | 697 |
| rows in them | 2,126,109 | 373,318 |
| writes refused with 58000 | 82 | 5 |
| writes with 40003, or no reply | 2 | 11 |
| final answers | 19,604 | 1,903 |
| overflows reported | 377 | 28 |
| reads failed with 58000 | 175 | 6 |
| reads that sent rows and then failed | 22 | 9 |
| tables dropped | 224 | 13 |
| longest from a fault's end to a whole cluster | 28 s | 21 s |

Only two writes were left in doubt in the first run. So the second had a round trip of 60 ms between nodes, to keep more writes under way when the power went.

These runs say nothing of `SCRUBBED` or `DELETED`, since nothing looked at the disks. The nodes' processors were about half busy in the first, and more in the second.

## Restarts and transactions, by other clients

[An independent review](attacking-restarts-and-transactions.md) used its own clients and checker, on one machine. In 36 stories with two bad disks each, and 8 kills aimed
at a `COMMIT`, 1,563 writes were acknowledged and 1,539 answers checked, with no violation. Stories aimed at the code found three faults, all now mended: writes lost to one old disk
at an upgrade from format 2, a damaged message taken for a fork, and a wiped voter that could not learn its number.

## Sorts, recursions and writes on the workers, on 8 two-core VMs

[An independent review](auditing-the-new-stages.md) ran two clusters on the same eight machines, so that each fault hit both. Nodes had `--memory 2g`, no TLS, and
`-Dtideline.mostRowsWrittenByGateway=50`. One cluster served `./tideline drill --urls ... --teams 4`, checked with a file of the faults. The other always had shrunken
thresholds, and served the reviewer's own clients and checker. **There was no violation, and no wrong row.**

| | `--heavy --seconds 300 --seed 61873` | `--seconds 400 --seed 728341` | `--heavy --seconds 360 --seed 940226` |
|---|---|---|---|
| commit | `78e9546` | `9cf09f5` | `0ede5d1` |
| the drill's other thresholds | usual | shrunken | usual |
| power loss on one or two; on three; on all eight | 2; 1; 1 | 2; 1; 1 | 3; 1; 1 |
| of those, times that two disks came back empty | 1 | 1 | 1 |
| two nodes cut off, or the cluster split | 1 | 2 | 1 |
| a node paused; two disks full | 1; 0 | 1; 1 | 1; 0 |
| bytes flipped in spill files, on all nodes | 0 | 3,033 | 1,777 |
| the drill: distinct writes acknowledged | 1,398 | 2,024 | 1,580 |
| the drill: final answers | 3,488 | 4,403 | 4,184 |
| own clients: `CREATE TABLE AS` acknowledged, each read back whole at the end | 522 | 805 | 647 |
| own clients: blocks of two `INSERT ... SELECT` committed | 209 | 304 | 249 |
| own clients: final answers; rows checked | 1,705; 43 million | 2,517; 64 million | 2,069; 54 million |
| reads that sent rows and then failed, in both | 5 | 33 | 8 |
| longest from a fault's end to a whole cluster | 20 s | 17 s | 30 s |

Shrunken thresholds were these four values of `-Dtideline.sizes`, each on two nodes:

```text
2000,8000,8000,0,0,0,2000,65536,262144,262144,262144,65536,262144
2000,8000,8000,100,200,500,1000,65536,65536,16384,65536,16384,65536
4000,20000,20000,8192,20000,500000,4000,1048576,1048576,65536,1048576,262144
2000,8000,8000,1000000,1000000,1000000,2000,262144,1048576,1048576,262144,131072,524288
```

Damage to a gateway's own spill files failed some queries with 58000, as [Memory](../../engine/docs/memory.md) says it may. These runs say nothing of `SCRUBBED` or `DELETED`.

## The sixty promises, by another checker

On 2027-01-05 an independent review checked [the list](../../docs/evidence/promises.md) with its own clients and checker, on one very busy machine. Every node was a process, and in most parts had a network and a disk of its own.
A whole run has 20 parts: crashes, pauses, cut links, bad and full disks, loss of power, faults amid long queries, lost segments, eight scripted restarts, probes of roles and limits, and a test of the checker itself.

| whole run | seed | final answers | acknowledged writes | unfinished queries | faults | parts that failed |
|---|---|--:|--:|--:|--:|---|
| `82c65289`, before the fixes | 736449 | not kept | not kept | not kept | not kept | **7 of 20** |
| `fd08e544` | 745815 | 10,102 | 4,567 | 1,250 | 147 | none |
| `96ea40fb` | 271710 | 9,389 | 4,016 | 1,187 | 147 | **1 of 20** |
| `5b879f07`, with all the fixes | 643772 | 11,033 | 5,474 | 1,185 | 165 | **1 of 20** |

At `82c65289` no answer was wrong and no write was lost. But in two parts a node froze for good, or seemed to; in two, writes were refused for want of a leader, and in one of those a drain did not end;
in two, queries hung on a lost segment; and in one, too few writes were saved. That part failed again at `96ea40fb`, and was not rerun: it saved 16 batches and needs 20.
About 260 threads then wanted the 32 cores, and 26 of its 54 writes outlasted their clients' patience of a few seconds. That checker misses most of [the bugs](../bugs/README.md) that were found in other ways, so a pass does not show that they are gone.

The part that failed at `5b879f07` was a mistake in a probe. It expects a product of integers to run into a timeout of 300 ms, but that product overflows, and the query rightly got 22003 after 232 ms.
`82c65289` gets there as soon. With a cast to `BIGINT` and nothing else changed, the part passed in its one run. A model that wrote neither checked that replacement.

The review also aimed at what the fixes had changed. These runs were at `fd08e544`, but for the last, at `96ea40fb`. None had a wrong answer, or a write that was lost or doubled.

| attack | seed | final answers | acknowledged writes | faults |
|---|---|--:|--:|--:|
| Load ids, cancels and timeouts at commit, cursors, portals, `now()`, `random()`, `REVOKE` and `DROP USER`, under kills, pauses, wipes, cuts and loss of power | 5501, 5502 | 1,452 | 2,815 | 32 |
| Commits paused while every other disk is wiped in turn; 32 `COPY`s at once; cut links, with and without a lost segment | 5503 | 15 | 177 | 23 |
| An upgrade from `82c65289` after a loss of power, mixed builds, and clocks that jump by up to 400 days | | 22 | 1,072 | 9 |
| 32 `COPY`s at once, while their gateways are killed | 5504 | 1 | 256 | 3 |

**The last found a bug.** Three `COPY`s got `58000`, though five nodes were up. A commit that must copy a file again asked only the holders that had vouched for it in time, and those had just been killed.
If such a holder was paused instead, the commit waited 15 s and ignored its timeout. That broke promises 24, 35 and 38.
It has been [mended](../bugs/storage/commit-waits-for-a-silent-voucher.md), and at `96a54403` the review's stories for it commit.

Nothing was found in 420 bounds held against their final values, in probes of a secured and an open cluster's ports and files, or by 3,000 malformed messages. `./tideline prove` passed.

### After the second batch of fixes

| run, with seed 518273 | final answers | acknowledged writes | faults | parts that failed |
|---|--:|--:|--:|---|
| `b79e83e6`: eleven parts, after which the run was cut off | 9,634 | 4,336 | 127 | **2 of 11** |
| `d3fd360a`: the other nine | 370 | 39 | 11 | none |

No answer was wrong, and no write was lost. In one part a `CREATE TABLE AS` [had not ended after 150 s](../bugs/storage/commit-fetches-lost-copies-one-by-one.md).
In the other, too few batches were saved, 14 of 20, as twice before. The load average was up to 240, and that part was not rerun.

The review's own attacks at `b79e83e6` had 61 faults, 3,148 acknowledged writes and 620 final answers. They aimed at quotients, subqueries that start over, limited recursions, borrowed disks, idle cursors, emptied nodes and load ids.
**They found 27 violations, from three bugs in load ids**: a write was acknowledged and dropped, and blocks were saved twice. Those [are mended](../bugs/writes/load-id-goes-to-unrelated-write.md).

At `b064f577`, with those fixes, another model ran the failed part again with its seed, and the attacks on load ids with two old seeds and a new one: 81 faults, 14,184 acknowledged writes, 2,075 final answers, and no violation.
The machine was half as busy as before, so that says little about the slow commit.

### After the third batch of fixes

| run, at `17e7d2b2` | final answers | acknowledged writes | unfinished queries | faults | parts that failed |
|---|--:|--:|--:|--:|---|
| whole, with seed 416765 | 8,218 | 3,223 | 1,339 | 129 | **1 of 20** |
| the review's own attacks | 3,960 | 9,645 | 539 | 41 | |

No answer was wrong, and no write was lost or doubled. The load average was 60 to 255. In the part that failed, gateways waited for up to 52 s. The whole machine had run out of memory, and the checker
itself stood still for 42 s of that, until the system killed another test's process. That part was not rerun with its seed.

The attacks aimed at cuts of each connection between nodes, lagging nodes, overrides, deleted logs, load ids, very wide unions and errors in subqueries.
**They found promise 20 broken**: a 58000 came 26 s late. That [is mended](../bugs/coordination/starting-over-begins-the-deadline-again.md).

At `53ff2817` another model ran six parts with seed 738291: 4,905 final answers, 2,895 acknowledged writes and 46 faults. Five passed. The probes failed, by the same mistake in a probe as above, and were not rerun.
That review also showed that the first fix for the late 58000 did not work on real nodes, and that the second does.

At `d1737d4f`, 40,000 new fuzzed queries had no mismatch, and the simulation's fault tests ran on 50,000 new seeds. No answer was wrong, but **six cases of `RoundsTest` failed**: each had a seed that passed the simulation's
limit of 20,000 messages for each node. With the limit lifted they ended rightly, after up to 27,611. The cause was pings and complaints that did not slow down as a query aged.
That [is mended](../bugs/coordination/an-old-query-chatters.md): those seeds now take at most 18,518, and the limit is unchanged.

### Testers who tried to break it

At `364a70c0`, four models that had written none of it each took a part: storage and the promises, answers, clients, and the operator's tools. One ran all 20 parts with seed 287136: 8,380 final answers, 3,271 acknowledged
writes and 123 faults. **`harsh-shrunken` failed**: two restarted nodes were not ready in 180 s, so its last audit never ran. Their JVMs took a minute to log a first line, at a load average of 180, which is our guess at the cause.
It was not rerun with that seed.

No crash, disk fault or power cut lost a write or gave a wrong answer in their runs. But they found 18 bugs, mostly in plain use. The worst:
- Load ids dropped acknowledged rows [after `IF NOT EXISTS`](../bugs/writes/create-if-not-exists-takes-a-load-id.md) and [after a failed repeat](../bugs/writes/repeat-cannot-see-its-staging-table.md).
- [An override from a backup](../bugs/storage/override-from-a-backup-loses-to-an-earlier-one.md) lost its writes to an earlier one.
- JDBC rounded a prepared statement's decimals, and `export` did not sync its file.

Further testers then attacked the fixes, and the fixes of those. **Nearly every one found something**: a fork between two builds, a hang, joins that compared all pairs, an instruction that destroyed saved writes, and months lost in some
time zones. Each bug's entry in the journal says what was mended or undone. So the last fixes, which had the least of this, are the likeliest to hide more.

| run, at `274f33cf` | final answers | acknowledged writes | unfinished queries | faults | parts that failed |
|---|--:|--:|--:|--:|---|
| whole, with seed 313002 | 9,001 | 3,638 | 1,179 | 139 | **2 of 20** |
| the tester's own wide unions and staged loads | 1,123 | 632 | 16 | 45 | |

No fault caused a wrong row or a lost write. **`heavy-shrunken` showed [a bug](../bugs/coordination/cut-links-hang-shuffle.md#an-old-recursion-crawled), since mended**: a recursion crawled while workers were cut off from each other.
The probes failed by the same mistake in a probe as above. The probes were not rerun. `heavy-shrunken` passed with the same seed once the bug was mended. Counting the known issues and the other testers' reports, that tester judged 32 promises kept, 20 broken in some case, and 8 not checked.

At `d8173419` another tester ran 13 of the parts with seed 670867, and all passed: 8,167 final answers, 3,378 acknowledged writes, 971 unfinished queries and 73 faults. There, 60,000 fuzzed queries from seed 470106000 had no mismatch.
At `08cce9c7`, 91 of the 92 stories of the first list of bugs held. [The other](../bugs/memory/streaming-scan-is-crowded-out.md) got `53200`.

### The last fixes

| whole run | seed | final answers | acknowledged writes | unfinished queries | faults | parts that failed |
|---|---|--:|--:|--:|--:|---|
| `f9857a22`, before them | 914027 | 8,543 | 3,745 | 1,682 | 129 | **4 of 20** |
| `5a74b65c`, with all but the undoing of one | 695806 | 10,136 | 4,273 | 1,273 | 137 | **1 of 20** |

No fault caused a wrong row or a lost write in either. In the first, three parts had waits or errors that promise 38 forbids, while the whole machine froze or the tester's own load took their cores. They passed with the same seed
and without that load, which does not replace the failed runs. The fourth was the mistake in a probe. In the second, `heavy-shrunken` saved 16 batches and needs 20, at a load average of over 160, and was not rerun.
In the window that is counted, `5a74b65c` saved 47 writes beside 31 by `f9857a22`, so we infer starvation.

Two other testers of `f9857a22` found more: [a second cluster](../bugs/catalog/renewed-seeds-found-a-second-cluster.md), [load ids behind savepoints](../bugs/writes/savepoint-hides-a-failure-from-a-load-id.md), and smaller things.
Testers of the fixes again found something in most. Two fixes were undone.

At `c4148956`, 200,000 fuzzed queries from seed 580106000 gave no wrong answer, but **one failed by its timeout**: [a fix had made it slower](../bugs/planner/outer-join-on-a-cast-tries-all-pairs.md#a-fuzzed-query-got-slower). `RoundsTest` passed there with 60 new seeds for each case.
At `5a74b65c`, `SimulationTest`, `CutLinksTest` and `LittleMemoryTest` passed 10,000 new seeds each, from 770106000. `RangedStepsTest` was stopped for want of time.

## The long tests

`./tideline test --long -T4 -fae` ran whole at `c2657582`, in 87 minutes, beside other work that took the load average to 270 on 32 cores. **Two tests failed**, and all the others passed or are known issues.
- `DrillTest` with every fault never started one voter, [since `up` failed](../bugs/clients/up-does-not-report-a-missing-voter.md). With that fixed it passed at `d1737d4f`, at a load average of about 100.
- The soak stopped after 21 minutes, since a statement took over a minute. Unchanged, it passed at `364a70c0`, on six cores of its own. It has not been run since, and still fails if it is starved.

Before that, each class was run on its own on 2027-01-05, at load averages of mostly 80 to 230.

| test | commits | result |
|---|---|---|
| `DrillTest`: every fault | `4edc97b9`, `38b4947b` | passed |
| `DrillTest`: late starters | `4edc97b9` | passed |
| `DrillTest`: torn writes, foreign disks and a paused committer | before `8ad3f810` | passed |
| the soak, for an hour | before `6198f9af` was merged | **failed** on its count of files, [by the test's mistake](../bugs/testing/the-soak-counted-files-too-soon.md). Its replacement has not run for an hour. |
| the soak, twice on nodes of 512 MB | | **failed**: a statement took over a minute |
| `RandomRestartsTest` | `4edc97b9` | **failed**, since a port was taken; passed once each run had an address of its own |
| `HostileQueryFuzzTest` | `4edc97b9` | **failed**, since a deep expression ignored its cancel; passed at `83f90e9b` and `af0ae0d6`, with the fix |
| `NoQueryKillsANodeTest`, `ManyJobsTest`, `LettingGoTest`, `StateBeyondMemoryTest`, `SizeAndSkewTest`, `SqlLogicTest` | `4edc97b9`, `af0ae0d6` | passed |
| `WorkersWriteTest` | `4edc97b9`, `83f90e9b` | passed |
| `BlockFaultsTest`, `ChurnTest`, `LargeGraphTest`, `FenceModelTest`, `CautionTest`, `WitnessReportTest`, `PlantedFaultsTest` | `4edc97b9` | passed |

## A hang that was never explained
On 2027-01-05, at 2fa227d5, `EarlyDaysTest` hung once in five runs on a busy machine, and left no dump. Three bugs have since been mended that could each have done it:
[a deadlock in class initialisation](../bugs/coordination/first-query-freezes-gateway.md), [a leader that froze](../bugs/catalog/leader-freezes-as-it-steps-down.md), and
[a lost segment that was retried for ever](../bugs/coordination/lost-segment-hangs-slow-scan.md). None is proved to be the cause.
