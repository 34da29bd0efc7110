# The audit trail is a table that nobody can name, and a definition's entry rides in the catalog

Status: current

2027-01-10.

## The problem
One killed node erased a fifth of `system.queries`, and a rolling restart the rest. It never had definitions, addresses or tables.

| question | chosen | not built, and why |
|---|---|---|
| Where entries are | A stored table in the schema that no statement can name. Copies, repair, compaction, backups and pruning need nothing new. | A file on each node, which is lost with it. |
| A definition's entry | A note in the catalog, in the same command. The leader moves notes to the table, and forgets them in that same commit. A read takes both from one snapshot. | A row in the definition's transaction. Then no password could be changed, nor a node drained, unless three disks took a file. |
| Constants | Never stored. | Keeping them for a part of `erase_within`. The bound is already shared out in full between purges and snapshots, and a failed deletion would break it. |
| Retention | Each row says when it goes. | The table's period. An admin could set it to a second, and so edit the trail. |
| A node that cannot save | It drops new entries once its buffer is full, and later records how many. | Refusing statements, which would stop reads whenever writes cannot be made. |
| On by default | No. How long such records may be kept is a firm's decision, and a restore needs a cluster that has never had a table. | |

Statements are recorded by a wrapper around the transaction, and not where queries run, so a new fast path cannot be missed. A statement's thread only appends to a list. Its text is stripped later, once for each distinct text in a batch.

## What it costs
A statement's own thread showed no cost: 66 to 72 ms a second with the trail, and 68 without. The cost is in saving. Each node's batch began an upload and committed alone, so it was two entries in the log, and a file to compact.
By arithmetic that is up to 80 entries a second on 200 nodes, more than all the day's events make.

Batches now go by way of [the table's stream](../writes/one-stream-for-each-table.md), and all nodes save at the same times of day, so that they meet there. A node that is stopping still commits alone.

| five nodes on four busy cores; 20 lookups a second, in turns of 20 s | off | each node alone | by the stream |
|---|--:|--:|--:|
| entries in the log, a second | 0.1, 0.1 | 2.6, 2.5, 2.4 | 1.7, 1.8, 1.6, 1.7, 1.6 |
| Raft's threads on all nodes, ms a second | 26, 31 | 56, 69, 49 | 93, 67, 61, 55, 55 |

All in all the trail takes about 1% of a core on each of those nodes, before and after; the last column began just after a restart. Five nodes' batches make three groups, and more nodes should make few more. That was not run.

Not built: a longer period, which would cost less, but a crash would lose more.
