# A running voter acknowledged entries that were in none of its files

2027-01-05

**How it showed.** An independent review put an earlier copy of `catalog/` back under each running voter in turn, twelve seconds apart. Each logged that it took a new snapshot, and all
looked well. After the next stop, no log held the last commits, and the cluster waited for the override.

**Cause.** Ratis went on writing to the file that it had open, which no longer had a name. A snapshot mends what was written before it, and nothing after. The scrub also looked only at files that
were there, so it missed a closed log file that had been deleted, and took a deleted snapshot for one that Ratis had just moved.

**Fix.** The scrub checks that the files leave no gap from the snapshot to the last entry written, and counts a file as lost if it is missing twice running. Both are mended by a snapshot.
If none of the entries written since such a snapshot is in a file either, the voter takes one more and starts Raft again, behind the fence. After a first fault, the next look comes in four seconds.

**Tests.** `DamagedDiskTest.aVoterWhoseOpenLogIsReplacedByACopyComesToWriteItsEntriesToDiskAgain` and `aFileThatIsDeletedOnEveryRunningVoterIsMendedToo`. The first
also found that [such a voter could not start again](log-that-ends-before-its-snapshot.md).

**Cost.** Such a voter counts as down until it has passed the fence. Until the scrub has found it, which takes seconds or up to two minutes, it is one of the two bad disks that can be borne.
