# A new cluster took the old one's commit numbers

2027-01-09. Left open by [the fix for restores](subscriber-misses-rows-after-a-restore.md).

**How it showed.** A cluster was founded anew and loaded again. It accepted `AFTER`, `FROM COMMIT` and `AS OF COMMIT` with numbers that the old one had given.

**Cause.** Each cluster counted from one.

**Fix.** The numbers leap to the time of day at the first entry, as at a restore. An earlier number gets `22023`.

**Cost.** Every new cluster's numbers have 16 digits. A flag in each entry's stamp, in revision 10, keeps those of existing clusters.

**Tests.** `LostCommitNumbersTest.norDoesOneThatWasFoundedAnew`, `TimelineTest`.
