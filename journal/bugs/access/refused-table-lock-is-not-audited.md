# LOCK TABLE was missing from the audit trail

Status: fixed

In short: Only the lookup of its table was recorded, and only if that failed.

2027-01-10. Found by an independent model review of the structure of the code.

**How it showed.** A lock that held up every writer was in no entry. Nor was one that was not to be had.

**Cause.** The session carries out the statement, and the trail stands before the transaction.

**Fix.** `Transaction.run` takes such a statement whole, so it is recorded once, with its own text and its outcome.

**Test.** `AuditTest.aLockIsRecordedWithItsOutcome`.
