# A row's identity

Status: current

In short: what lasting ids would cost, why they would not replace notes, and a large delete whose copies can be made again.

2027-01-09. A row stays known by a file and its number there, and has no lasting id. This closes [a very large delete's conflicts](../../bugs/writes/large-delete-conflicts-with-other-rows.md),
and replaces the fix of [an idle delete](../../bugs/storage/idle-delete-outlasts-its-tiled-file.md) and the drain's part of [repairing notes](../../bugs/storage/notes-of-rewrites-are-not-repaired.md).

## The problem
Every rewrite moves rows, so [notes](notes-of-rewrites.md) say where they went. The code for those grew from 756 lines to 1,974 in one round of fixes, with patches beside it: numbers of erased files kept on disk, a watcher that read them ahead,
and a list of a large delete's copies. One bug stayed open. A review proposed a lasting id in each row, and expected that to delete 1,500 lines. Keys, sort keys and shared files would all build on the answer.

## What ids would cost
The ids that we measured are the cheapest that we could think of. Each table has one count, and the catalog gives a new file its first id at the commit. So a load stores none, and costs nothing more. Only rewritten files have the column.

`verify/bench/RowIdCosts.java`, in commit 3582ada87, encodes 8.4 million rows of one partition among 800 with the real writer. It is a model of the columns, and no whole engine was built on ids.
The data is five integer columns, so the shares are those of a narrow table. For rows of 400 bytes, all are under 1%.

| bytes a row | data | numbers, as now | ids, after bulk loads | after commits of 4,000 | after commits of 400 |
|---|--:|--:|--:|--:|--:|
| in order of arrival | 9.56 | 0 | 0.01 | 0.62 | 1.54 |
| tiled | 9.58 | 1.33 | 1.33 | 2.56 | 2.56 |
| sorted by a key | 8.51 | 2.73 | 3.88 | 3.99 | 3.99 |
| notes of two merges and a deal, for 36 days | | 0.43 to 1.91 after small commits | | | |

| on a busy machine, the least and most of five runs in turn | positions and numbers | ids |
|---|--:|--:|
| encoding in a rewrite, ns a row | 61 to 97 | 82 to 126 |
| a mask of 1%, bytes for each deleted row | 1.5 | 2.8 |
| applying it, ns for each row scanned | 0.17 to 0.29 | 23 to 37 |
| applying one of 0.001% | 0.04 to 0.08 | 10 to 15 |
| naming one deleted row | nothing, or in a block on a tiled file 0.4 ms | 0.4 ms, in any rewritten file |

The scans are cold, and probe a hash table. A node could cache each mask as positions, and pay once for each change. With upserts, every deal changes nearly every mask.

## Options
| option | verdict |
|---|---|
| Ids, with masks by id | A rewrite need not carry masks over. But the mask takes nearly twice the heap on every node, a split cannot carry just its own part, and a scan must read the ids. |
| Ids, with masks by position | Scans pay nothing, and open deletes need no notes. Rows that came in small commits are 6 to 16% larger for good, and 11% once tiled. **Recovery still needs the notes.** |
| Ids, and every rewrite drops deleted rows | Then a row that is found in a file made after a catalog's version, and is older than that, was live in it. Not built. It needs more rules than notes have: for a file that was begun before that version and committed after, for ids that a second override uses again, and for partitions whose segments interleave. And any merge would erase the rows of a delete that is then given up, where now only a purge does. |
| Notes inside the successors, repaired with them | A deal's 800 children would each name every commit that gave them a row. At 400 rows a commit that is about 20 bytes a row, by arithmetic, and they would never expire. |
| Notes in the log, so that every node has all | No search and no repair. By arithmetic, 20,000 events a second then put 27 to 119 GB on each node, and one that catches up by a snapshot misses some. |
| Notes as rows of a hidden table | Repair, drains and the scrub come free. But a catalog that goes back forgets that table too, and its own merges would need notes. Not built. |
| **A file and a number, with the patches replaced** | Chosen. |

Bytes alone would not have decided it: for 36 days, notes take about as much as ids. What decided it is that an id says which row this is, and recovery asks something else:
which rows a vanished file had, and which of them a mask named. Old folders also keep their notes for 36 days, so ids would have been a second mechanism beside the first.

## What was built
| before | now |
|---|---|
| A large delete replaced its rows by "all of this segment", and kept a list of copies to patch. If the segment was rewritten too, others' deletes would have had to be followed backwards. | `SegmentDeletes` keeps the true rows, on disk if they are many. The steps are written from them. A copy only stands in for them, so it can be dropped and made again. Rows are only ever followed forwards. |
| Copies were appended. They counted as arrivals, went to the end of their partition, and had to be told from inserts. | A `Delete` step has its copies, and each takes its original's place. To a subscriber or a premise that is a delete and a purge. `SALVAGE ... ACCEPT LOSS` commits the same step. |
| A thread watched open blocks, and read numbers once their file was rewritten. The sweeper saved the numbers of erased files in case that gateway was paused. | A block reads its rows' numbers as each statement ends. The thread, the folder and the sweeper's rule are gone. |
| Only a file knew whether it was tiled, so each rewrite said so, and gateways asked. | The catalog marks files that are in order of arrival. For those nobody asks. Other files are asked for 32 at a time, and only the stripes with deleted rows are read. |
| A drain copied whole files of notes to three nodes, by messages of its own. | It runs the repair's census, without counting itself. |
| Notes of 55de217c kept dropped columns' defaults. | One reader converts old records, and a node rewrites each old file once. |

`PurgedCopies`, `RowNumbers`, `KeptNumbers` and `NoteHandover` are gone. Yet these packages are about 200 lines longer, and not 1,500 shorter: keeping the true rows takes more than the patches did.

## The other repairers stay apart
`Mover` goes by the catalog's list, `RetiredRepair` by a census of files that no table lists, `StagedFiles` by what one gateway knows, and `NoteRepair` by hashes of records. The first two already share their copying.
The census could take staged files too. But then every restart would have all nodes asked about every open write, and each commit would still have to ask where its files are. That moves a rule, and removes none.

## For what follows
- **A sort key** needs only to write the numbers, at 2.7 bytes a row in a file of eight million. `DeleteHistoriesTest` already has files in a random order. Compaction of small files puts them back in order of arrival, and a fresh segment may have no numbers.
- **Commits that share a file** are one segment, and need nothing.
- **Upserts** need no id, and so no index of two billion. A deal can mask the replaced rows as any delete does. They do need an order among fresh rows. That is the order of the list and then of numbers,
  except that `FreshUpkeep` passes over a segment that it cannot read. For a table with a key it must stop there.

## Costs that remain
- A block's statement that deletes from a tiled file, or from one of an earlier release, waits for one more call. A lone statement does not. If its gateway is paused for half of `erase_within` before the commit, and the file is erased meanwhile, it now gets `58000`.
- Rolling back to a savepoint between two large deletes of one segment makes its copy again.
- A note had a 32-bit checksum of each added column's default, from which a short one could be guessed. It [now has an id](../../bugs/storage/note-gives-away-a-short-default.md).

## Wrong guesses
- That ids take eight bytes a row, as [an earlier entry](deleting-by-masks.md#rows-that-move) says. Counted by the catalog, they take from none to four.
- That a copy which is made again could be appended as before. That changes the table's count of arrivals under a premise which was taken earlier in the block, and so refuses a sound commit.
- That a step which deletes all the rest of a segment could be recognised later, by counting. After another has deleted one of its rows, a step that left one row has the same count, and would have followed that row too. It is noted when the step is made.
