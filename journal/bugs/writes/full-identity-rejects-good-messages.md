# A full identity had good messages rejected

Status: fixed

In short: its overflow was blamed on whichever message came next.

2027-01-10. Found by an independent model review of sources. The whole stream went to the rejects, while the source was listed as running.

**Wrong guess.** We first took the error for the draw's own. The catalog counts in 64 bits, so it came from the check of the finished rows, which blames a message.

**Fix.** The draw now checks the column's range itself. A message's values have been read and checked before the write. So an overflow in the write stops the source, which goes on once that is mended.

**Test.** `KafkaSourceTest.anIdentityThatRunsOutStopsTheSourceAndBlamesNoMessage`.
