# A change of type checked rows half way

Status: fixed

In short: Each column was converted and checked by itself, by an UPDATE.

2027-01-10. Found by an independent model review of the outside interface.

**How it showed.** Converting both columns of `CHECK (lo <= hi)` got `23514`, and so did any conversion beside a broken `NOT VALID` check.

**Cause.** See [its twin](type-change-stores-its-hidden-column-in-json.md).

**Fix.** `ConversionBinder` plans one pass for all of a statement's conversions, over the old row. No privilege or check applies to it. Constraints are tested once, at the end.

**Cost.** None. Several conversions now rewrite the table once.

**Test.** `alter.sql`, beside PostgreSQL.
