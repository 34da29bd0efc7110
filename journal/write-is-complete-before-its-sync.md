# A write is called complete before it is saved (open)

2027-01-05

**How it shows.** A client sends an `INSERT` in the extended protocol, flushes, and waits before its Sync. It gets `CommandComplete`, hangs up, and the row is not there.
So it is for a write that another statement follows in the same query string, or before the same Sync: a later error undoes it. The promise was that outside a block
`CommandComplete` means saved. Only a `ReadyForQuery` with no error before it means that in these cases. JDBC and psql wait for it.

**Cause.** Statements before one Sync are one transaction, as in PostgreSQL, and it commits at the Sync.

**Why it is open.** Two promises meet here. Committing at the flush would break "statements sent together are all or nothing", since more may follow. Holding the reply back
would hang a client that waits for it before it sends its Sync. For a query string the replies could be held back, but that was not tried.
The exception that [the contract](../docs/contract.md) now states is a weaker promise, and no fix.

**Test.** `OpenProtocolIssuesTest.commandCompleteMeansSavedThoughNoSyncFollows`, which is expected to fail.
