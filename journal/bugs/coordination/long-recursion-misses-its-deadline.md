# A long recursion got its 58000 long after the deadline

Status: open

2027-01-05

**How it showed.** The documents admitted it at 82c65289. With a partition of the edges unreachable, a recursion in waves or in rounds went on for as long as the other partitions gave new rows. An endless one never failed.

**Cause.** The error waited for the query to fall quiet, so that the client would get every row that could be proved.

**Fix.** It waits five seconds at most (`Query.LONGEST_POSTPONEMENT`). Nor do waves that have missed the deadline move to rounds for speed, which would begin the deadline again.

**Test.** `LostSegmentTest.aLongRecursionDoesNotPutTheErrorOffForLong`.

**Cost.** A recursion that needs longer than the deadline and five seconds fails with fewer of the rows that it could have proved. So does one whose client is that far behind.

**Still open, and with no fix.** Promise 5 says that a recursion gives all that the other partitions prove, and at 82c65289 the documents said that the error may come well after the deadline for that.
Promise 20, which is the fourth in the README, says that the query fails. For a recursion that outlasts the deadline no engine keeps both, and an endless one could never fail. We keep 20, and so break 5 there.
A client that wants more rows sets a longer `tideline.partition_deadline`.

`RecursionDeadlineTest` checks on real nodes that every hop arrives while the partition is away, and that a recursion that outlasts the deadline gets 58000 after true rows, each once.
Its `aLongRecursionGivesAllThatTheOtherPartitionsProve` is expected to fail.

A recursion that moved to rounds for its size [was late for another reason](starting-over-begins-the-deadline-again.md).

2027-01-10: `LargeGraphTest.provenRowsArriveBeforeALostPartitionFailsTheQuery` once lacked some of its last rows, while a build and other tests ran beside the suite. Its recursion has eight seconds, so this is the likely cause. It failed again with more cores reserved, and [was replaced](../testing/large-graph-test-raced-the-clock.md).
