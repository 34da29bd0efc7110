# One reader took every lock

Status: fixed

In short: no user's share of the 4,096 locks was bounded.

2027-01-10. Found by an independent model review of limits.

**How it showed.** Sixteen sessions held them all, and others' contended `UPDATE`s got `53200`.

**Cause.** All kinds of lock and all users had one stock.

**Fix.** Advisory locks and those on tables have 8,192 each. A user may have no more than are left, so the first gets 4,096 as before, and the second 2,048. A write goes on without a lock that it would take by itself.

**Test.** `LockRulesTest.oneUserLeavesLocksForOthersAndForTables`.

**Cost.** A lock names its user, in revision 14. Fourteen users together can still take all.
