# An INSERT behind LOCK TABLE saved stale rows

Status: fixed

In short: it read first, and waited afterwards.

2027-01-10. Found by an independent model review of earlier leads.

**How it showed.** `INSERT INTO t SELECT max(id) + 1 FROM t` waited for a lock, and then doubled the holder's row.

**Cause.** Each way of writing assembled its own checks, and only corrections waited before they read.

**Fix.** All go through `WriteTarget.open`, which waits. A statement that a lock overtakes after its snapshot [is run again](../../decisions/writes/a-lock-waits-for-open-writes.md).

**Test.** `WriteDoorTest.anInsertWaitsForALockBeforeItReads`, `aLoneWriteRunsAgainIfALockCameAndWentMeanwhile`, and `RandomWritesTest`.

**Cost.** A block's `INSERT` now waits by itself, as in PostgreSQL, and not at the `COMMIT`.
