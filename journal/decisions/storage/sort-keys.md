# Sort keys

Status: current

In short: upkeep sorts each segment by itself, within stretches of time, as a merge of one part. No query relies on the order.

2027-01-10. Rows lay only in order of arrival, so a filter on a customer left a row in nearly every block, and read every column whole. [The manual](../../../docs/use/sort-keys.md) has the rules.

## Decisions
None of the rejected options was built. They lost by the reasons given.

| question | chosen | rejected |
|---|---|---|
| What is sorted together? | A 32nd of the partition, from one stripe to sixteen, within one segment | The whole segment: in a small partition that is all 90 days, and a filter on time would read everything. Only a stripe: simple, but it never skips a stripe, and leaves three small reads in each. |
| Who sorts? | The rewriter that adds indexes, a few seconds after a segment is listed | The writer, the compactor and the tiler, which would save a rewrite each. But those are three more places that must number rows, and old data needs the rewriter anyway. |
| In bounded memory? | Only keys are sorted. Each row then gets its place as a column, and is dealt on disk as tiles are undone. | Sorting whole rows, which for wide ones allows one stripe. |
| How does upkeep know? | Four bits in the statistics, one for each place in the key. A purge carries them over. | A field in the segment's record, with a new section in every page. |
| Tiles? | Kept, and each is sorted. | Fewer tiles, which would make a key range read up to eight times as much. |
| Pruning? | The bounds of stripes and blocks, as they were. A scan tests the key's first column first. | Trusting the order, for which a wrong mark would be a wrong answer. |

[Row numbers](a-rows-identity.md) made the rest free. Masks, open deletes, keys and recovery follow a sorted file as they do a tiled one, and kept states are keyed by the file.

## Figures
One process, with 16 million rows of five integers in two partitions, and 5,000 skewed customers. The key was the customer. Answers were the same. These are counts of rows in the blocks that had a match, and not times.

| `WHERE` | before | after |
|---|--:|--:|
| a large customer | 16,000,000 | 470,016 |
| a small one | 3,562,496 | 136,192 |
| a range of 500 customers | 16,000,000 | 1,489,920 |
| 1% of the time | 173,056 | 507,904 |
| the table's bytes | 131 MB | 189 MB |

So a customer's rows are in 11 to 34 times fewer blocks, and a narrow filter on time reads three times as many. Sorting took 67 s on an overloaded machine.
We had expected 2.7 bytes more for each row, for its number, and found 3.6: a serial id and a time no longer pack as steps. For rows of 300 bytes that is 1%.

## Traps
- A table without a partition key had never had numbered files. Its large merge would have taken its last column for the numbers.
- A file that cannot be sorted in memory is copied instead, and a copy empties dropped columns. So it must leave a purge's note, and not a merge's, or recovery would bring such a column back as NULLs.

## Left open
- A tiled file is written twice, once by the tiler and once for the sort.
- A scan's few blocks are read by its own task, and not ahead.
- Every stripe's split is still dealt, since the catalog has only the segment's bounds.
