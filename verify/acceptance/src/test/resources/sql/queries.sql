-- One query to a line. Tideline must give PostgreSQL's column names and rows, or its SQLSTATE.

-- Joins
SELECT c.id, a.id, b.id FROM c, a RIGHT JOIN b ON a.i = b.i AND a.id < 5
SELECT * FROM c JOIN b USING (k, i)
SELECT * FROM c FULL JOIN b USING (i)
SELECT i, c.i, b.i FROM c RIGHT JOIN b USING (i)
SELECT * FROM (SELECT id, k FROM a) p NATURAL LEFT JOIN (SELECT k, t FROM c) q
SELECT a.id, b.id, c.id FROM a LEFT JOIN (b JOIN c ON b.k = c.k) ON a.i = c.i
SELECT a.id, q.one FROM a LEFT JOIN (SELECT 1 AS one, i FROM c) q ON a.i = q.i
SELECT count(*) FROM a CROSS JOIN b
SELECT p.id, q.id FROM x p JOIN x q ON p.f = q.f AND p.l = q.i
SELECT c.id, q.n FROM c, LATERAL (SELECT count(*) AS n FROM a WHERE a.i = c.i) q
SELECT c.id, q.total FROM c LEFT JOIN LATERAL (SELECT a.id + c.id AS total FROM a WHERE a.i = c.i) q ON q.total > 20
SELECT c.id FROM c, (SELECT c.id) q
SELECT a.id, b.id FROM a JOIN b ON a.k = b.k AND b.i IN (SELECT i FROM c)

-- Grouping
SELECT count(*), count(i), sum(i), min(t), max(ts), bool_or(p), avg(f) FROM nothing
SELECT k, count(*) FROM nothing GROUP BY k
SELECT 1 FROM nothing HAVING true
SELECT 1 FROM a GROUP BY ()
SELECT DISTINCT 1 FROM nothing
SELECT i + 1 AS j, count(*) FROM a GROUP BY j
SELECT i + 1 AS i, count(*) FROM a GROUP BY i
SELECT (i + 1) * 2, k, sum(d) + k FROM a GROUP BY i + 1, 2
SELECT 'all' AS label, count(*) FROM a GROUP BY 1
SELECT * FROM c GROUP BY 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12
SELECT ts::date, count(*) FROM a GROUP BY ts::date HAVING ts::date = '2026-01-01'
SELECT k, count(DISTINCT i), count(DISTINCT t), sum(DISTINCT d), count(*), max(DISTINCT l) FROM a GROUP BY k
SELECT count(DISTINCT i), avg(DISTINCT s), count(*) FROM nothing
SELECT i, count(*) FILTER (WHERE p), sum(7 / s) FILTER (WHERE s <> 0), count(DISTINCT t) FILTER (WHERE k > 0) FROM a GROUP BY i
SELECT i, p, grouping(i, p), count(*) FROM a GROUP BY CUBE (i, p)
SELECT k, i, t, sum(d) FROM a GROUP BY k, ROLLUP ((i, t))
SELECT i, t, count(DISTINCT k) FROM a GROUP BY GROUPING SETS ((i, t), (i), (), ()) HAVING grouping(t) = 1
SELECT i, count(*) FROM nothing GROUP BY ROLLUP (i)
SELECT f, count(*) FROM x GROUP BY f
SELECT bit_and(i), bit_or(l), every(p), variance(d), stddev(f), min(w), max(dt), count(NULL), count(1) FROM a
SELECT id FROM a WHERE count(*) > 1
SELECT sum(count(*)) FROM a
SELECT k FROM a GROUP BY k ORDER BY i
SELECT k FROM a GROUP BY 2
SELECT count(*) FROM a GROUP BY 1
SELECT sum(t) FROM a

-- Order
SELECT id FROM a ORDER BY i DESC, t NULLS FIRST, id LIMIT 9 OFFSET 3
SELECT id AS k FROM a ORDER BY k DESC
SELECT id FROM a ORDER BY ts - dt, -id OFFSET 30 LIMIT 4
SELECT id FROM a ORDER BY id OFFSET 2 ROWS FETCH FIRST 3 ROWS ONLY
SELECT id FROM a ORDER BY id LIMIT ALL
SELECT id FROM a ORDER BY id LIMIT 0
SELECT id, id FROM x ORDER BY f, t DESC, w, id
SELECT k FROM a GROUP BY k ORDER BY count(*) DESC, k
SELECT DISTINCT i + 1 FROM a ORDER BY i + 1
SELECT DISTINCT i FROM a ORDER BY k
SELECT count(*) FROM (SELECT * FROM a LIMIT 7) q
SELECT count(*), count(DISTINCT id), count(DISTINCT id + 1) FROM (SELECT * FROM a LIMIT 7) q
WITH few AS (SELECT id FROM a LIMIT 5) SELECT count(*) FROM few p JOIN few q USING (id)
WITH q AS (SELECT * FROM a) SELECT id FROM q ORDER BY k, id LIMIT 3

