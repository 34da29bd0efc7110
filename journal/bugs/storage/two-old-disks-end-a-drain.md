# Two old disks end the drain of the last holder

Status: open

In short: of the nodes that have restarted, only one is taken to have an old disk.

2027-01-10. Left by [the fix for one old disk](old-disk-ends-the-drains-of-the-last-holders.md).

**How it shows.** A leaver is off. Both other holders of a file of the kept past come back with old disks, and all that those lack has been retired. The drain ends. If the leaver is then wiped, `AS OF` gets 58000. Current rows are not affected.

**Cause.** Only its holders know of a retired file, so such a node cannot be told from one that merely restarted.

**Cures, neither built.** Counting every restarted node as no witness is sound. But after any two restarts a dead node would be `draining` for the whole window, which `DrainTest.norWhileEveryHolderOfAFileOfThePastIsDown` forbids. A census of the files that the past lists would be exact, and needs a replay of the window.

**Test.** `DrainTest.norWhileBothOtherHoldersHaveOldDisks`, which is reported as skipped while it fails. Its module has no `@KnownIssue`.
