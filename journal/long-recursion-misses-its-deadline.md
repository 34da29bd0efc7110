# A long recursion got its 58000 long after the deadline

2027-01-05

**How it showed.** With a partition of the edges unreachable, a recursion in waves or in rounds went on for as long as the other partitions gave new rows. An endless one never failed.

**Cause.** The error waited for the query to fall quiet, so that the client would get every row that could be proved.

**Fix.** It waits five seconds at most (`Query.LONGEST_POSTPONEMENT`). Nor do waves that have missed the deadline move to rounds for speed, which would begin the deadline again.

**Test.** `LostSegmentTest.aLongRecursionDoesNotPutTheErrorOffForLong`.

**Cost.** A recursion that needs longer than the deadline and five seconds fails with fewer of the rows that it could have proved. So does one whose client is that far behind.

**Why that breaks no promise.** It was listed as a breach of promise 5, by which a recursion gives all that the other partitions prove while one is away. That promise says which rows may not wait for the
partition. It holds for as long as the query runs, and promise 20 and the contract say how long that is: past the deadline the query fails, and its rows need only be true. Read as "however long it takes",
5 would contradict 20 for every recursion that outlasts the deadline, and an endless one could never fail. The documents once said that the error may come well after the deadline, which was this bug.
A client that wants more rows sets a longer `tideline.partition_deadline`.

`RecursionDeadlineTest` checks both halves on real nodes: every hop arrives while the partition is away, and a recursion that outlasts the deadline gets 58000 after true rows, each once.
It replaces a test that was expected to fail, which asked for a million hops under a deadline of one second.
