# A write passes a lock on a table that it only reads

Status: open

In short: Only its target's locks are asked.

2027-01-10. Found by the model that made the fix which left it open.

**How it showed.** While a block holds `LOCK source`, `INSERT INTO target SELECT ... FROM source` goes ahead with the committed rows. In PostgreSQL it waits, and sees what the holder wrote.

**Cause.** Reads take no locks, and [a write](../../decisions/writes/a-lock-waits-for-open-writes.md) waits before it is bound, when it knows only its target.

**Not tried.** It would have to wait for each table of its plan, and be bound again.

**Test.** `OpenCatalogIssuesTest.aWriteWaitsForALockOnATableThatItReads`, which is expected to fail.
