# A gateway's first sessions have nowhere to move

Status: fixed

In short: for its first seconds, a gateway named no other node to its clients, so the shell and the proxy could not leave it.

2027-01-10. Found by a full run of the suite, at a load of 77.

**How it showed.** `ResumingUnderTlsTest` froze a node in the middle of a read. The client waited 45 seconds, dialled only the frozen node, and gave up.

**Cause.** A gateway lists the nodes that are up once a second. The first list is made before the node says that it is up, and so is empty when all start together. The second waited for a rehearsal on the same thread, which takes many seconds on a busy machine.
For as long, the node also took itself for cut off, had no helpers, and renewed no claim on a snapshot. A pause of a minute in the rehearsal gave the same failure, and none with the fix.

**Fix.** The rehearsal has a thread of its own. And a gateway always names at least two others, even if it sees none up, since a client may keep that list for hours.

**Test.** `RefugesTest` has the rule. `ResumingUnderTlsTest` is unchanged.
