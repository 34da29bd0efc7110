# A portal sees writes that were made after its Bind (open)

2027-01-05

**How it shows.** In a block, a client binds `SELECT count(*)`, inserts a row, and only then executes the portal. The count includes the new row, and in PostgreSQL it does not.
Drivers usually send Bind and Execute together, and then nothing can come between.

**Cause.** A portal takes its snapshot at its first Describe or Execute. It still reads one snapshot, but a later one. No fix was tried.

**Test.** `OpenProtocolIssuesTest.aPortalReadsTheSnapshotOfItsBind`, which is expected to fail.
