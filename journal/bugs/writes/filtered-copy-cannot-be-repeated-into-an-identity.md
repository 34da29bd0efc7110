# A filtered COPY could not be repeated into an identity

Status: fixed

In short: The checksum was corrected for rows that were then left out.

2027-01-10. Found by an independent model review of the fixes to definitions.

**How it showed.** An unchanged `COPY ... WHERE` under its load id got `23505`. Nothing was doubled.

**Cause.** Values are drawn before the `WHERE`, which may read them, and the checksum was corrected as they were drawn.

**Fix.** With a `WHERE`, it is corrected for the rows that pass.

**Test.** `LoadIdRulesTest.rowsThatACopyLeavesOutAreNoPartOfTheLoad`.
