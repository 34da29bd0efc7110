# Without a majority, lock requests failed twice as late

Status: fixed

In short: a request that was never saved was released all the same, through a second gate.

2027-01-10. Found by an independent model review of [the fix for a burst](waiters-for-one-lock-stop-the-cluster.md).

**How it showed.** With three of five nodes paused, most of 40 calls of `pg_try_advisory_lock` got 58000 after 40 s. In b35764360 it was 20 s.

**Cause.** A waiter at a gate sits out another's timeout, and then its own. It did so for the request, and again for the release.

**Fix.** A request that never reached the log is not released. One whose outcome is unknown still is, and can still take that long. In one run four calls then failed after 10 s, and the rest after 20 or 21 s, since they still wait out one timeout at the gate.

**Cost.** None.

**Test.** `CommandGateTest.aRequestThatWasNotSavedIsNotReleased`.

## The wait at the gate
Those at the gate still sat out another's timeout and then their own. And the gate opened for all of them at once, just when the catalog could least bear it.

Now the gate never opens. If a command gets no answer, and no other of its gate has had one meanwhile, whoever has waited for half of its time fails with it. Later ones get their own try, so none waits for more than about one and a half timeouts.
A request in doubt is released in the background, and its client waits a second for that. In one run all 40 calls failed after 10 s.

`CommandGateTest` has each of these. They replace its test that the gate opens.
