# Three nodes that die in turn can stop three voters

2027-01-09. Still open; no fix has been tried.

**Who found it.** An independent model review of [the fix for two racks](write-on-two-racks-stays-in-one.md).

**How it shows.** A rack's two voters die, and their successor dies just as it is seated. The three voters that are left give `58000` until one of the dead returns. Nothing is lost.

**Cause.** For about half a second the catalog lists six voters, and reads need four. The command that ends this begins with a read.
By reading, every replacement has had that window. The fix for racks opens it two seconds into a rack's failure, and not thirty, which is when a third death is likeliest.

**What was weighed.** Sending both commands at once would narrow the window, and hide the case, but not close it. Undoing the early replacement would fail writes with only two nodes down.

**Test.** `RestartTest.threeVotersShouldReadThoughASuccessorDiedAsItWasListed`, which is expected to fail.
