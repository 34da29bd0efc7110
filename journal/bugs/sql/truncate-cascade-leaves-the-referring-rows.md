# TRUNCATE ... CASCADE left the referring rows

Status: fixed

In short: The word was thrown away, so a nightly reload doubled a total.

2027-01-10. Found by an independent model review of a week's ordinary work.

**How it showed.** 125.00 became 250.00 after a reload.

**Cause.** We reasoned that a key which is not enforced gives `CASCADE` nothing to do. But a program that is right on PostgreSQL relies on it.

**Fix.** `ForeignKeys.followed` adds every table that refers to those named. Each needs the privilege. An old snapshot conflicts with a foreign key that came since.

**Test.** `constraints.sql`, and `DefinitionRacesTest.aCascadeNeedsTheRightToTruncateEachTable`.
