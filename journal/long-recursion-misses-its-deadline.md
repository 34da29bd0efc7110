# A long recursion got its 58000 long after the deadline

2027-01-05

**How it showed.** With a partition of the edges unreachable, a recursion in waves or in rounds went on for as long as the other partitions gave new rows. An endless one never failed.

**Cause.** The error waited for the query to fall quiet, so that the client would get every row that could be proved.

**Fix.** It waits five seconds at most (`Query.LONGEST_POSTPONEMENT`). Nor do waves that have missed the deadline move to rounds for speed, which would begin the deadline again.

**Test.** `LostSegmentTest.aLongRecursionDoesNotPutTheErrorOffForLong`.

**Cost.** A recursion that needs longer than the deadline and five seconds fails with fewer of the rows that it could have proved. So does one whose client is that far behind.

**What remains.** That cost breaks promise 5, by which the client gets all that the other partitions prove. Promise 20 has the query fail at its deadline, and no query that outlasts the deadline can keep both.
The error wins, since a client that has it can ask again with a longer deadline, and one that waits cannot tell a long recursion from an endless one.
`OpenRecursionIssuesTest.aLongRecursionGivesAllThatTheOtherPartitionsProve` shows it, and is expected to fail.
