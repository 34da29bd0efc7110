# An old snapshot kept a policy's old function

Status: fixed

**How it showed.** A policy `USING (ok(region))` was tightened with `CREATE OR REPLACE FUNCTION`. An open `REPEATABLE READ` block went on reading by the old body.

**Cause.** Such a block obeys the policies of both its snapshot and the present, but binds both with the snapshot's functions and views.

**Fix.** If any of those beneath a policy has changed since, the read gets `40001`. Binding the new body was set aside, since it may name tables that the snapshot lacks. Test: `UserFunctionsTest.anOldSnapshotDoesNotReadByAPolicysOldFunction`.
