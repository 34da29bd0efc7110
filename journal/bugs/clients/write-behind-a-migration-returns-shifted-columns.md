# A write behind a migration returned shifted columns

Status: fixed

In short: it was described before its wait, and bound again after it.

2027-01-10. Found by an independent model review of drivers.

**How it showed.** A write with `RETURNING` waited behind `LOCK TABLE; ALTER TABLE`, and sent the new columns under the old names, even to psql.

**Cause.** Nothing compared the second binding with the description.

**Fix.** [Every binding is compared](prepared-insert-returns-another-columns-value.md). A simple query is described only once its rows are there, so it gets the new columns, and no error.

**Test.** `WriteDoorTest.aWriteNeverReturnsOtherColumnsThanItsClientWasTold`, and `RandomWritesTest`.

**Cost.** None.
