# An early file was taken for a late one

Status: fixed

In short: a test listed a disk twice and took the difference for a new table's files, while the balancer moved others there.

2027-01-10. Found by a full run of the suite on a busy machine.

**How it showed.** `SeveralDisksTest.aDiskThatWasAwayWhileTheCatalogWentBackSetsItsFilesAside` waited a minute for files to be swept. The log showed that the disk had set six aside as soon as it was back.

**Cause.** By the log, the balancer was moving files between the disks at the time of the two listings. A file of the first table that arrives then counts as the second's, and is rightly kept. The log does not name the files, so this is inferred.
It is the twin of [another race with the balancer](a-hung-disk-seemed-to-cost-more-copies-than-it-had.md).

**Fix.** The test takes the names from the catalog, and lists the disk once its node has stopped.
