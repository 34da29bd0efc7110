# A voter halted when it was refused a thread for an election

Status: fixed

2027-01-09, and the rest on 2027-01-10.

**Who found it.** An independent model review of the known bugs, from the manual.

**How it showed.** Ratis starts threads at each change of role. If the system refused one, the thread that had asked died, and that halts a node.

**Cause.** Ratis could not be started afresh instead, since it needs threads to close.

**Fix.** Its threads have a group of their own (`RaftThreads`). After such a death the voter falls silent, and its node goes on serving. Once 32 threads can be had, it closes Ratis and starts it again behind the fence.

**Test.** `RefusedThreadTest.aVoterThatIsRefusedTheThreadForAnElectionVotesAgainOnceThereAreThreads`. It throws the JVM's error where a thread is made.

**Cost.** Meanwhile the voter counts as down for writes.

**A twin.** A voter also halted if Ratis had to close for another reason during a shortage. It now starts and closes Ratis only once it has seen that 32 threads can be had. The test is `soDoesOneWhoseRatisFailsWhileThereAreNone`.

**A shortage that begins just while Ratis starts or closes** still halted the node, since Ratis would have kept its files locked. A start that is refused is now closed, and tried again.
Ratis closes its division on a new thread, and only once. If that thread is refused, the supervisor closes the division itself.
Tests: `soDoesOneThatIsRefusedTheThreadToCloseRatis`, which replaces an expected failure, and `soDoesOneThatIsRefusedThreadsWhileRatisStarts`, which refuses each place that asks, once.

**By design.** A node still halts if even that closing fails, or if a refusal kills a thread that is not Ratis's.
