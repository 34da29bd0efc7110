# A half-cut leader never stepped down

Status: fixed

In short: the one voter that it reached took its requests for a sign of health, and backed no election.

2027-01-10. Found by an independent model review of stalls.

**How it showed.** One voter was paused, and the leader was cut from two more. The other three reached each other, and wrote nothing for as long as the cut lasted.
By the time of this fix, a leader that found its own links cut handed over, which took 4 s in one run. That still needed its help. With this fix the same run took 1.8 s.

**Cause.** Any request of the leader restarted a voter's count of silence. Ratis looks whether a leader still has a majority only when it is idle.

**Fix.** A request counts only if the leader has got on. Once a voter has confirmed entries beyond the leader's commit, further requests with the same term and commit are silence. The time that the voter spends on them is not counted, so slow disks alone unseat nobody.
That voter has the longest log, so it stands, and the other two elect it.

**Not chosen.** Having the leader fall silent when it hears no majority. That again needs the leader to be well.

**Cost.** A leader that commits nothing for a second, while three others wait, now loses the lead even if it would have recovered.

**Tests.** `CandidacyTest` has the fault on the simulated clock, where the election takes under 1.8 s for 300 seeds, and its neighbour that must elect nobody. `LeaderLossTest.writesGoOnPastALeaderThatReachesOnlyOneVoter` has it on real voters, and keeps the leader from handing over.
