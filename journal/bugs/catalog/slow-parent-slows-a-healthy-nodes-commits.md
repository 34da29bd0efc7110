# A slow parent slowed a healthy node's commits

Status: fixed

In short: questions went round a slow parent, but entries still came down through it.

2027-01-10. Found by an independent model review of stalls, on 46 nodes: a healthy node's median commit took 4.7 s, against 0.09 on others.

**Cause.** By the time of this fix, reads and proposals passed over a parent that was known to be slow. But a proposer still waited for its entry to be pushed by that parent, for five seconds before it fetched it. A parent that had not yet said so held a read or a proposal for two seconds. `Pins` passed over only the dead.

**Fix.** `Tree.uplink` chooses for all four, and for near nodes too. A node follows the uplink that it asks, and a slow one pushes nothing. A read that is 250 ms late, or a proposal that is 400 ms late, is also put to a stand-in. An entry that has not come in 200 ms is fetched.

**Cost.** On an overloaded cluster, a read by way of the tree is asked up to three times. Those that meet at a node share one read of the voters.

**Tests.** `SpreadTest.aSlowParentPassesNothingOnAndItsChildFollowsAStandIn` and `SharedReadsTest.aQuestionThatTheParentLeavesUnansweredIsAlsoPutToAStandIn`.
