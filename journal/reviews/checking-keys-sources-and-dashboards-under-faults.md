# Checking keys, sources and dashboards under faults

Status: current

In short: no lost, doubled or wrong row, but the drill failed twice on availability, and one cause is open.

2027-01-10. This is a model's review. It wrote none of the code, and mended nothing. It took [the promises](../../docs/evidence/promises.md) as its list. Every run had four cores of a busy machine, which the nodes saturated, so the counts are small and the times mean little. Each seed was run once, but for one repeat after a fix.

## What did not hold
| what happens | cause |
|---|---|
| **A source that is behind gets slower.** The drill at 852c9ece6 reported `AVAILABLE` eight times. One partition saved nothing for 57 s after a restart had healed, while its reader's other partition advanced. All was there in the end. On one node, with a lock that made each commit take over 500 ms, eleven commits each saved exactly 2,000 of a backlog of 120,000, all from one of four partitions. | `SourceReader` timed the next commit from the start of the last. After a slow one, the next was due after a single poll. 08e5c023d mends it: the same backlog then took three commits. |
| **On saturated cores, writes can stop while one node is cut off.** The same drill at 0c7b9ef61 reported `AVAILABLE` three times. No write both began and succeeded within a cut of 12 s, and they took up to 16 s. A source saved nothing for 35 s. All nodes had just restarted. | Open, and not proved. Two impaired nodes handed the lead away six times in 28 s, and stood for election again in between. The first run had five such handovers in 12 s. Later changes to elections were not tried with it. |
| **A checkout that had been built as 0.1.0 ran its old jars** of the commands and the drill, in silence. So the first drill below had no Kafka. Its nodes' own jars were current. | The script took every `tideline-*.jar`. 896862399 mends it. |

The drill's options were `--seed 551021 --seconds 60 --teams 2 --memory 768m --faults crash,torn_writes,cut_links,lost_packets,hiccups`, with only the first compiler.

## Runs
| commit | check, seed | faults | record | verdict |
|---|---|---|---|---|
| 9c7a9ebc1 | the older drill, 550931 | 14 of its 21 kinds, and most of `FORMER_VOTERS` | 1,397 writes, 5,369 answers, 745 corrections | Stopped after 28 minutes, before its audit. See below. |
| 9c7a9ebc1 | mixed, 51007 | kill, pause, paused leaders, crash of all, empty node, empty second disk | 27,420 messages, 270 upserts, 762 panels | held |
| 9c7a9ebc1 | changes, 51013 | stop, old disk, empty disk, cut, pause, crash of all | 596 transactions, 594 answers | held |
| 9c7a9ebc1 | promises, 51019: the default part, the probes and the self-test | 11 | 1,153 writes, 3,207 answers | held |
| 852c9ece6 | the drill with Kafka, 551021 | crash, torn writes, cut links, lost packets, hiccups, a dying broker | 51,480 messages, 38 upserts, 128 writes, 532 answers | **failed `AVAILABLE`**, as above, and kept the rest |
| 852c9ece6 | mixed, 51031 | kill, pause, slow, cut, damaged files, paused leaders | 25,260 messages, 186 upserts, 916 small inserts, 642 panels | The rows held. The client was wrong: see below. |
| f14f1149e | changes, 51043 | cut, slow, stop, old disk | 854 transactions, 685 answers | held |
| f14f1149e | promises, 51047 | two old disks among nine | 44 answers | held |
| f14f1149e | promises, 51059, harsh, on five nodes | loss of power, full disks, dropped packets | 180 writes, 410 answers | held |
| 0c7b9ef61 | the drill with Kafka, 551021 | as before | 45,810 messages, 38 upserts, 149 writes, 592 answers | **failed `AVAILABLE`**, as above, and kept the rest |
| 018104339 | mixed, 51061 | kill, pause, cut, damaged files, paused leaders, empty node | 29,220 messages, 878 upserts, 2,546 small inserts, 1,518 panels | held |

*Promises* and *changes* are the outside checks of [earlier runs](../../docs/evidence/testing.md). *Mixed* was written for this review. Five nodes with two disks each take upserts of hot keys, races for unique keys and load ids, and a transactional Kafka feed into four tables. The feed has aborted transactions, tombstones, bad messages and a restarted broker, and a tenth of it is delivered again. Other clients repeat dashboards over 2.4 million rows. Every answer must equal a model's for some beginning of each writer, and all must fit one order that agrees with the clock. In its second run about half of the dashboards ran no task. The first record was forged in six ways, and each was caught.

After the stopped drill, a census through three nodes lacked no acknowledged write. The checker did not know four of the writes in it, which are among the last numbered and were under way when the drill was killed. The unfinished fault had to be added to the record by hand; without it, there were 35 more violations of `AVAILABLE` and `THREE_COPIES`.

## Checks that were wrong
- **The check of changes** counted from 0 to a commit's number, and so never ended. Its replacement chains only the numbers that occur, which orders them alike. None of its 21 forgeries tries that. So we swapped two numbers in a record 20 times, and gave the old checker the same with small numbers. They agreed every time, and both rejected 18. It is as strict.
- **The mixed client** got `55000` 33 times. It went on writing after a successful repeat, which does not take the load id. That is promise 30. It now resets the id, and the checker is unchanged.

## Does the drill check what is promised?
For a source, nearly. All its tables must be at one beginning of each partition, and reach the end. But it compares counts and sums, so versions that were swapped between keys would pass, and it has no aborted Kafka transaction, `KEEP FIRST` or `KEEP LAST`.
For upserts it bounds one total. An update on the wrong key would pass, and a lost one can hide behind one whose outcome is unknown. It has no `UNIQUE` column, and accepts `53200` anywhere. Nothing in it shows that a keeper answered. The mixed check covers those.

## Not checked
The drill's foreign disks and paused committer. Sixteen of the twenty parts of the outside check, among them heavy queries, lost segments and shrunken thresholds. More than nine nodes, so nothing with several cells. Slow or hung disks, a secured cluster, policies, erasure, backups and upgrades.
