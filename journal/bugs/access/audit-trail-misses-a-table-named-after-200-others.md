# The audit trail missed a table that was named after 200 others

Status: fixed

In short: An entry's list of tables stopped at 200, and did not say so.

2027-01-10. Found by an independent model review of the structure of the code.

**How it showed.** A reader named 200 temporary tables first, and her read of another was in no entry.

**Cause.** `StatementTrace` dropped the rest.

**Fix.** It keeps all. An entry with over 1,000 goes on in further rows, so that no value grows too large to store.

**Test.** `AuditTest.everyTableThatAStatementReadsOrChangesIsListed`.
