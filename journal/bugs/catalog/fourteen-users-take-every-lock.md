# Fourteen users can take every lock

Status: open

In short: Each may take half of what is left.

2027-01-10. Found by the model that made the fix which left it open.

**How it showed.** After thirteen users have halved the 8,192 advisory locks, the fourteenth takes the last. Others then get `53200`. Locks on tables have a stock of their own, with the same rule.

**Cause.** [A user's share](one-reader-takes-every-lock.md) is bounded, but none is kept for anyone.

**Not tried.** A few locks for each user, outside the stock, would let the catalog's locks grow with its users.

**Test.** `OpenCatalogIssuesTest.everyUserGetsALock`, which is expected to fail.
