# Locks in a row kept a write out for ever

Status: fixed

In short: a write without a `BEGIN` waited for the table to be free, and had no place in its queue.

2027-01-10. Found by a model that read the code, while it mended [a write's wait for its sources](write-passes-a-lock-on-its-source.md).

**How it showed.** Sessions took `LOCK TABLE` in turn, each asking before the last had ended. A lone `INSERT` into that table never ended.

**Cause.** One command releases a lock and grants the next, so the table was never free.

**Fix.** Such a write, or a commit, joins the queue once a later `LOCK TABLE` has passed it. Locks that losing statements take by themselves do not count, or a crowd of those would all wake at each turn.

**Test.** `WriteDoorTest.locksThatFollowEachOtherLetALoneWriteIn`.

**Cost.** An entry in the log, for a write that has been passed.
