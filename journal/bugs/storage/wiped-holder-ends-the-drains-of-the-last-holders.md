# A wiped holder ended the drains of the last holders

Status: fixed

In short: any node that stayed and was up counted as a witness, whatever had become of its disk.

2027-01-10. Left open by [the fix for an emptied leaver](emptied-leaver-ends-the-drains-of-the-last-holders.md). [A census](two-old-disks-end-a-drain.md) has since replaced this rule.

**How it showed.** Two leavers were off, and the third holder of a file of the kept past came back empty. Both drains ended. So did that of a single leaver, beside two emptied nodes: two lost disks, which are promised to be safe.

**Cause.** Only its holders know of a retired file. A node that has lost it says in good faith that it needs nothing of the leaver.

**Fix.** The rule had two special cases, so it is replaced. A node is a witness only if it can speak for every file that was retired since the horizon. Each disk has a synced note, `last-loss`, with the version by which its node's last loss was made up for.
A disk with no note, a copy that is struck off, a failed disk and a damaged retired file all count as losses. While three nodes are no witnesses, the drain of one that is off lasts for the window.

**Not chosen.** A census of the files that the past lists would be exact, but the leader would have to replay the whole window to name them. Always waiting for the window would keep a dead node `draining` for days.

**A slip.** The note was first written to empty disks too, which may be the folder beneath a mount. `HealingTest` caught that.

**Left.** An old disk is noticed by the listed files that it lacks. If every file that it missed has been retired since, it passes for whole: see [one old disk](old-disk-ends-the-drains-of-the-last-holders.md), and [two](two-old-disks-end-a-drain.md).

**Cost.** One small synced file for each disk. A new node counts as no witness for one window, as do all after the upgrade, and one that restarts with a disk that has never had a file.

**Tests.** `DrainTest.norWhileTwoLeaversAreOffAndTheThirdHolderWasWiped` and `norWhileTheOtherHoldersHaveLostTheirDisks`. Both failed before.
