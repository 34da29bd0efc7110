# A fresh view of a shared maximum could not be read

Status: fixed

In short: its states were written out before anything could count them.

2027-01-10. An independent model review of [the fix for fresh views](counting-a-fresh-view-halts-its-gateway.md) moved the long text from the key into `max()`. Every read got `53200`, though the plain view was answered.

**Fix.** States that find no room count as too large to keep, and the query runs as it is written.

**Left.** The first read on each gateway still fills the heap until its guard stops that.

**Test.** `WideKeyedRowsTest.soIsOneWhoseMaximaDo`.
