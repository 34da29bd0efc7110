# Two blocks deleted one row, and a later equal row was lost

Status: fixed

2027-01-09. Found by an independent model review of storage, at 55de217c. Fixed.

## How it showed
Two blocks deleted or updated the same row. A third client inserted an equal row, and a purge or an index build rewrote the first one's segment. Both blocks committed, and the new row was gone. It took no fault.

## Cause
A gateway found the rows of an uncommitted delete again by a hash of their values, in every segment that was new since its last statement. One block took the moved row and the other the new one, so the catalog saw no conflict.
A theorem in `Masks.v` said that equal rows can stand for one another. That holds for one delete, and says nothing of two that choose apart. It is gone.

## Fix
The gateway follows rows by number, through the notes that every rewrite already leaves on three nodes. The search by value is deleted. See [When rows move](../../../cluster/docs/deletes.md#when-rows-move).

Two other cures were weighed, and not built. Leaving out the segments of inserts fails once a merge has put both rows in one file. Having each gateway remember the committed swaps would tell it whom to ask,
but a gateway that falls behind the catalog forgets them.

The same change ends three needless errors:
- `40001` when another had deleted an equal but different row;
- `40001` when the gateway had fallen far behind the catalog, or had seen tens of millions of rows deleted. Its memory of deletes is now only a shortcut;
- `58000` once the old files were erased, unless they were tiled.

## Tests
In `DeletesTest`: `twoDeletesOfOneRowConflictThoughAnEqualRowIsLeft`, `deletesOfTwoEqualRowsDoNotConflict` and `anOpenDeleteOutlivesManyRewritesItsOldFilesRestartsAndTwoSilentNodes`. All fail at 55de217c.

Random faults had missed the bug, so [`InterleavedBlocksTest`](../../../verify/acceptance/README.md#interleaved-blocks) is new. At 55de217c, 26 of its 140 seeds failed in one run: 6 by this bug, and 20 because a commit did not check what its statements had assumed.
Its first two versions missed this bug. Freely drawn blocks soon conflict over some other row, so each seed now opens with a race for one row, in which one block stays idle.

## Cost
- Messages changed, and nothing that is stored. A delete whose rows have not moved does no more work.
- If the old segment's holders lack a note, or the rows are indeed gone, the gateway asks every node. A silent node delays that by 300 ms or twice that, and three delay it until one is marked down.
- A node reads all its notes at the first such question after it starts, and then keeps about 50 bytes for each 32 KB of them.
- Notes are not repaired. If all three nodes that have one are lost while a block is open, the block gets `40001`.
