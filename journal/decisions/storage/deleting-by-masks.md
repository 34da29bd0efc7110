# Deleting rows by masks

Status: current

In short: positions in the catalog, and moved rows that are found again by their content.

What it says of rows that move, and of large deletes, has been replaced by [A row's identity](a-rows-identity.md).

2027-01-08

## The problem
Segments never change, and upkeep rewrites them all the time: it merges, deals and tiles. A delete must survive every such rewrite, in either order, and conflict only with a change to the same row.
[The design](../../../cluster/docs/deletes.md) says how it works. This entry has what else was considered.

## Where a mask lives
| option | verdict |
|---|---|
| Rewrite the file at once | Three copies of a segment to remove one row. Kept only for deletes too large to mask. |
| A file beside the segment, as Iceberg's and Delta's deletion vectors are | A second kind of file to ship, vouch for, repair, borrow, sweep and salvage. A one-row delete would sync three disks before its commit. |
| Conditions, applied as rows are read | Every scan pays for every delete, and a join or a subquery is no condition on a row. |
| **Positions in the catalog** | Chosen. They are on five disks with the commit, and a split carries its own part. The price is heap on every node, which the purge bounds. |

`RowSet` is not RoaringBitmap. Its bytes count against the catalog's budget, so equal sets must have equal bytes in every build. At 1% it also takes 1.5 bytes a row, where Roaring takes two.

## Rows that move
| option | verdict |
|---|---|
| Deletes lock out upkeep, or the reverse | An open block would stall compaction, or compaction would cause conflicts. |
| A lasting id in every row | Eight bytes a row in all tables, which do not compress after tiling. Old files have none. |
| Each rewrite records where rows went | Simple for a concatenation. Dealing and tiling permute rows, so the record is as large as a column, and every kind of rewrite must keep one. |
| Run the statement again | Wrong in a block, whose client has seen the first result. |
| **Find the rows again by their content** | Chosen. Equal rows can stand for one another, and no rewrite needs to know of masks. It costs nothing unless the two race. |

Content alone misses one conflict: `SET n = n` deletes a row and appends its twin, which a rival would then find and take. So each node remembers the latest deletes that it applied, and a gateway compares its rows with those.

Merges copy deleted rows too. If they dropped them, a lost part could not be made again from its successor and proved by its checksum.

## UPDATE as one query
Two queries, one for the positions and one for the new rows, could disagree: through `random()`, or by choosing different partners in `FROM`. One query gives both in each row. The ledger takes a split's new segments and its positions from the same attempt, so retries need nothing more.

## Deletes too large to mask
A scattered tenth of a billion rows makes 100 MB of masks, and a commit may take a sixteenth of the smallest heap. Past a 32nd, the holders copy the segments without the rows, under the transaction's upload.
The commit then strikes off the old segments and appends the copies, which needed no new command. Such a delete conflicts with any other in those segments, so smaller ones do not go this way.

## Measurements
Five nodes shared three cores, so only the ratios carry over.

**The freight mix, with a scattered 1% of both event tables deleted, is 4% slower** in the geometric mean of its 17 queries, and takes 5% more processor time. The worst is 12% slower, from 8 ms: a scan that skips most blocks still unpacks each stripe's mask.
The tables had 20 million rows each, and reuse was off. Two `REPEATABLE READ` blocks, begun before and after the deletes, ran each query in turn, 73 times. So both sides had the same files, caches and compiled code.
`./tideline bench --delete-percent 1` runs the mix on such data. It has not been run on a quiet machine.

| on 200 million rows of two columns, with nodes of 512 MB | time |
|---|---|
| one row: `SELECT`, `INSERT`, `DELETE`, `UPDATE` | 19, 19, 37 and 54 ms |
| `DELETE` of a scattered 1% | 3.4 to 4.2 s |
| `UPDATE` of 1% | 4.6 s |
| `DELETE` of a scattered tenth, whose masks would not fit in a commit | 15 s |
| `DELETE` of 1% while a purge moves the rows | 27 s, twice. With the filter below, 6.5 s, once. |

A search for many moved rows hashed every row of every candidate, and was slower than the purge that it chased. It now sends a Bloom filter of one column, and the holder hashes only the rows that pass.

## A wrong guess
The first test of masks under tiling passed without any tiling. Its table had one partition, and such a table is sharded instead. It now asserts that there are tiles.