-- Sets
SELECT i FROM a UNION SELECT d FROM b ORDER BY i
SELECT NULL UNION ALL SELECT 1 UNION ALL SELECT '2'
SELECT i, t FROM a EXCEPT ALL SELECT i, t FROM b INTERSECT SELECT i, t FROM a
(SELECT id FROM a ORDER BY id LIMIT 2) UNION ALL (SELECT id FROM b ORDER BY id DESC LIMIT 2)
SELECT i FROM a UNION SELECT i, k FROM b
SELECT i FROM a UNION SELECT t FROM b
VALUES (1, 'a'), (2.5, NULL) ORDER BY column1 DESC
SELECT * FROM (VALUES (1), ((SELECT max(id) FROM a)), (NULL)) v (n)
SELECT v.n, a.id FROM (VALUES (1, 2), (3, 4)) v (n) JOIN a ON a.i = v.n

-- Subqueries
SELECT id FROM a WHERE i NOT IN (SELECT i FROM b)
SELECT id FROM a WHERE i NOT IN (SELECT i FROM nothing)
SELECT id FROM a WHERE i NOT IN (SELECT k FROM c)
SELECT id FROM a WHERE (i, s) NOT IN (SELECT i, s FROM c)
SELECT id FROM a WHERE i NOT IN (SELECT i FROM b WHERE b.k = a.k)
SELECT id, i IN (SELECT i FROM b WHERE b.k = a.k), i > ALL (SELECT i FROM c WHERE c.k < a.k), '1' IN (SELECT i FROM c) FROM a
SELECT id FROM a WHERE NOT EXISTS (SELECT * FROM b WHERE b.i = a.i AND b.id <> a.id LIMIT 1)
SELECT id FROM a WHERE EXISTS (SELECT count(*) FROM b WHERE b.id = a.id + 100)
SELECT id FROM a WHERE EXISTS (SELECT 1 FROM nothing) OR p
SELECT id, (SELECT count(*) + 1 FROM b WHERE b.i = a.i), (SELECT coalesce(max(id), -1) FROM b WHERE b.i < a.i) FROM a
SELECT id, (SELECT count(*) FROM b WHERE b.i = a.i HAVING count(*) < 2), (SELECT count(*) FROM b WHERE b.i = a.i GROUP BY b.i) FROM a
SELECT id, (SELECT sum(b.id * a.k) FROM b), (SELECT a.id), (SELECT count(*) FROM b WHERE a.p) FROM a
SELECT id FROM c WHERE EXISTS (SELECT 1 FROM b WHERE b.k = c.k AND NOT EXISTS (SELECT 1 FROM a WHERE a.i = b.i AND a.s = c.s))
SELECT k, (SELECT count(*) FROM b WHERE b.k = a.k) FROM a GROUP BY k HAVING count(*) > (SELECT count(*) FROM c WHERE c.k = a.k)
SELECT (SELECT max(id) FROM b WHERE b.k = a.k), count(*) FROM a GROUP BY 1
SELECT k, (SELECT count(*) FROM b WHERE b.i = a.i) FROM a GROUP BY k
SELECT sum((SELECT count(*) FROM b WHERE b.i = a.i)) FROM a
SELECT (SELECT id FROM b)
SELECT (SELECT id FROM b WHERE b.k = a.k) FROM a
SELECT (SELECT id FROM b WHERE b.k = a.k + 100), (SELECT p FROM b WHERE b.id = a.id), (SELECT id FROM nothing) FROM a
SELECT (SELECT id, k FROM c)
SELECT id FROM a WHERE i IN (SELECT i, k FROM c)
SELECT id FROM a WHERE i = (SELECT i FROM b ORDER BY i DESC NULLS LAST LIMIT 1)

