# Notes of rewrites left with their nodes

2027-01-09

**How it showed.** An independent model review of overrides read that nothing moves or repairs a note. Once its three nodes have been replaced, recovery after an override cannot follow that rewrite.

**Cause.** Repair and drains go by the catalog, which does not list notes.

**Fix.** A drain now ends only when the node has copied each file of notes to three that stay, or is down. The node may end its own drain, so one cut link to the leader does not hold it up.

**Still open.** The notes of a disk that is wiped or dead are not made again. Nothing records which notes it had, so the others would have to compare theirs. That was not attempted.

**Tests.** `DrainTest.notesOfRewritesStayBehind`, and `aWipedNodeGetsItsNotesBack`, which is expected to fail.

**Cost.** Three new kinds of message. A drained node's notes take three times their room until they expire.
