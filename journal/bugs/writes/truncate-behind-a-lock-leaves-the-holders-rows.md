# A lone TRUNCATE behind a lock left the holder's rows

Status: fixed

In short: a write counted as blind unless it said that it read, and `TRUNCATE` did not say so.

2027-01-10. Found by an independent model review of the write path.

**How it showed.** A `TRUNCATE` took its snapshot. Another session locked the table, added `max(id) + 1` and committed. The `TRUNCATE` then succeeded and left that row, in about a quarter of aimed tries.

**Cause.** Without `BEGIN`, only a write that had called `noteSource` got `Premise.NoLockedWrite`.

**Fix.** Every write must already tell `tryToWrite` whether it may read, and that now decides. Only an `INSERT` whose plan has no table takes it back.

**Test.** `WriteDoorTest.withoutABeginOnlyABlindWriteCanComeAfterALockThatPassedIt`.

**Cost.** Such a `TRUNCATE` runs again.
