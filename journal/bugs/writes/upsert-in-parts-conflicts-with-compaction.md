# An upsert in parts conflicted with compaction

Status: fixed

In short: to learn a part's segments, it laid its block over the latest catalog.

2027-01-10. Found by an independent model review of the write path.

**How it showed.** Under `REPEATABLE READ`, an upsert of wide rows, or of over 65,536, got `40001` with no other writer, if upkeep had rewritten a file since its snapshot.

**Cause.** As in [the earlier bug](compaction-fails-a-repeatable-read-upsert.md), that moved its deletes to segments which its snapshot lacked.

**Fix.** `WriteSet.stageAll` reads them from the steps that it adds.

**Test.** `WriteDoorTest.upkeepIsNoRivalOfAnUpsertInParts`.

**Cost.** None. It no longer lists the table's segments twice for each part.
