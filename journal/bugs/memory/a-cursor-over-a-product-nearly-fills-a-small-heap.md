# A cursor over a product filled a small heap

Status: fixed

In short: One row of a paced product could have millions of pairs, and they were all made at once.

2027-01-10. Found by the suite: a product of two series in `UnforeseenSizesTest` got 53200 in two full runs, and passed by itself.

**Cause.** The pacer fed a hash join one row at a time, which is the least that it could. While one input had no rows yet, it fed the other without limit. On a busy machine that was two million rows,
so the late input's first row made a gigabyte of result in one turn. That filled the test's small disks, and the rest stayed in memory. Meanwhile the strand took no other event, so nothing that the pool had revoked was given back.

A heap dump after a full collection showed it. The pool is 93 MB.

| held by | MB |
|---|--:|
| unread rows that the disks had refused | 68 |
| pieces that waited for the strand | 31 |
| the join's table | 22 |
| the pacer's queues | 16 |

The 68 MB were charged as 55. A text that is worked out lies in an array that grows by doubling, and only its used part was counted.

**Fix.** `StepwiseProduct` replaces the hash join there. It gives 4,096 pairs a step, and can stop in the middle of a row. The rows that it keeps, and those that wait, go to disk beyond a 32nd of the pool.
Whoever keeps batches as they are (`UnreadRows`, `RowBuffer`, `BlockStore`) is now charged for their whole arrays.

| the most left by a full collection, of 237 MB | before | after |
|---|--:|--:|
| one core | 194 | 102 |
| six cores | 209 | 120 |

**Tests.** `PacedProductsTest.aRowWithManyPairsWaitsForTheClient` and `rowsThatHaveSpilledMeetEveryPartner`, and `UnreadRowsTest.textsAreChargedForTheWholeArrayThatTheyLieIn`. The case in `UnforeseenSizesTest` is as it first was.

**Cost.** A huge product's inputs reach the disk sooner.

**Wrong guesses.** `ParallelEncoder`, and the number of cores. The test's nodes have one core, and not six, so giving it two only changed the timing.
