# A copy of the past with an enum always conflicted

Status: fixed

In short: the catalog took the enum's earlier form for a race.

2027-01-10. An independent model review of new SQL ran `CREATE TABLE AS ... AS OF` after `ADD VALUE`, and got `40001` however often it repeated that. [The earlier fix](enum-of-the-past-is-another-type.md) had covered only `INSERT`.

**Fix.** The new column takes the form that the enum has in the statement's snapshot, or is a text if the enum is gone.

**Test.** `UserFunctionsTest.rowsFromBeforeAnEnumGrewAreOfItsType`. It was not run without the fix, but the reviewer's script was.
