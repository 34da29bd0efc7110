# `LargeGraphTest` raced the clock

Status: fixed

In short: it wanted a closure of five million edges within eight seconds.

2027-01-10. It failed two full runs, with some of its last rows missing before the `58000`. An independent model review of stalls ran it ten times: no row was false or doubled, and on one core most were missing. That is [the documented limit](../coordination/long-recursion-misses-its-deadline.md) of five seconds past the deadline. Reserving eight cores had not helped, since nothing kept others off them.

The test joined three claims, and each now has its own.

| claim | test |
|---|---|
| The query gets `58000`, after only provable rows, each once. The old test could not see a doubled one. | `LargeGraphTest`, with the same deadline of 3 s |
| Every provable row arrives while the partitions are away. | The same, with a deadline of an hour. It cancels at the last row. |
| Rows that are still coming at the deadline all arrive before the error. | `LostSegmentTest`, on a simulated clock |

**Not chosen.** A longer deadline only moves the race. Putting the error off for as long as rows come would let an endless recursion never fail.
