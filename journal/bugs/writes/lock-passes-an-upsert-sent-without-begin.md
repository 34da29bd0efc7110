# A lock passed an upsert that was sent without BEGIN

Status: fixed

In short: a listed upsert is blind only while all of it can still be resolved at the commit.

2027-01-10. Found by an independent model review of the write path.

**How it showed.** One query string had a `DO NOTHING` of an old key and a new one, and then a slow query. Another session locked the table and emptied it. Both succeeded, and only the new key was left.

**Cause.** The query had the upsert written for good, but the commit still counted as coming after the lock. The same held for an upsert in parts, and for a `DO NOTHING` that had counted 0.

**Fix.** `KeyedWrites` counts each of those as a read.

**Test.** `WriteDoorTest.withoutABeginOnlyABlindWriteCanComeAfterALockThatPassedIt`.

**Cost.** Such a string gets `40001`. We did not count every upsert that is checked early, since a driver's batch of them would then fail needlessly.
