# Upserts after a large delete deleted rows that nobody named

Status: fixed

In short: positions in a file were read as positions in the block's own copy of it.

2027-01-10. Found by an independent model review of keys.

**How it showed.** A block deleted 10 million rows, and upserted into two tables. Its `COMMIT` lost 28 other rows, and saved 35 keys twice.

**Cause.** The first table's replaced rows took the block's masks over their limit, so segments of the second were copied without their deleted rows. Its waiting upsert reused a lookup, since the committed table had not changed.

**Fix.** A lookup is reused only if the transaction still lists every segment in which it found a row. `PendingDeletes` also refuses rows that are named in a file which a copy has replaced.

**Test.** `WaitingInsertsTest.aRowThatItsOwnTransactionHasCopiedIsDeletedInTheCopy`.

**Cost.** None.
