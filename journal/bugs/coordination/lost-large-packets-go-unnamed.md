# A node that loses its full-sized packets went unnamed, and held its clients

Status: fixed

2027-01-10

**How it showed.** On nine nodes with commits arriving, `status` did not name such a node in three runs, and its own reads took about 8 s.

**First cause.** Witnesses shared a connection with the catalog's entries, and one large entry held it up. [They now have their own](../../decisions/coordination/one-account-of-health.md#what-stands-in-the-way). In three single trials on nine nodes and a busy machine, one of them of the leader, the node was named and refused statements after about 3 to 4 s.

**Second cause.** Only a statement's start, and a read that could move, looked at the verdict. Writes that had begun in those seconds waited until the fault ended, 15 s later. Now the waits for the catalog's voters, for a proposal and for a file's copies all end once the node reaches nobody and they have lasted 300 ms. The slowest write then took 3.9 s, in one trial. On an idle machine it took 1.4, 2.7 and 2.6 s, and the node was named after 2.5 to 2.8 s. Before, in two runs, it took 7.4 and 8.0 s of a fault of 8. One that may have been saved gets `40003`, as it would have at its deadline.

**Not built.** Naming a link within the second that is wanted. TCP waits 200, 400 and 800 ms after losses in a row, so a link that only loses some packets would pass for cut.

**Test.** `HalfWorkingNodeTest.aNodeThatReachesNobodyEndsTheWaitsThatItHadBegun`, which hangs without the change. It does not cover the wait for copies.
