-- One query to a line. Each is a place where other SQL engines silently give another answer, or fail.
-- A cast binds more tightly than division and comparison.
SELECT 7/2::float8, id/2::float8 FROM a
SELECT id FROM a WHERE ts > '2025-01-01'::timestamp
-- Folded constants are checked.
SELECT 2147483647 + 1
SELECT id FROM a WHERE id > 2147483647 + 1
SELECT 9223372036854775807 * 2
SELECT 40000::smallint
-- An ungrouped column is an error, not any value.
SELECT k, id FROM a GROUP BY k
-- Casts round, and a bare NUMERIC keeps the fraction.
SELECT 2.7::int, (-2.5)::int, 2.5::float8::int, 2.75::numeric, d::numeric, d::int, f::numeric FROM a
-- A variance is not a difference of rounded squares.
SELECT variance(1000000000000 + id), stddev_pop(1000000000000 + id) FROM a
SELECT round(variance(1e9::float8 + id)::numeric, 3) FROM a
-- A guard stays ahead of the division that it guards.
SELECT id FROM (SELECT * FROM a WHERE i <> 0) q WHERE 10 / i > 1
SELECT id FROM a WHERE CASE WHEN i <> 0 THEN 10 / i > 1 END
SELECT q.id FROM (SELECT * FROM a WHERE i <> 0) q JOIN b USING (k) WHERE 10 / q.i > 1
-- A sum that is widened can still move past a join.
SELECT b.k, sum(a.s), sum(a.i), sum(a.d), avg(a.i) FROM a JOIN b ON a.k = b.k GROUP BY b.k
-- NOT IN of several columns, and correlated IN, with NULLs.
SELECT id FROM a WHERE (i, s) NOT IN (SELECT i, s FROM c)
SELECT id, (i, s) NOT IN (SELECT i, s FROM c WHERE c.id < 3) FROM a
SELECT id, i IN (SELECT s FROM b WHERE b.k = a.k), i NOT IN (SELECT s FROM b WHERE b.k = a.k) FROM a
-- Recursion must be linear and monotone.
WITH RECURSIVE r(n) AS (SELECT 1 UNION SELECT max(n) + 1 FROM r) SELECT * FROM r
WITH RECURSIVE r(n) AS (SELECT 1 UNION SELECT r.n + q.n FROM r, r q) SELECT * FROM r
WITH RECURSIVE r(n) AS (SELECT 1 UNION SELECT id FROM a WHERE id NOT IN (SELECT n FROM r)) SELECT * FROM r
-- 38 digits, microseconds, and sums and averages wider than their argument.
SELECT 12345678901234567890123456789012345678::numeric(38,0), timestamp '2024-01-01 00:00:00.123456'
SELECT sum(2147483647), avg(id) FROM a
-- CASE does not pad, names fold to lower case, NULLs sort last, and text is UTF-8.
SELECT id, CASE WHEN p THEN 'a' ELSE 'long' END || '.', 'Zoë 𝄞', 1::int8, 'x'::text FROM a
SELECT ID, I FROM A ORDER BY I, Id
SELECT date_trunc('month', ts), now() IS NULL, ts + interval '1 day' FROM a
-- A correlated subquery in the condition of an outer join.
SELECT a.id, b.id FROM a LEFT JOIN b ON EXISTS (SELECT 1 FROM c WHERE c.k = a.k AND c.i = b.i)
SELECT a.id, b.id FROM a LEFT JOIN b ON a.k = b.k AND b.id = (SELECT max(id) FROM b n WHERE n.k = a.k)
SELECT a.id, b.id FROM a LEFT JOIN b ON a.k = b.k AND b.i NOT IN (SELECT i FROM c WHERE i > 0) AND a.s IN (SELECT s FROM c)
SELECT a.id, b.id FROM a LEFT JOIN b ON a.i NOT IN (SELECT s FROM c WHERE s > 1) AND b.k = 1 OR b.id < (SELECT count(*) FROM c WHERE c.k > a.k)
SELECT a.id, b.id FROM a LEFT JOIN b ON a.i NOT IN (SELECT s FROM c WHERE s > 1) AND b.k = 1
SELECT a.id, b.id, c.id FROM a RIGHT JOIN b ON a.k = b.k AND NOT EXISTS (SELECT 1 FROM c WHERE c.id < a.id AND c.s = b.s) LEFT JOIN c ON c.id = (SELECT min(n.id) FROM c n WHERE n.k = a.k)
SELECT id, (SELECT count(b.id) FROM a LEFT JOIN b ON a.k = b.k AND b.i > (SELECT min(i) FROM b n WHERE n.k = c.k)) FROM c
