# A slow node never catches up with commits

Status: open

In short: its clients wait for its own copy of the catalog, which falls ever further behind.

2027-01-10. An independent model review of stalls stopped one follower for 95 ms of every 100, while the others took 50 small commits a second. It still shows: a `COPY` through that node took 29.9 s and a lookup 8.8 s, against 2.2 and 1.4 without the others' commits.

**Cause,** by reading. The node applies commits more slowly than they come, and its compiler gets almost no time. A `COPY` waits for that copy of the catalog.

**Not tried.** No fix has been attempted.

**Test.** None. It is a matter of time, on a node whose code is still cold.
