# An old disk ended the drains of the last holders

Status: fixed

In short: a node whose old disk lacked only retired files passed for a witness.

2027-01-10. Found by an independent model review of [the fix for a wiped holder](wiped-holder-ends-the-drains-of-the-last-holders.md). [A census](two-old-disks-end-a-drain.md) has since replaced this rule.

**How it showed.** A table was loaded and truncated. One holder came back with its folder from before the load. The other two were off, and became `drained`. Once they were wiped, `AS OF` got 58000.

**Cause.** The old folder has a sound `last-loss` note, and lacks no file that the catalog lists.

**Fix.** Each node also tells the version at which it started. If any witness has started since the horizon, one more node counts as no witness. It is the same if the disk is whole, since the node cannot tell.

**Not chosen.** Comparing the bookmark with the version at the start. It lags by two seconds, so on a busy cluster every restart would count, and it says nothing of a `--data` disk. For counting every restarted node, see [what is left](two-old-disks-end-a-drain.md).

**Cost.** With two nodes off, leaving or emptied, a restart of any other makes the drain of one that is off last for the window. The answer is eight bytes longer.

**Test.** `DrainTest.norWhileTwoLeaversAreOffAndTheThirdHolderHasAnOldDisk`, which failed before.
