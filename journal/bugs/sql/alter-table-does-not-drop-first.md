# ALTER TABLE did not drop first

Status: fixed

In short: Actions ran as written, so a new check could be dropped by its own statement.

2027-01-10. Found by an independent model review of earlier leads.

**How it showed.** `ADD CONSTRAINT c ..., DROP CONSTRAINT IF EXISTS c` left no check.

**Cause.** PostgreSQL sorts the actions into passes.

**Fix.** `AlterPasses`. Dropping first of all would have been wrong: a `USING` may read a column that the statement drops, so new values are worked out before that. A table's only column is dropped after the new ones come.

**Test.** `alter.sql`, beside PostgreSQL.
