# Two old disks ended the drain of the last holder

Status: fixed

In short: a drain ended because no node complained. It now ends only when the files have been found.

2027-01-10. Left by [the fix for one old disk](old-disk-ends-the-drains-of-the-last-holders.md).

**How it showed.** A leaver was off. Both other holders of a file of the kept past came back with old disks, and all that those lacked had been retired. The drain ended. Once the leaver was wiped, `AS OF` got 58000.

**Cause.** Only its holders knew of a retired file, so a node that had lost one said in good faith that it needed nothing. Four fixes in a row each counted one more kind of node as no witness.

**Fix.** That rule is deleted, with each disk's `last-loss` note. The leader replays the voters' record of the window, which names every file that a kept version lists, and asks all nodes which of those they hold (`PastCensus`).
The drain ends once each has been found on three nodes that stay. If no node that is up has a part of the record, it waits too, since the leaver may have that.

On seven real nodes the leaver stayed `draining` beside two old disks, and was drained beside two whole ones.

**A wrong guess.** That a replay of the window costs too much. It is needed only while an empty leaver is down, and goes one file of the record at a time, so the leader holds only that file's names.

**Cost.** One replay of the window on the leader, begun again by a new leader, with the memory of one `AS OF`. A file that was lost for other reasons holds up a dead node's drain until it leaves the window.
In return, new disks, restarts and other leavers no longer make a drain last the whole window.

**Tests.** In `DrainTest`: `norWhileBothOtherHoldersHaveOldDisks`, which failed before, `norForAFileThatCameAndWentWithinTheWindow` and `norWhileNoNodeCanSayWhichFilesThePastHas`. `RetirementsTest` replays a real record.
Three older ones stopped nodes 5, 6 and 7, and so passed under the old rule whether or not those shared a file. They now stop the holders of a real one.
