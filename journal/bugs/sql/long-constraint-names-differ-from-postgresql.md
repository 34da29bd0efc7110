# Long constraint names differed from PostgreSQL's

Status: fixed

In short: We cut a name's end, where PostgreSQL cuts the longer of its two parts.

2027-01-10. Found by an independent model review of a week's ordinary work.

**How it showed.** A migration's `DROP CONSTRAINT IF EXISTS` missed the key.

**Cause.** We cut at 56 characters, and looked for a clash only in the same table.

**Fix.** `ConstraintNames` counts bytes, and numbers a name that any table of the schema has.

**Test.** `constraints.sql`, beside PostgreSQL.
