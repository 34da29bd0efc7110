# A part of a result that loses both its copies

Status: current

In short: instalments by hash, which mean the same in any order.

*2027-01-05. The rule is in [Memory](../../../engine/docs/memory.md#operators-that-spill).*

## The problem
A piece of a result that is too large to send is fetched to the gateway's disk, and read back at the client's pace. If that disk damages it halfway, the gateway fetches it again and skips so many rows.
If its worker is dead too, the piece must be made again, and its rows then come in another order. The query could only start over, and after many unsorted rows it cannot, so it failed with `58000`.
A new query in the simulation met that at seed 269.

## The options
| | cost | |
|---|---|---|
| keep the piece in memory while there is room | a stalled client holds that memory | only makes it rarer |
| remember a hash of each row that has left | 8 bytes a row | a collision would drop the wrong row |
| sort the piece by all its columns | about doubles the gateway's work for each row | |
| **give it in instalments, by the hash of the whole row** | one hash and one deal for each row, if the piece went to disk | |

None was timed. An instalment is about 8 MB, and is read whole before any of it leaves, so damage is always found between two. What has left is then "the first three of sixteen", which means the same for any order of the rows.

Rows keep their order within an instalment, but a piece that went to disk now arrives as several interleaved passes. Sorted results and outlines need their order, and partial states are not the same rows when made again,
so those go as before. So does an instalment of over 32 MB, which takes a great many identical rows.

Two tests in `ShuffleSizeTest` pinned the old ways. One expected `58000` when both copies are lost, and now expects every row. The other expected a spilled result in just the order in which it was made,
and now expects that of each instalment.

With the instalments that had left forgotten, 3 of 800 seeds gave wrong rows, so the simulation reaches this.
