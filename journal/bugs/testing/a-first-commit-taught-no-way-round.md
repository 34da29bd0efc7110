# A first commit taught no way round

Status: fixed

In short: a test took it that one commit always teaches a cut node its detour.

2027-01-10. `CutFromLeaderTest.everyCommitButTheFirstGoesStraightToARelay` waited in vain once, on an overloaded machine.

**Cause, by reading.** A proposal ends as soon as its entry shows in the node's copy, which may be before its receipt is taken. No detour is noted then, and the next commit tries the leader first. A change of leader would fail the test too, and was not ruled out.

**Fix.** The test commits up to five more times until a detour is known.
