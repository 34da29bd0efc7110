# A cast of a constant declared no scale

2027-01-05

**How it showed.** After `CREATE TABLE t AS SELECT 0::numeric(9,2) AS x`, or the same with `NULL`, an insert of 1.005 failed with 22003. PostgreSQL rounds it, since the scale was declared.

**Cause.** The binder folds a constant, and the mark that [a cast with a scale leaves](table-from-a-query-rounds-later-inserts.md) went with it.

**Fix.** `DeclaredScales` watches the folding, and remembers which literals came of marked casts.

**Test.** `ValuesTest.aCastOfAConstantDeclaresAScaleToo`.

**Cost.** None. A scale is still not followed through `VALUES` or a scalar subquery. Such a column refuses further digits, like any computed one.
`ValuesTest.soDoesOneInValues` shows that, and is expected to fail.
