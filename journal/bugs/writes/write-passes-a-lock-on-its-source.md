# A write passes a lock on a table that it only reads

Status: fixed

In short: Only its target's locks were asked.

2027-01-10. Found by the model that made the fix which left it open.

**How it showed.** While a block holds `LOCK source`, `INSERT INTO target SELECT ... FROM source` goes ahead with the committed rows. In PostgreSQL it waits, and sees what the holder wrote.

**Cause.** Reads take no locks, and [a write](../../decisions/writes/a-lock-waits-for-open-writes.md) waits before it is bound, when it knows only its target.

**Fix.** Every table that a statement reads passes one place as it is bound, through views, functions and policies too. For a write, that place ends the binding if another session has the table in `ACCESS EXCLUSIVE` mode.
The write forgets what it has looked up, waits in the table's queue, and is bound again in a new snapshot. So it also sees a table that the holder has altered or replaced. Under `REPEATABLE READ` it does not wait, since its rows would be the same.

| option | verdict |
|---|---|
| Ask for the tables of the finished plan | A write that names a column which the holder is adding would fail before it waited. And each kind of write would have to remember to ask. |
| Wait for any lock that stops writes | The catalog kept the three strongest modes as one. PostgreSQL lets a reader pass two of them, so this would add waits and deadlocks. The catalog has a mode for the strongest now, and one for the waiter. |
| Wait outside the queue | Locks that follow each other would keep the write out for ever. [The wait for a target had that fault](locks-in-a-row-keep-a-write-out.md). |
| Lock each source, always | A `LOCK TABLE` would then also wait for a write that has already read the table. That is an entry in the log for each source of each write, and a block's queries take no lock either. Such a write counts as coming before the lock. |

**Tests.** `OpenCatalogIssuesTest.aWriteWaitsForALockOnATableThatItReads`, which was an expected failure. In `WriteDoorTest`: `everyWriteWaitsForALockOnWhatItReads`, `aWriteReadsTheTableThatALocksHolderHasPutInPlace` and `onlyTheStrongestLockHoldsUpOnlyAWritesReads`.

**Cost.** Two more constants in revision 14. A write looks through the catalog's locks once for each table that it reads, and one that waits adds an entry to the log.