-- Common tables and recursion
WITH a AS (SELECT id FROM a WHERE p), b (n) AS MATERIALIZED (SELECT count(*) FROM a) SELECT * FROM a, b
SELECT (WITH q AS (SELECT * FROM b WHERE b.k = c.k) SELECT count(*) FROM q) FROM c
WITH RECURSIVE n (v) AS (SELECT 1 UNION ALL SELECT v + 1 FROM n WHERE v < 100) SELECT sum(v) FROM n
WITH RECURSIVE n (v) AS (VALUES (0) UNION SELECT DISTINCT a.i FROM a JOIN n ON a.k = n.v) SELECT v FROM n
WITH RECURSIVE n (v, cost) AS (SELECT 1, 0::numeric UNION ALL SELECT v + 1, cost + 0.25 FROM n WHERE v < 5) SELECT * FROM n
WITH RECURSIVE n (v, path) AS (SELECT 1, '1' UNION SELECT id, path || '/' || id FROM n JOIN b ON b.k = n.v AND id > v) SELECT * FROM n
WITH RECURSIVE n (v) AS (SELECT 1 UNION SELECT v + 1 FROM n WHERE v IN (SELECT id FROM c) AND v NOT IN (SELECT 5)) SELECT * FROM n
WITH RECURSIVE plain AS (SELECT 1 UNION SELECT 2), more AS (SELECT * FROM plain) SELECT * FROM more
WITH RECURSIVE n (v) AS (SELECT 1 UNION SELECT max(v) + 1 FROM n) SELECT * FROM n
WITH RECURSIVE n (v) AS (SELECT 1 UNION SELECT p.v + q.v FROM n p, n q WHERE p.v < 9) SELECT * FROM n
WITH RECURSIVE n (v) AS (SELECT 1 UNION SELECT id FROM a WHERE id NOT IN (SELECT v FROM n)) SELECT * FROM n
WITH RECURSIVE n (v) AS (SELECT 1 UNION SELECT id FROM a LEFT JOIN n ON v = id) SELECT * FROM n
WITH RECURSIVE n (v) AS (SELECT v FROM n UNION SELECT 1) SELECT * FROM n
WITH RECURSIVE n (v) AS (SELECT 1 EXCEPT SELECT v FROM n) SELECT * FROM n

-- Without FROM
SELECT 1 WHERE false
SELECT count(*) FILTER (WHERE true), 1 IS DISTINCT FROM (SELECT max(id) FROM c) WHERE true GROUP BY () HAVING true
SELECT 1 HAVING true UNION ALL SELECT id FROM c WHERE EXISTS (SELECT 1 WHERE c.p)

