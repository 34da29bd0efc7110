# A COPY records its files, and takes them back if it fails

Status: current

In short: a fence that only Amazon's store obeyed, and S3's passing errors.

2027-01-09. It follows [a paused COPY removed another's mark](../../bugs/files/paused-copy-removes-anothers-mark.md).

## The problem
An independent model review paused a gateway as it published, emptied the folder and copied again. The first `COPY` woke, and its file landed beside the second's: 2,000 rows for 1,000.
The only fence was that the second aborts the first's uploads. We had assumed that every store lists uploads by prefix, as Amazon's does. MinIO takes the prefix for a whole key, and so listed none.

## Options
| option | verdict |
|---|---|
| Write the uploads' ids into the folder, for the successor to abort | The user has just emptied that folder. |
| Number the files, and complete each upload only if its key is free | Workers name files before anyone knows which attempts count, and a late file with a higher number would still land. |
| Have readers skip what `_SUCCESS` does not name | Rows would vanish in silence when someone puts the files of two folders together. |
| **`_SUCCESS` names the files, and readers refuse any other that is named as `COPY` names them** | Chosen. The message gives both remedies. |
| **A `COPY` that fails aborts its uploads by id, and deletes its files** | Chosen too, since other programs do not read our record. The names are random, so this never harms a successor. |

`_SUCCESS` is written only if absent, or the first `COPY` could replace the second's record.

## What remains
[A note outside the folder](../../bugs/files/paused-copy-leaves-rows-on-minio.md) has since closed most of this.

A store cannot check one key and write another in one step. So on a store that lists no uploads, another program can see the late file between its arrival and its deletion, or for good if the gateway dies just then.
If no second `COPY` has come, our readers can too. Nobody was told that this folder was complete.

## Passing errors
The same review failed a `COPY` with four troubles that Amazon's clients outlast. Its reference for `CompleteMultipartUpload` says that an error may follow the status 200.
- That error and `400 RequestTimeout` are now repeated.
- Nine attempts had ended after about seven seconds. A request is now repeated until its deadline, or for 30 seconds if it has none.
- If the answer to a completion is lost, its repeat gets `NoSuchUpload`. A file of that key and size then counts as success. Its tag would be better proof, but under KMS encryption that is no digest.
- Every `PUT` has a signed `Content-MD5`, which Object Lock demands. The newer checksums must be declared when an upload begins, and not every store knows them. This is one more pass over the bytes, and was not timed.

Those were tested on mocks, and the signature on a local server. Amazon's own service was not tried.

**Cost.** A query makes two more requests for each folder that `COPY` wrote.

**Tests.** `FolderExportTest` pauses a `COPY` before each of its calls, and kills it at each later one. `DataFoldersTest`, `S3TroublesTest`.
