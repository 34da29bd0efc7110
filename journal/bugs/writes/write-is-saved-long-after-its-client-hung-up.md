# A write was saved long after its client had hung up

Status: fixed

In short: a statement that slept never looked for its client.

2027-01-10. Found by an independent model review of drivers.

**How it showed.** A client timed out behind `LOCK TABLE`, saw that its row was not there, and sent it again. Both were saved.

**Cause.** `Cancellation.checkBeforeWaiting` looked for a cancel and a timeout only.

**Fix.** It looks for the client too, in every wait. A hang-up is hidden behind a long batch that is still unread, so a transaction that has waited for a lock looks once more before it commits.

**Test.** `WriteDoorTest.aWaitEndsWithItsClient`.

**Cost.** A waiting session reads its socket four times a second.

**The test failed once,** at a load of 114: the batch was saved. We found two ways by reading, proved neither, and closed both. Its wait for the batch's request could end on a request that an earlier client had left, so the batch never waited. And its close did not wait until the node had the hang-up.

That test failed once under overload, and two races in it were closed. Its steps were later replayed 93 times, by a script, on a core that three busy loops shared. None saved a row, with or without the test's lingering close, so the cause is still not proved.

**A third way, in the product.** The look is a read of the socket with a timeout of 1 ms. The JDK's `NioSocketImpl.read` counts the taking of its own lock against that, and times out without reading if the thread stalls just there. A timeout means "still connected".
Other looks are repeated anyway, but the one before a commit was not, and only overload makes it miss. It now looks twice, which costs such a commit one more millisecond. Two stalls in a row, each within a few instructions, would still get past it.
This was found by reading, and is not proved to be that failure's cause either. `HangUpTest` has a first look that misses.
