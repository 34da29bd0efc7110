# Late branches wait behind a missing partition

2027-01-05

**How it shows.** Who found it was not recorded. With one partition lost and a deadline of 3 s, a `UNION ALL` of 100 scans gave the rows of 14 before its 58000, and one of 400 groupings those of 112. The rows are true and the error comes in time,
but the other branches' rows were certain too.

**Cause.** The branches of a wide union take turns two at a time, and the stages of a query of over 128 sixteen at a time (`Turns`). One that waits for a partition keeps its turn, and as many again are let in only
after 0.4 s in which nothing has moved. The first stage's deadline ends the query.

**Why it is open.** The turns keep a gateway's heap from filling. A stage that waits keeps its scheduler, and sends its last rows unasked when the partition is back, so letting all in would trade late rows for a halted node.
No fix has been tried. A longer deadline lets more branches in.

**Test.** `AbsurdStatementsTest.everyBranchGivesItsRowsThoughAPartitionIsLost`, which is expected to fail.
