# A subquery fails on rows that nobody asks for (open)

2027-01-05

**How it shows.** These fail with 22012 if some `x` is 0, though PostgreSQL never meets that row:

```sql
SELECT CASE WHEN k > 5 THEN (SELECT max(1 / x) FROM t) END FROM t;             -- no k is over 5
SELECT (SELECT max(10 / b.x) FROM t b WHERE b.k = a.k) FROM t a WHERE k = 2;   -- x is 0 only where k is not 2
```

It is always an error, never a wrong answer. `nullif(x, 0)`, or a condition inside the subquery, avoids it.

**Cause.** A subquery runs once, as a join, for all keys.

**Why it is open.** The cure is to join the subquery with the outer rows that ask for it before anything in it that can fail. That reads the outer query twice, and the binder
cannot tell what can fail: without statistics, any `a + b` can. Done for all such subqueries, it would change the plans and the waits of many that are answered today. It was not tried.

**Test.** `SameAsPostgresTest.aSubqueryMeetsOnlyTheRowsThatAreAskedFor`, which is expected to fail.

**More forms**, from an independent review. No fix was tried.
- A condition that refers to the enclosing query guards nothing: `(SELECT count(*) FROM a WHERE a.k = o.id AND 10 / a.k > 1)` fails on a zero that no outer row matches.
  `OpenDifferencesTest.aCorrelationGuardsTheConditionsAfterIt` is expected to fail. One such query, with a join and another subquery inside, passed at 82c65289 because its join happened to drop the zeros first, and now fails.
- A subquery that reads two items of the `FROM` clause does not guard a later join equality, as in `a.k IN (SELECT id FROM c z WHERE z.id <> o.id) AND 10 / a.k = c.id`. That has no test.
