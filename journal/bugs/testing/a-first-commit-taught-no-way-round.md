# A first commit taught no way round

Status: fixed

In short: a commit that ended before its receipt taught a cut node no detour; now it notes the last relay that it called.

2027-01-10. `CutFromLeaderTest.everyCommitButTheFirstGoesStraightToARelay` waited in vain once, on an overloaded machine.

**Cause, by reading.** A proposal ends as soon as its entry shows in the node's copy, which may be before its receipt is taken. No detour is noted then, and the next commit tries the leader first. A change of leader would fail the test too, and was not ruled out.

**Fix.** Such a proposal notes the last relay that it called. If that guess is wrong, the next receipt mends it, or the leader wins its next race a second later. At first the test was made to commit up to five more times instead, and that is undone.

**Test.** `CutFromLeaderTest.aCommitThatEndsBeforeItsReceiptTeachesTheWayToo` holds up the thread that takes receipts.
