# The check of keys showed its work on hidden rows

Status: fixed

In short: Internal queries looked up no names, and so hid nothing.

2027-01-10. Found by an independent model review of the structure of the code.

**How it showed.** A user under a policy inserted 70,000 rows. `system.queries` then showed her the tasks and processor time of a scan of the whole table.

**Cause.** What a statement hides was noted as its names were looked up. `StatementSnapshot.again` began with none.

**Fix.** Every query that is started on it hides its work from all but admins. `ADD UNIQUE` also withholds the duplicate from an owner who is under the table's policies.

**Test.** `PoliciesOnAClusterTest.aCheckOfKeysShowsNothingOfHiddenRows`.

**Cost.** Only admins see the progress of a check of constraints, or of a conversion.
