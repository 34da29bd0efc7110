# A dead disk's folder was made again

Status: fixed

In short: a test's fault took two steps, and between them the node made a new folder where the old one had been.

2027-01-10. Found by the project's CI, which refused a submission for it.

**How it showed.** `SeveralDisksTest.noRowIsLostWhileDisksComeAndGoAmongWritesAndRestarts` threw `FileAlreadyExistsException` from its own fault, at a load of 92.

**Cause.** `DiskFault.DEAD` moved the folder away, and then put a file in its place. Its cure did the reverse. A copy that arrived in between made the folder again. A real node would not: `DataFolder` refuses a disk whose folder is gone, but these tests have no such guard.
A pause of 300 ms between the steps gave the same error in three cases of the class.

**Fix.** The fault and its cure exchange the two names in one system call. Its twins do too: `READ_ONLY` deleted a scratch folder that the balancer might be using, and `HUNG` copied files that it might just have moved. No assertion, seed or limit changed.

This was the class's third race with the balancer. The [first](a-hung-disk-seemed-to-cost-more-copies-than-it-had.md) [two](an-early-file-was-taken-for-a-late-one.md) were mended by reading only the assertion that had failed.
