# A real-time thread freezes a slow node

Status: fixed

In short: the JVM spins for threads that a real-time one keeps off the core, so no thread of a node runs in real time.

2027-01-10. An independent model review of slow nodes found it an hour after [the fix that caused it](slow-node-never-catches-up-with-commits.md), which was never released. A slow node froze for 110 s, until the slowdown ended, with 96% of its samples in its network thread. A script showed it again on one of 14 slowed nodes.

**Cause.** That thread ran under `SCHED_RR`. It linked a method handle, and so came to `GlobalCounter::write_synchronize`, where the JVM waits for other threads to leave a table by yielding and by very short sleeps. The ordinary thread that it waited for had the same core, and did not get it. Any Java code can come to such a wait.

**Wrong guess:** that only our own queues spin, and that Linux's throttle ends it within a second.

**Fix.** Real-time scheduling is gone, with the service's `LimitRTPRIO`. Nice values only change shares, so the thread that is waited for always runs.

**Cost.** Beside others' commits, a slow node's own lookups are back from 1.2 s at worst to between 10 and 20.

**Test.** `ShortTurnsTest` checks the nice values of a favoured thread. Nothing reproduces the spin, which takes a race inside the JVM.
