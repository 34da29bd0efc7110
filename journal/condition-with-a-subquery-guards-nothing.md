# A condition with a subquery guarded nothing

2027-01-05

**How it showed.** `WHERE pieces > (SELECT min(pieces) FROM t) AND 10 / pieces > 1` failed with 22012, and so did `pieces = 0 OR 10 / pieces IN (SELECT ...)`.

**Cause.** All plain conditions were applied before any with a subquery. And the operand of IN became a join's condition, outside its OR or CASE.

**Fix.** A plain condition goes ahead of a subquery only if no values could make it fail; the rewriter still moves those that the statistics clear. Inside AND, OR, CASE and
COALESCE, a `SubqueryGuard` makes NULL whatever the subquery's join works out from a row that does not get there, if that could fail. The outer values that a
subquery is joined with are taken only from rows that do get there, and only those fail if it has several rows.

**Tests.** `sql/guards.sql`; `Idioms` in the query fuzzer.

**Cost.** A condition that can fail is tried later than before. If it is a join's only equality, as in `FROM a, b WHERE a.k IN (...) AND 10 / a.k = b.k`, it is no key at first.
`KeysForProducts` makes it one where the subquery could move down to its own table. Otherwise all pairs are tried: write the equality in ON, or before the subquery.

What a subquery works out from its own tables is [still not guarded](subquery-fails-on-rows-nobody-asks-for.md).

**What an independent review found.** Each guarded operand is a column that reads all those before it, and `Bounds` and `Estimates` followed every path to them. So a CASE or an OR of
twenty `x + 1 IN (SELECT ...)` was planned for minutes. Both now remember the columns that they have met (`ValuesTest.aLongChainOfGuardedSubqueriesIsPlanned`).
