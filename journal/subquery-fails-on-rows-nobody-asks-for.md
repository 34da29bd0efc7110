# A subquery failed on rows that nobody asks for

2027-01-05. Fixed, but for five rare forms and a view that is written first in a join.

**How it showed.** The documents admitted it, and an independent review of 82c65289 reproduced it. These failed with 22012 if some `x` was 0, though PostgreSQL never meets that row:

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
That reaches beneath joins, unions and other subqueries. It reads only the subquery again, so it also serves from about the seventh in a chain of subqueries, where each semi join would double the plan.
Under `USING KEY` it leaves out the conditions on the best value, so that timing does not decide who asks (`ImprovingValue`).
A view that is joined to a recursion has its failing outputs worked out after the join, as in PostgreSQL (`ValuesAfterJoin`).
The anti join [must see every outer row](an-error-that-was-asked-for-is-lost.md).

A key that can fail, such as `code::int` or a recursion's `n + 1`, is worked out only if the subquery has any row. Asking that met all its rows, so in the careful plan only the outer rows whose key does fail ask.

Timing must not decide whether the second run is possible. So if rows can leave before the subquery is done, the gateway remembers them, and changes plans before they get too many. If two plans could
give different rows (a `LIMIT`, ties), the careful plan is used from the start, and `EXPLAIN` shows it.

| option | why not |
|---|---|
| The careful plan always | It reads the outer rows again, for queries that are answered without it. |
| An error as a value of each key | Every operator and format would have to carry one. |

**Tests.** `sql/unasked.sql`, `RandomSubqueries` in `SameAsPostgresTest`, and `UnaskedRowsTest` for rows that have been sent, `USING KEY` and chains.

**Cost.** A query that does fail in a value runs twice, if it has a subquery or a joined view that could fail. One that streams a large result beside such a subquery starts over once, and one with a `LIMIT` or a sealed sort
may read its outer rows twice. A plan whose subqueries the statistics clear is as it was.
A recursion with `USING KEY` that could send rows early starts on the careful plan, and waits there for the tables of each subquery that could fail.

**What an independent review found.** No row was lost or doubled in 1,200 simulated runs with faults, repeated rows, slow clients and stored results. `FallingBackTest` keeps some of them. Three things were wrong.

- A query that `EXPLAIN` called sealed moved to a careful plan with a barrier once it had sent 64 MB, though nothing had failed, and then waited for a late outer partition.
  Now such a query starts on the careful plan, and is labelled so. If it only joins a grouped view, which PostgreSQL works out in full, it keeps its label and moves only after an error, which stands if it comes after 64 MB.
- Nearly one in five TPC-DS queries took the careful plan from the start, for their sealed `ORDER BY` and `LIMIT`. One read tables in 244 places in place of 6.
  Now a sorted result of at most 1,000 rows that has a barrier anyway is held back until its last row, and so can always start over. The cost is that its first rows come no sooner than that.
- After starting over, `EXPLAIN ANALYZE` showed the first plan's steps, without figures (`UnaskedRowsTest.explainAnalyzeShowsThePlanThatGaveTheRows`).

Later, random queries on shrunken thresholds found a 53200 on moving to the careful plan. Its `LIMIT` on rows without columns counted as a choice that another run might make otherwise
(`FallingBackTest.aLimitOnRowsWithoutColumnsDoesNotKeepAQueryFromGoingOn`).

A second review found that queries under `USING KEY`, which now start on the careful plan, could fail where they had not. A filter stops at a guard that is NULL, but the rows to skip were found by working out
its whole condition as a value, which goes on. Now each guard must be true, and those that cannot fail come first (`UnaskedRowsTest.aGuardThatIsNullStillGuardsUnderUsingKey`).
Of 588 generated queries that failed for a row that PostgreSQL spares, 45 had been answered before. Two of them still fail, as does one more that a later run found, all with a full join inside the subquery.

**What stays open.** These can still fail for a row that nobody asks for. Each gives an error, never a wrong row, and has a test in `UnaskedRowsTest` that is expected to fail.

- In a recursion or late in a long chain, a total that overflows, or an aggregate of one's own that fails. No aggregate can say that it failed without raising the error.
- There too, a subquery that holds a recursion itself. A second copy of that might never end.
- Under `USING KEY`, a subquery whose only guard reads the best value, and is a branch of `OR` or `CASE`. Obeying it would let a worse value ask where the best does not, and so let timing decide.
- Under `USING KEY`, a subquery that holds a full join. **Some of these were answered before this fix.** The usual plan makes a left or inner join of it, and moves conditions down to its inputs, where they guard.
  `FailingRowsApart` passes no condition through a full join, so every failing row beneath it counts as asked for. Simplifying the join first may cure it, and was not tried. Write the left or inner join that is meant.
- Anywhere, a subquery whose own side of the correlation can fail, as in `i.code::int = o.k`, if it also has a `LIMIT`, a join or a nested subquery. What is worked out before that key meets all its rows.
  A semi join beneath the key would try all pairs, and make queries that work today take hours.
- Anywhere, a view's output that can fail, such as `code::int`, if the view is written first in an inner join. Written second, it is spared the rows that match nothing.
  Nothing was tried: it would give a careful plan, and at times another label, to many everyday joins.

A view under a join with a recursion is worked out in full if it has a window or a condition that can fail, and a later `NOT IN` does not guard its outputs. PostgreSQL leaves those to its plan.
