# A crowd on one lock made every lock's timeout late

Status: fixed

In short: a waiter's first sleep was as long as that of the node's whole crowd.

2027-01-10. Found by an independent model review of [the fix for a burst](waiters-for-one-lock-stop-the-cluster.md).

**How it showed.** Beside 300 sleepers, a `lock_timeout` of 100 ms on another lock took a second.

**Cause.** The time between looks went by the size of the crowd alone.

**Fix.** No sleep is longer than half of what the session has waited so far, or than 50 ms if that is more. So a timeout or cancel is late by that at most. The wait at `CommandGate` is as it was.

**Cost.** About seven more looks in each waiter's first two seconds.

**Test.** `CommandGateTest.aCrowdLooksSeldomButStretchesNoShortTimeout` has the schedule, and no clock.
