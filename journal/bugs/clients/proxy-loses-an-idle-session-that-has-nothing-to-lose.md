# The proxy lost an idle session that had nothing to lose

Status: fixed

In short: an empty temporary schema tied it, and a finished long statement could not be carried.

2027-01-10. An independent model review killed the node of idle sessions. Those that had once had a temporary table, or whose last statement was over a megabyte, got an error.

**Fix.** A temporary schema ties a session only while it holds something, or if other nodes have emptied it. We did not give the schema up when it looks empty, since a commit in doubt could still land in it, and would be swept away.
A statement that is too long for a node to take back is not carried. An unnamed one is simply gone after a move (`26000`), and drivers parse it anew anyway. A named one ties the session until it is closed, so that it no longer dies of leaving a slow node.

**Tests.** `LostGatewayTest.aSessionWhoseTemporaryTablesAreGoneGoesOn` and `soDoesOneWhoseLastStatementWasLong`.

**Cost.** Such a session looks through the catalog's relations after a request, if the catalog has changed.

**Its test failed once in three runs,** with "another node chose other rows". The session could move, but its reads still counted as tied to the node, so they had no ticket, and a second run had to give its rows in the same order. One rule, `Settings.mayLeaveThisNode`, now decides both. The test is unchanged.