-- Corners of the grammar, and of when errors arise
SELECT 1 AS "from", 2 AS from, 3 as where
SELECT c.id FROM c JOIN b ON c.id = b.id JOIN a ON a.id = b.id LEFT OUTER JOIN x ON true AND x.id = 1
SELECT * FROM ((SELECT 1 AS v) UNION (SELECT 2)) q
((SELECT id FROM c)) ORDER BY id
SELECT id FROM c WHERE id IN ((SELECT 1))
SELECT id FROM c WHERE id IN ((SELECT 1), 2)
SELECT id FROM c WHERE id IN (VALUES (1), (2))
SELECT id FROM c WHERE (id, k) IN ((1, 0), (2, 1))
SELECT id FROM c WHERE id IN (WITH q AS (SELECT 1 AS v) SELECT v FROM q)
SELECT id FROM c WHERE (SELECT true)
SELECT (SELECT 1) + 1, (SELECT 1) IS NULL, (SELECT 1) IN (1), - (SELECT 1), (SELECT 'a') || 'b', (SELECT 1) BETWEEN 0 AND 2, (SELECT 'a') LIKE 'a'
SELECT ((SELECT 1)), coalesce((SELECT NULL::int), 2), CAST((SELECT 1) AS text), NOT (SELECT false)
SELECT ALL id FROM c
SELECT count(ALL i), sum(ALL - i), count(DISTINCT (i)) FROM a
SELECT id FROM c UNION DISTINCT SELECT 1
SELECT id FROM c ORDER BY id FETCH FIRST ROW ONLY
SELECT id FROM c ORDER BY id LIMIT 1.5
SELECT id FROM c ORDER BY (1) DESC
SELECT id FROM c ORDER BY -1
SELECT k FROM c GROUP BY (k)
SELECT k, i FROM c GROUP BY (k, i)
SELECT k FROM c GROUP BY ALL k
SELECT k AS z, count(*) FROM c GROUP BY ROLLUP (1)
SELECT 5 AS z, 5, count(*) FROM c GROUP BY ROLLUP (1), k
SELECT k + 1, k FROM c GROUP BY ROLLUP (k, k + 1)
SELECT coalesce(t, 'all'), grouping(t) FROM c GROUP BY ROLLUP (t) ORDER BY grouping(t), 1
SELECT p = id IN (1, 2), p <> i IS NULL, p = NOT p FROM c
SELECT i IS NULL = p, i IS NULL IS NULL, p IS TRUE = p FROM c
SELECT -2147483648::int
SELECT - 2147483648 - 1, -(2147483648), -(-2147483648)
SELECT 007, 1e0, 1E+2, 00.10, 1e-40
SELECT 1 / 3::numeric * 3, 2 / 3.0 = 0.66666666666666666667, round(1 / 7.0, 18), 1e-20 / 3
SELECT ts + interval '1' day - interval '-2' hour, ts + interval '10 s', ts + interval '1 quarter' FROM c
SELECT ts + interval '-1 day 2 hours', ts + interval '1 day -02:00' FROM c
SELECT extract('year' FROM dt), extract(YEAR FROM dt) / 7, extract(epoch FROM dt) FROM c
SELECT max(ts) - min(ts) > interval '1 day' FROM a
SELECT position(t IN t || 'x'), position('a' || 'b' IN t) FROM c
SELECT nullif(NULL, 1), nullif(1, NULL), coalesce(NULL, NULL), greatest('a', 'b'), CASE WHEN NULL THEN 1 END
SELECT NULL = NULL, NULL IS NULL, NULL IN (1), 1 IN (NULL), NULL BETWEEN 1 AND 2, NULL AND false, 'a' < 'b', NULL + 1
SELECT 3 BETWEEN SYMMETRIC 5 AND 1, 3 NOT BETWEEN 5 AND 1
SELECT CASE (SELECT 1) WHEN 1 THEN 'x' END, CASE id + 1 WHEN 2 THEN 1 END FROM c
SELECT CASE count(*) WHEN 7 THEN 'x' WHEN 8 THEN 'y' END, CASE sum(id) OVER () WHEN 1 THEN 1 WHEN 28 THEN 2 END FROM c GROUP BY id
SELECT q.* FROM (SELECT 1, 2) q
SELECT 1 FROM c AS q (z) WHERE z = 1
SELECT * FROM c NATURAL JOIN nothing
SELECT d % 0.3, l % 0.7, 5 % -3, d / 3, 100 * d / nullif(w, 0) FROM a
SELECT round(d / 2, 18)::text, 1.50::numeric::text, sum(d)::text FROM c GROUP BY d
SELECT "count"(*), "ID" FROM c
SELECT "" FROM c
SELECT "*" FROM c
SELECT sum(id) OVER (ORDER BY id ROWS UNBOUNDED PRECEDING) - 1, id - lag(id) OVER (ORDER BY id) + 1 FROM c
WITH RECURSIVE n AS (SELECT 1 AS v UNION ALL SELECT v + 1 FROM n WHERE v < 3), m AS (SELECT v FROM n UNION SELECT m.v + n.v FROM m, n WHERE m.v < 9) SELECT * FROM m
WITH RECURSIVE n (v) AS (SELECT 1 UNION (WITH z AS (SELECT * FROM n) SELECT v + 1 FROM z WHERE v < 3)) SELECT * FROM n
WITH q AS (SELECT id FROM a LIMIT 3), r AS (SELECT * FROM q) SELECT count(*) FROM r JOIN q USING (id)
WITH q AS (SELECT id FROM a LIMIT 1) SELECT count(DISTINCT v) FROM (SELECT (SELECT id FROM q WHERE c.id > 0) AS v FROM c) z
SELECT count(*) FROM c, LATERAL (SELECT id FROM a WHERE a.k = c.k OFFSET 1) z
SELECT (SELECT 7 / b.i FROM b WHERE b.id = c.id AND c.id > 100) FROM c
SELECT (SELECT 7 / b.i FROM b WHERE b.id = c.id + 100) FROM c
SELECT trim('both', 'h'), trim(t, 'a'), trim(FROM t), trim(LEADING t) FROM c
SELECT id FROM x WHERE f < (SELECT max(f) FROM x)
SELECT id FROM x WHERE f >= (SELECT min(f) FROM x WHERE f >= 0)
SELECT id FROM x WHERE t < (SELECT max(t) FROM a) AND t > (SELECT min(t) FROM x)
SELECT id FROM x WHERE w <= (SELECT max(w) FROM x WHERE id < 9) AND ts > (SELECT min(dt) FROM a)
SELECT id FROM x WHERE f <= (SELECT max(l) FROM x) AND d > (SELECT min(s) FROM a)
SELECT id FROM a WHERE i < (SELECT max(i) FROM nothing)
SELECT id FROM x WHERE NOT EXISTS (SELECT 1 FROM x y WHERE y.t > x.t)
SELECT id, i IN (SELECT s FROM b), t NOT IN (SELECT t FROM c), f IN (SELECT f FROM nothing), EXISTS (SELECT 1 FROM b WHERE a.i > 1) FROM a
SELECT k, count(*) IN (SELECT i FROM b), (SELECT count(*) FROM c WHERE (a.k IN (SELECT s FROM b)) OR c.p) FROM a GROUP BY k
