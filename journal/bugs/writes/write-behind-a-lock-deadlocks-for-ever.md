# A deadlock of a write and an advisory lock never ended

Status: fixed

In short: lone writes and commits waited outside the catalog's graph, and relied on a lease that never lapsed.

2027-01-10. Found by an independent model review of the write path.

**How it showed.** One session had an advisory lock and wrote to a table. Another had locked the table and asked for the advisory lock. Nobody got `40P01`, and all writers of the table stood still.

**Cause.** An advisory lock does not lapse for idleness, and a session that waits in a queue renews its table's lock.

**Fix.** Whoever holds any lock waits in the table's queue. One that holds none can be in no circle.

**Test.** `WriteDoorTest.aDeadlockIsFoundWhereverAWriteWaits`.

**Cost.** One more entry in the log for such a wait. A block that the lock had passed can get `40P01` at its commit, where PostgreSQL's lock would have waited for it.
