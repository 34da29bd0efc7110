# A paused COPY left rows beside its successor's, on stores like MinIO

Status: open

In short: mended on MinIO, where each file's name now leads back to an upload that can be listed. It is open only for a key that may list no uploads.

2027-01-10. Listed by an independent model review of the known bugs. It is what [a COPY records its files](../../decisions/files/a-copy-records-its-files.md) left open.

**How it showed.** A `COPY` paused as it published. Its folder was emptied and filled again. It woke, completed an upload and died. Our readers refused the folder, but other programs read the extra rows.

**Cause.** The successor aborts the uploads that the store lists beneath the folder, and MinIO lists none by prefix.

**A first fix.** Before its last check of its claim, a `COPY` writes its uploads' ids to `_tideline_copies/`, beside the folder and at the location's root. The first is the same through any location. A successor claims the folder, aborts those uploads, and only then looks whether the folder is empty.
If the check passed, the note was there before the successor's claim. So each file is either aborted, or is seen and refuses the successor.

**A wrong guess.** We had dismissed writing the ids down, since the user empties the folder. They need not be in it.

**A second.** If the whole location was emptied, or the key could write only the folder, there was no note. We wrote that nothing in the store could mend that. But emptying removes no uploads, and MinIO does list those of one whole key.
So each file begins with an empty upload to the key `_traces` in its folder, and is named by a digest of that upload's id (`TracedNames`). A successor lists the traces, works out the names, and aborts their uploads.
On one MinIO server, with the whole location emptied, the late file landed under a random name and got `NoSuchUpload` under a traced one. Several servers were not tried.

| also tried, on MinIO 2025-01-20 | verdict |
|---|---|
| List the whole bucket's uploads | It gives them, but none after the server has restarted. The list for one key was still whole. |
| Complete with `If-Match` on a placeholder, which emptying removes | It ignores the condition if the key is missing. |
| Publish under hidden names, and copy each into place | Not built. It is sound on any store, but writes every byte twice, and a bucket with versions keeps both. |

**What remains.** A key that may not list or abort uploads has only the note. Our readers still refuse the folder.
A note stays behind a gateway that died, until the next `COPY` into that folder.

**Cost.** On S3, one listing, one small upload and one deletion for each `COPY`, or two of each if the folder is nested. For each file, one request to begin its trace and one to abort it, and on MinIO two listings: ending 100 traces took 0.2 s, after 2.2 s for their files. A store that fails as a `COPY` first aborts old uploads now fails that `COPY`. On MinIO itself, six gateways were paused as they published, and none added a file.

**Test.** `FolderExportTest.whereverACopyIsPausedTheFolderHoldsOnlyItsSuccessorsRows`. It used to accept a refusal by our readers, and now accepts no extra file. `PausedCopyTest` has another location, an emptied parent and the whole location. `andOnOneThatListsNone` is expected to fail.
