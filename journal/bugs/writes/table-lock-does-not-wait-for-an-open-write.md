# LOCK TABLE did not wait for an open write

Status: fixed

In short: the catalog knew nothing of writes that were not committed.

2027-01-10. Found by an independent model review of earlier leads.

**How it showed.** A block merged a row. Another locked the table, saw no such row, and saved it. Both committed.

**Cause.** The design expected such commits to conflict, but added rows conflict with nothing.

**Fix.** [A lock waits for open writes, or their commits are refused](../../decisions/writes/a-lock-waits-for-open-writes.md).

**Test.** `WriteDoorTest.aLockWaitsForAnOpenWriteOrElseThatIsRefused`, and `RandomWritesTest`.

**Cost.** One more entry in the log for each table that a block corrects. Additions in revision 14.
