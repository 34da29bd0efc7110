# An advisory lock was taken at Bind

Status: fixed

In short: opening a portal made its calls.

2027-01-10. Found by an independent model review of earlier leads.

**How it showed.** A portal that was never executed took its lock, or ended the session that it named. A Describe started a `BACKUP` likewise.

**Cause.** A query is opened at its Bind, for the snapshot.

**Fix.** A statement with effects is only described until its Execute.

**Test.** `WriteDoorTest.nothingTakesEffectBeforeItsExecute`.

**Cost.** Such a query reads the snapshot of its Execute.
