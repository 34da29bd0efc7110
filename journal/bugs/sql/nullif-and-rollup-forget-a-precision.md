# A table made through NULLIF or ROLLUP forgot a precision

Status: fixed

In short: our own NULLs were taken for ones that the query had written.

2027-01-10. This was a lead from [an earlier fix](copied-table-forgets-a-times-precision.md). `CREATE TABLE AS SELECT nullif(seen, ...)` of a `TIMESTAMP(0)` kept later fractions, where PostgreSQL rounds them.

**Cause.** Both are spelled as a `CASE` with a NULL. A written NULL declares nothing, in PostgreSQL too, so it took the precision away.

**Fix.** `Library.absent` makes a NULL that `DeclaredScales` passes over. Lengths and decimals' scales follow the same rule, but `NULLIF` of a `VARCHAR(n)` is a `TEXT`, as in PostgreSQL.

**Test.** The end of `columns.sql`.
