# A very large delete conflicts with changes to other rows

2027-01-09. Found by an independent model review of the manual against the promises, at 55de217c. Half is fixed, and half is open. Neither loses a row.

## Cause
A transaction whose masks would pass a 32nd of the smallest heap has its segments copied without the rows. It commits the copies, and a delete of the old segments whole. To the catalog, it has deleted every row of those.

## Fixed: the large delete commits first
An open block that had deleted other rows of those segments got `40001`. It now [follows its rows](two-blocks-delete-one-row-and-a-later-equal-row-is-lost.md) into the copies, at no further cost.
The test is `DeletesTest.deletesOfTwoEqualRowsDoNotConflict`, with `EARLY_PURGE`.

## Open: the other commits first
The large delete gets `40001`, since its copies still have the other's rows. `LargeDeleteTest` shows it, and is expected to fail. Two cures were weighed, and neither was built:

- Mask the other's rows in the copies. That is easy while the old segment is listed. Once upkeep has rewritten it, the rows must be followed backwards, which no code does.
- Keep true masks until `COMMIT`, and copy then, catching up as `Rewrites` does. That covers every order, and is the better cure. But the gateway would hold all of a block's masks, so they must first be charged to a budget, and spill.
