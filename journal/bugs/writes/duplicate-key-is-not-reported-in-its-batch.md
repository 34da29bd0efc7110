# A duplicate key went unreported before a ROLLBACK

Status: fixed

In short: the keys of inserts were looked up only before reads, writes and commits.

2027-01-10. Found by an independent model review of earlier leads.

**How it showed.** `BEGIN; INSERT ...; ROLLBACK` passed with a duplicate, so a migration's dry run did. After `ROLLBACK TO`, later statements were saved.

**Cause.** Each kind of statement had to remember to check the waiting rows.

**Fix.** `Session.open`, which every statement passes, checks them, and so does a Sync. Only an `INSERT`, a `COMMIT` and the setting of a load id may overtake.

**Test.** `WriteDoorTest.aDuplicateIsReportedBeforeAnythingElseRuns`, and `RandomWritesTest`.

**Cost.** A batch that has a `SET` between its inserts makes one more lookup.
