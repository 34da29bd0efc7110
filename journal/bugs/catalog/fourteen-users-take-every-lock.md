# Fourteen users can take every lock

Status: fixed

In short: Each may take half of what is left.

2027-01-10. Found by the model that made the fix which left it open.

**How it showed.** After thirteen users have halved the 8,192 advisory locks, the fourteenth takes the last. Others then get `53200`. Locks on tables have a stock of their own, with the same rule.

**Cause.** [A user's share](one-reader-takes-every-lock.md) is bounded, but none is kept for anyone.

**Fix.** Each user may have eight of a kind whatever is left, out of a second stock of 8,192. It takes over a thousand users to empty that. The command says whether it may use the reserve, so what earlier builds have logged is refused as it was.

**Test.** `LockRulesTest.everyUserGetsALock`, which was an expected failure in `OpenCatalogIssuesTest`.

**Cost.** One more component in revision 14. The catalog may hold twice as many locks.
