# The audit trail missed the tables of a statement on a whole schema

Status: fixed

In short: Tables were noted only as their names were looked up.

2027-01-10. Found by an independent model review of rights.

**How it showed.** The search by table missed `GRANT ... ON ALL TABLES`, `REASSIGN OWNED` and `DROP SCHEMA ... CASCADE`.

**Cause.** These name no table. A definition's entry was also made after its first step, and lacked what later ones reached.

**Fix.** Each step's tables are found by comparing the catalog before and after it, which covers the views that a `CASCADE` drops too. Later steps add theirs to the entry (`Users.NoteTables`).

**Test.** `AuditTest.everyTableThatAStatementReadsOrChangesIsListed`.

**Cost.** While the trail is on, each step of a definition looks at every relation twice.
