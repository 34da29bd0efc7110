# A lock of two tables and an ordinary block stopped each other

Status: fixed

In short: the lock passed one of the block's writes and waited for the other, while the block's commit waited for it.

2027-01-10. Found by an independent model review of the write path.

**How it showed.** A block inserted an order and updated the stock. `LOCK TABLE orders, stock` came before its `COMMIT`. Both stood still for 18 s, with every writer of orders, and the block then got `40001`.

**Cause.** The commit waited outside the catalog's graph, and kept its mark on the stock. Its second try still named that mark, which had lapsed.

**Fix.** A commit that must wait gives up its marks first. Each try names its locks afresh. Waiting in the queue with the marks would have given `40P01`, where PostgreSQL has no deadlock.

**Test.** `WriteDoorTest.aCommitThatWaitsForALockStandsInNoOtherLocksWay`.

**Cost.** While it waits, a lock on another of its tables may pass it. If that one's holder writes there, the block gets `40001`.
