# An error that was asked for was lost, and the answer called final

2027-01-05

**How it showed.** By reading, and then against PostgreSQL. This gave a count, without the rows for which `n` is 0, where it must fail with 22012:

```sql
WITH RECURSIVE r (n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM r WHERE n < 3)
SELECT count(*) FROM (SELECT n FROM r ORDER BY n LIMIT 2) q JOIN a ON a.id > n
WHERE EXISTS (SELECT 1 FROM b WHERE b.k = n AND 10 / b.k > 1 OFFSET 0);
```

**Cause.** Where outer rows cannot be read twice, [a subquery skips its rows that fail](subquery-fails-on-rows-nobody-asks-for.md), and an anti join before it raises the error for any outer row that asks for one.
Three savings took the subquery's rows for complete, and dropped outer rows before that anti join saw them: moving the semi join down, filtering the scan by its keys, and running no pass when it has no rows.

**Fix.** `Join.mayBeACheck` knows such an anti join by its form. No semi join or runtime filter moves beneath it, and its stage runs even if a side is empty (`Pipeline.onlyChecks`).

**Tests.** `sql/unasked.sql`, and `FallingBackTest.aRowThatIsAskedForFailsThoughNothingMatches`.

**Cost.** A `NOT EXISTS` that tests a computed value of both sides for NULL has the same form, and loses those savings too.
