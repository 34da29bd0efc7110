# The override deleted rows that its catalog listed

2027-01-05

**How it showed.** The voters' `catalog/` folders were put back from a copy that held every acknowledged write, and started with `--trust-disk`. Compaction had
run since the copy. Within seconds the merged files were deleted as lost writes, and the table could not be read.

**Cause.** The sweeper deleted any file that the catalog did not know, though it was the only form of rows that the catalog did list.

**Fix.** Each node notes, beside its segments, the last version that it swept by. If the catalog does not descend from that version, or is in another era,
`Rollbacks` first gives every unknown file a second name in `storage/set-aside/`, from which nothing is deleted, and says so in the log. That holds with or
without the override. A file whose id is used again by the new history is set aside too, where it used to be overwritten.

`Salvage` then gets the rows back. Compaction keeps rows in order, and the same rows encode to the same bytes. So it cuts a kept file where the listed segments' row
counts say, encodes each piece, and stores it if the checksum is the listed one. That needs no new format, and cannot put wrong rows in a table.

An independent review found that a disk which was full at the upgrade had no room for its first note, so nothing was ever deleted from it again. The sweeper now goes on
without that first note, as if the earlier build had swept, until there is room (`LastCopiesTest.aDiskWithNoRoomForItsFirstNoteIsSweptAllTheSame`).

**What it cannot do.** Tiling reorders rows, so the parts of a tiled file do not come back. Nor does a segment in which something unusual stood behind a NULL text. Their
rows stay in the kept files, but their table cannot be read, and there is no command to load such a file.

**Test.** `LastCopiesTest.whenTheCatalogGoesBackMergedFilesAreKeptAndTheirPartsMadeAgain`.

**Cost.** After an override, the files of lost writes take room until the operator deletes that folder.
