# A session that had lost its advisory lock dropped a table

Status: fixed

In short: a lone definition went to the catalog without its session's locks.

2027-01-10. Found by an independent model review of keys.

**How it showed.** A node was paused during a `DROP TABLE`. Another session took the lapsed lock and rebuilt the table. The node woke, and the drop was saved.

**Cause.** The short command had its own route. Its only test of locks was against the node's copy of the catalog, as the statement began.

**Fix.** `Caller` now sends both kinds of commit, and each carries the locks. The short one is wrapped in `Command.UnderLocks`.

**Test.** `LocksTest.aSessionThatHasLostItsAdvisoryLockDropsNothing` and `LockRulesTest`.

**Cost.** A command in revision 14.
