# A policy took a name for an inner relation's

Status: fixed

In short: two more ways for a subquery to take over a name of the policy's own row.

2027-01-10. Found by a model reading the binder for twins of [a lost column](policy-that-lost-a-column-showed-every-row.md).

**How it showed.** A policy on `s.t` with `EXISTS (SELECT 1 FROM u t WHERE t.x = s.t.x)` was true of every row. So was one that reads a view, once `CREATE OR REPLACE VIEW` gave that a column named like the table's.

**Cause.** Inside a stored text, a schema was ignored scope by scope, for the sake of very old views. And a view that only policies read may gain columns, which they then saw.

**Fix.** The schema is ignored only if no table in reach has it. A stored text sees just the columns that a view had.

**Test.** `policies.sql`, beside PostgreSQL.

**Cost.** None.
