# Faults while tiling and upgrading

Status: current

In short: nothing lost or wrong, but a rolling upgrade hung a query, so `WIRE` is 4.

2027-01-05. An independent review by a model that wrote none of the code. Clients of its own recorded what they sent and got while real nodes failed, on one very busy machine.
**Nothing was lost or doubled, and no answer was wrong.** A rolling upgrade from eec923f broke two promises about mixed builds.

## What is promised
| where | promise | found |
|---|---|---|
| README 1 | A final result is that of one committed snapshot, with every partition counted once. | kept |
| README 2 | Early rows are true, and in the final result. | kept |
| README 3 | An acknowledged write has three copies, and survives any two crashes. | kept |
| README 4 | An unreachable partition is an explicit error, and so is overflow. | kept |
| [contract](../../docs/evidence/promises.md) | A query holds every write acknowledged or seen before it began. Snapshots have one order. A refused write is not saved. | kept |
| [transactions](../../docs/use/transactions.md) | A block is saved whole or not at all, and sees its own writes. `REPEATABLE READ` keeps its snapshot. A load id commits once. | kept |
| [restarts](../../docs/operate/restarts.md) | Any two old or empty disks are safe, and nodes that cannot be sure wait. | kept |
| [storage](../../cluster/docs/storage.md) | Workers store each row once, however tasks are retried. Stand-ins take a slow node's files, which move home later. | kept |
| storage | Lost and damaged copies are made again, and unneeded files deleted, with no operator. | kept |
| [tiles](../../cluster/docs/tiles.md) | A crash leaves the parts or the merged segment. Nothing is tiled while a node cannot read tiles. | kept |
| [key ranges](../../engine/docs/key-ranges.md) | A range has all the rows of its keys, and is counted once. | kept |
| [operations](../../docs/operate/operations.md#upgrade) | Old folders open in place. | kept |
| operations | While builds are mixed, a query with a new step or field fails with `0A000`. | **broken**, and mended |
| operations | While builds are mixed, whatever both can do keeps working. | **broken**; this upgrade now takes a full stop |

## How it was checked
Every row is a function of its write and its number, and every row of an answer names a write. So each write's part of an answer is known, and an answer shows which writes its snapshot held.
Readers ran sums, groupings, joins and windows by the partition key, lookups and filters. Writers used `INSERT ... SELECT`, `CREATE TABLE AS`, blocks with savepoints, and repeated load ids.
Up to a fifth of tasks failed. The stories of tiling, slow nodes and upgrades ended by comparing the files on disk with `system.replicas`. Nodes had `-Dtideline.stretches=1`, so that five million rows in a partition are tiled.

| story | commit | seed | faults | writes acknowledged | final answers |
|---|---|---|---|---|---|
| `./tideline drill --heavy --seconds 0 --teams 3` | 91acfa45 | 2245910973 | one of every kind | 1,047 | 3,084 |
| faults aimed at a node that is tiling | 91acfa45 | 4838 | 16 | 456 | 557 |
| the same, with 8 of them as the new file is copied | 2bfd55f8 | 876420041 | 16 | 400 | 485 |
| one node 20x slow and others killed, paused or wiped, while workers write | 91acfa45 | 1242311659 | 9 | 391 | 651 |
| folders of 43ed0e0, opened and tiled | 91acfa45 | 3046916745 | kills at the upgrade, and while tiling | 79 | 145 |
| folders of eec923f, likewise | 2bfd55f8 | 287777347 | the same | 66 | 145 |
| a rolling upgrade from eec923f, with one node going back; then tiling | 91acfa45 | 1879923244 | 10 restarts | 696 | 716 |
| the same, from eec923f with the fix below | 2bfd55f8 | 279518184 | the same | 474 | 671 |
| a late holder with two bad disks; 640 MB nodes with two wiped; earlier wrong answers and hostile clients | 2bfd55f8 | 276608048 | 2 | 10 | 55 |

The tiling node was killed, stopped, paused for 6 or 40 s, wiped, or given an old disk. Bytes were flipped in its parts and its unfinished file. Its peers were killed, or the source of its repair, or every node.
Forty partitions were tiled in those two runs.

For the streaming rules, random queries began while all three replicas of some partitions were paused, and were compared with PostgreSQL. They had thresholds and range keys under stacked functions, some of which keep no order,
correlated aggregates, and groupings and windows over joins and unions. Tables had NULLs, NaN, infinities, minus zero, and times around the years 1000, 1970 and 2000. A quarter had a deadline of one second, and their rows before the error had to be true.

| commit | seed | queries | final | 58000, naming a partition | rows while paused | wrong |
|---|---|---|---|---|---|---|
| 91acfa45 | 421331784 | 696 | 571 | 125 | 269,544 | 0 |
| 0c6854b1, with frontiers | 3184624922 | 1,296 | 1,023 | 273 | 793,440 | 0 |

## What was found
1. **A query hung for as long as builds were mixed.** A key range is a new field of a split, and splits travel in the assignment itself, not in the job's definition. An old worker dropped what it could not read,
   answered the next poll with "idle", and was given the splits again. It was never silent, so no deadline applied. One query took 61 s and 3,472 retries, and ended as another node was upgraded.
   Now a node that cannot read a job's message fails that job with `0A000` (2bfd55f8, `MixedBuildsTest`). With that patched into eec923f, 44 such queries were refused, and no read took over 4 s.
2. **Ordinary statements failed.** 49 writes that either build can do alone got `0A000`, since the planner set a new field of `Tile`. Key ranges, and a union in place, are likewise new steps for old queries.

| option for the second | for | against |
|---|---|---|
| Plan the old way until every node is upgraded | No full stop. | Keeps a second plan for each new step, which nothing else would run. Frontiers were about to remove old ones. |
| Raise `WIRE` (chosen) | True at once. It also keeps an old build away from tiled folders, on which it used to start. | One full stop. |

## Repeated after frontiers
At daf6e8e5, with new seeds, another independent review read the results. No write was lost or doubled, and no answer was wrong.

| story | seed | faults | writes acknowledged | final answers |
|---|---|---|---|---|
| `./tideline drill --heavy --seconds 0 --teams 3` | 26985255 | 17 | 972 | 2,780 |
| tiling | 46687108 | 12 | 248 | 419 |
| a slow node while workers write | 2464811848 | 10 | 261 | 589 |
| folders of 43ed0e0 and eec923f; bad disks | | scripted | 96 | 298 |
| frozen partitions, against PostgreSQL | 2151626648 | | | 932 |

All but the old folders passed once more at 6ca2e9f7, where their two-core nodes have the parallel collector (the drill's seed was 3028211515).

Two stories failed first, by mistakes of their own. Each was corrected, checked by another model, and run again with the same seed.
The tiling story looked for a large segment before any had been merged. And two answers differed from PostgreSQL's where `min` or `max` had to choose between equal intervals, such as
`1 year 336 days` and `10 mons 396 days`. PostgreSQL goes by the order of the rows, so it was taught our rule.

`EarlyRowsTest` expected no early row from `max_by_depot`, and frontiers gave three: one delay that no paused partition could beat, and two depots beyond all their ranges.
It now expects exactly the rows that DuckDB finds to be so. An independent review checked that change.

## Not checked
- Still no automatic test runs two builds together, so nothing notices when the planner next uses a new step for an old query. CONTRIBUTING.md now has the rule.
- These kills are of processes. No unsynced write was dropped, no link cut, and no disk filled.
- Tiling a table without a key, or tiled segments again. Repairs were of megabytes, too short to show much of their pacing.
- The review's own checker allows 58000 or a lost connection at any time, so only the drill's run speaks for availability. Nothing counts recalls, so work stealing had its chances, but was not seen to happen.
- Spark's writer, wrong passwords and a product aggregate were not tried again.

**A wrong guess.** The first run tiled nothing. Two partitions on seven nodes are each dealt over six of them, and such a partition is left as it is. Four partitions are enough.
