# A foreign NUMERIC refused every fraction

Status: fixed

In short: it was read as a decimal of scale 0 that must not round.

2027-01-10. An independent model review read 1.25 into a foreign table's bare `NUMERIC`, and got `22003`.

**Cause.** `GroupReading.unrounded` marked every decimal type as refusing digits beyond its scale. A `NUMERIC` has no fixed scale.

**Fix.** Only a `DECIMAL(p,s)` is marked, for a file's values and for a folder's name. A `NUMERIC[]` refused a file's `DECIMAL[]` for the same reason, in `FileFields`.

**Test.** `ParquetFolderTest.aBareNumericKeepsEveryDigit`.
