# A star beside an advisory lock locked another key

Status: fixed

In short: a star was counted as one column.

2027-01-10. Found by an independent model review of keys.

**How it showed.** `SELECT *, pg_try_advisory_lock(id)` locked the value of the second column, so two workers claimed one job.

**Cause.** `EffectCalls` found a call's arguments by counting the items of the text.

**Fix.** The first argument gets a name that no SQL can spell, and is found among the bound columns.

**Test.** `WriteDoorTest.aCallBesideAStarGetsItsOwnArguments`.

**Cost.** None.
