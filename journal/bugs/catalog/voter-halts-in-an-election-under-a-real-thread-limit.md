# A voter halted in an election, under a real limit on threads

Status: fixed

In short: Ratis starts threads on ours too, and only its own were guarded.

2027-01-10. An independent model review ran the nodes as an ordinary user, limited one with `prlimit`, and paused the leader. The voter halted four times in four, just after [its twin](voter-halts-when-refused-a-thread.md) had been called fixed. That one's tests had made the voter deaf, so no request for a vote ever reached it.

**Fix.** The threads that bring Ratis requests, and the one that starts elections, end the run as its own threads do. The voter falls silent until there are threads, and its node serves on.

**Test.** `RefusedThreadTest.soDoesOneThatIsRefusedAThreadWhileItAnswersAnother`. The thread that starts elections has none.
Its first form waited for the votes' thread to inherit a limit, and once under load that never came. Most likely the test itself had started that thread. Now the request throws the error.
