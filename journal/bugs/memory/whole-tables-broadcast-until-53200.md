# Whole tables were broadcast to nodes that had no room for them

Status: fixed

In short: a new rule sent any table of up to 500,000 rows to every node, since nodes keep those, but small nodes do not.

2027-01-10. Found by an independent model review of kept tables, before any release had the rule.

**How it showed.** On 33 nodes of 512 MB, three joins to a table of 400,000 rows held 64 MB of a gateway's 93. Of six such queries at once, one got `53200`, in one round of four.

**Cause.** The limit was in rows, and suited nodes of 3 GB.

**Fix.** Placement asks `Capacity.mostKeptBytes`, which follows the node's memory. Beyond it the usual comparison with a shuffle decides. The search for a join order still foresees a broadcast there, which costs only time.

**Test.** `DayTrafficTest.aTableThatTheNodesHaveNoRoomToKeepIsNotSentToAll`. The review's script was not run again.
