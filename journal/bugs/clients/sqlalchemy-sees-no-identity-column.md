# SQLAlchemy saw no identity column

Status: fixed

In short: it finds identities through their sequences.

2027-01-10. Found by an independent model review of a week's work.

**How it showed.** Alembic wrote a migration for an unchanged model.

**Cause.** `pg_get_serial_sequence` was NULL, and `pg_sequence` empty.

**Fix.** [Each identity is listed as a sequence](restored-rows-get-their-ids-drawn-again.md).

**Test.** `DumpsTest.anIdentityIsASequenceToTools`.

**Cost.** None.
