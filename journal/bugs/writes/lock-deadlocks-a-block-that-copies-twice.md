# A lock deadlocked a block that copied twice

Status: fixed

In short: a block waited for a lock on a table that it had read before that lock was granted.

2027-01-10. Found by an independent model review of [a write's wait for its sources](write-passes-a-lock-on-its-source.md), which caused it.

**How it showed.** A block copied from one table to another. A second session locked both, and waited for the target. The block's next copy got `40P01`. In PostgreSQL both commit.

**Cause.** A read leaves no lock, so the second session got the source, where in PostgreSQL it would have waited.

**Fix.** A session remembers which tables its transaction has read while they were free, by queries too, or has written to. Its writes pass a later lock on those, and so count as coming before it. `ROLLBACK TO` forgets them, as it releases PostgreSQL's locks.
To pass a lock only when waiting would close a circle is not enough, since the other session's request may be the one that closes it.

**Test.** `WriteDoorTest.aBlockPassesALockOnATableThatItHadUsedBefore`.

**Cost.** A block's query looks through the catalog's locks once for each table that is new to it.
