# A load id went to an unrelated write

2027-01-05

**How it showed.** After a failure that may pass, some other write took the id. The real repeat was then acknowledged and dropped.

**Cause.** Only a write could make the id wait, so a block whose first query timed out left it free. So did an `INSERT` that failed while a driver had it
described. And the end of a `SET LOCAL` brought back the id's text without what it was waiting for.

**Fix.** After such a block the id waits for the next block, and after such a description for that statement. `Settings` hides and restores the `LoadId` itself.
A repeat is now known in spite of new comments and spaces, and a write that runs without the waiting id gets a warning.

**Test.** `LoadIdTest`.

**Cost.** Each write of up to 256 KB is lexed once more. Nothing tells the repeat of a block that wrote nothing from another block, so the next one takes the
id; that matters only if both write the same table.

**Still open.** If that next block is another one, and writes the same table, the real repeat is acknowledged and adds nothing. Comparing the blocks' first queries would not do, since
a query that timed out is usually changed for the repeat, which would then run without its id. `LoadIdScopeTest.aBlockThatFailedBeforeItsFirstWriteKeepsItsIdFromOtherBlocks` shows it.
Until then, `RESET tideline.load_id` after a block that is not repeated at once.
