# Resting cursors over recursions fail a small query

2027-01-09. Found by an independent model review of fixes to memory.

**How it shows.** Nine or ten cursors rest on a recursion of two million rows, on a gateway of 512 MB. A small grouping then got `53200`, or no answer in 15 s, in three runs of four. 55de217c slows alike. Cursors over a table do no harm.

**Cause.** Each holds about 10 MB that is not charged: seven raised the live heap from 41 to 202 MB, of which 90 were charged. Most of the growth is arrays of bytes. Their owner was not traced; the buffers of the gateway's projection are a guess.

**Still open.** No fix was tried.

**Test.** `RestingRecursionsTest` is skipped when the bug shows.
