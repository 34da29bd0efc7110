# A foreign table reads deleted rows through two links

2027-01-09. Found by an independent model review of fixes to foreign tables.

**How it shows.** With `latest -> t/year=2026 -> ../cold`, where `t` is a Delta table, a foreign table on `latest` gives deleted rows. `load` takes them too.

**Cause.** The search for a log goes by the written path and the real one, and so skips the link between.

**Still open.** No fix was tried. It should follow one link at a time.

**Test.** `OtherWritersTest.aLogIsSeenAboveTheMiddleOfTwoLinks` is expected to fail.
