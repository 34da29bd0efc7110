# A node of an earlier cluster that still ran stopped the new one

2027-01-05

**How it showed.** An independent review wiped five voters and founded a cluster again at their addresses, while a sixth node of the old one was cut off. When that
node came back, every node of the new cluster stopped as forked, and needed the override.

**Cause.** Raft's messages name their catalog, but gossip and catching up did not. So a version of another catalog passed for a fork of this one.

**Fix.** Both now name it. A node takes no notice of another catalog, unless it hears of that from one of its own voters. So the left-over node stops, and no other.

**What it does not cover.** A node that is just starting holds no catalog, and takes the first that it is offered. If that is the stray's, in the moment before the stray
stops, the nodes still stop as forked. A stray goes on for longer if its cluster had been through an override, or if no node runs at any of its voters' addresses.

**Test.** `StrayDiskTest.aNodeOfAnEarlierClusterThatStillRunsStopsOnlyItself`.

**Cost.** Two messages have one more field.
