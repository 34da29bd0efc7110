# REPEATABLE READ called a deleted key a duplicate

Status: fixed

In short: the key was looked up only in the old snapshot.

2027-01-10. Found by an independent model review of keys.

**How it showed.** An `INSERT` got `23505` though no row had the key, so its client dropped the row.

**Cause.** Another had deleted the row since the snapshot.

**Fix.** It gets `40001`, and its repeat succeeds. PostgreSQL saves it at once, and lets the block see both rows.

**Test.** `WriteDoorTest.underRepeatableReadAKeyThatIsGoneIsNoDuplicate`.

**Cost.** None.
