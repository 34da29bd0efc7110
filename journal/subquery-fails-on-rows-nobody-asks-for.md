# A subquery failed on rows that nobody asks for

2027-01-05. Fixed, but for some forms in a recursion, and in a long chain.

**How it showed.** These failed with 22012 if some `x` was 0, though PostgreSQL never meets that row:

```sql
SELECT CASE WHEN k > 5 THEN (SELECT max(1 / x) FROM t) END FROM t;             -- no k is over 5
SELECT (SELECT max(10 / b.x) FROM t b WHERE b.k = a.k) FROM t a WHERE k = 2;   -- x is 0 only where k is not 2
SELECT (SELECT count(*) FROM t b WHERE b.x > a.k AND 10 / b.x > 1) FROM t a;   -- the correlation is the guard
```

So did a subquery with several rows that no outer row reached, with 21000.

**Cause.** A subquery runs once, as a join, for all keys.

**Fix.** After an error in a value, the query starts over on a careful plan (`CarefulSubqueries`). `GuardLookups` works out which outer rows read a subquery's value, through
`CASE`, `COALESCE`, `AND` and `OR`, and `Askers` puts a semi join with those rows beneath each step of the subquery that the statistics do not clear. Under `ORDER BY` and `LIMIT` only the rows that are kept ask.
An error that is asked for comes again in the second run.

A recursion's rows cannot be read twice. There the subquery skips its rows that fail, and an anti join raises the error if an outer row would have met one (`FailingRowsApart`).

Timing must not decide whether the second run is possible. So if rows can leave before the subquery is done, the gateway remembers them, and changes plans before they get too many. If two plans could
give different rows (a `LIMIT`, ties), the careful plan is used from the start, and `EXPLAIN` shows it.

| option | why not |
|---|---|
| The careful plan always | It reads the outer rows again, for queries that are answered without it. |
| An error as a value of each key | Every operator and format would have to carry one. |

**Tests.** `sql/unasked.sql`, `RandomSubqueries` in `SameAsPostgresTest`, and `UnaskedRowsTest` for rows that have been sent.

**Cost.** A query that does fail in a value runs twice, if it has a subquery or a joined view that could fail. One that streams a large result beside such a subquery starts over once, and one with a `LIMIT` or a sealed sort
may read its outer rows twice. A plan whose subqueries the statistics clear is as it was.

**What an independent review found.** No row was lost or doubled in 1,200 simulated runs with faults, repeated rows, slow clients and stored results. `FallingBackTest` keeps some of them. Three things were wrong.

- A query that `EXPLAIN` called sealed moved to a careful plan with a barrier once it had sent 64 MB, though nothing had failed, and then waited for a late outer partition.
  Now such a query starts on the careful plan, and is labelled so. If it only joins a grouped view, which PostgreSQL works out in full, it keeps its label and moves only after an error, which stands if it comes after 64 MB.
- Nearly one in five TPC-DS queries took the careful plan from the start, for their sealed `ORDER BY` and `LIMIT`. One read tables in 244 places in place of 6.
  Now a sorted result of at most 1,000 rows that has a barrier anyway is held back until its last row, and so can always start over. The cost is that its first rows come no sooner than that.
- After starting over, `EXPLAIN ANALYZE` showed the first plan's steps, without figures (`UnaskedRowsTest.explainAnalyzeShowsThePlanThatGaveTheRows`).

**What stays open.** `FailingRowsApart` reaches a subquery's conditions and values, but not a total that overflows, or what lies beneath a join or another subquery in it
(`UnaskedRowsTest.aNestedSubqueryInARecursiveTermMeetsOnlyTheRowsThatAreAskedFor`, which is expected to fail). Nothing is done inside a recursion with `USING KEY`, where timing decides which rows ask.
Nor for the later ones of about seven subqueries that can fail and that each depend on the one before, since each doubles the careful plan. `UnaskedRowsTest` has a test for each of these too.
