# A paused COPY left rows beside its successor's, on stores like MinIO

Status: open

In short: the successor now learns the uploads from a note outside the folder, unless that has been deleted too.

2027-01-10. Listed by an independent model review of the known bugs. It is what [a COPY records its files](../../decisions/files/a-copy-records-its-files.md) left open.

**How it showed.** A `COPY` paused as it published. Its folder was emptied and filled again. It woke, completed an upload and died. Our readers refused the folder, but other programs read the extra rows.

**Cause.** The successor aborts the uploads that the store lists beneath the folder, and MinIO lists none by prefix.

**Fix.** Before its last check of its claim, a `COPY` writes its uploads' ids to `_tideline_copies/`, beside the folder and at the location's root. The first is the same through any location. A successor claims the folder, aborts those uploads, and only then looks whether the folder is empty.
If the check passed, the note was there before the successor's claim. So each file is either aborted, or is seen and refuses the successor.

**A wrong guess.** We had dismissed writing the ids down, since the user empties the folder. They need not be in it.

**What remains.** If the user empties the whole location, or the key may write only the folder, there is no note. Our readers still refuse the folder.
Nothing in the store can mend that: it cannot make one key's upload depend on another key, and the successor can learn of the upload only from what has been deleted. A note in the catalog would serve successors in the same cluster. That was not built.
A note stays behind a gateway that died, until the next `COPY` into that folder.

**Cost.** On S3, one listing, one small upload and one deletion for each `COPY`, or two of each if the folder is nested. On MinIO itself, six gateways were paused as they published, and none added a file.

**Test.** `FolderExportTest.whereverACopyIsPausedTheFolderHoldsOnlyItsSuccessorsRows`. It used to accept a refusal by our readers, and now accepts no extra file. `PausedCopyTest` has another location and an emptied parent, and is expected to fail for the whole location.
