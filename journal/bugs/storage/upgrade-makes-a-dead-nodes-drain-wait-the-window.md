# After an upgrade, a dead node's drain waited for the whole window

Status: fixed

In short: the rule that caused it has been deleted. No release had it.

2027-01-10. Found by an independent model review of the operator's tools.

**How it showed.** With `keep_history` set, a node died soon after the upgrade from b35764360. Its drain left no copy on it, but it stayed `draining`.

**Cause.** An upgraded disk had no `last-loss` note, so no node counted as a witness for one window.

**Fix.** [A census of the past's files](two-old-disks-end-a-drain.md) needs no such note. On real nodes the same drain then ended in 2 s.

**Test.** None of its own, since there is no note left to lack. `DrainTest.butOneWhoseDiskIsWholeMayPassOnTheFilesOfTheOtherTwo` ends a drain for which the old rule had too few witnesses.
