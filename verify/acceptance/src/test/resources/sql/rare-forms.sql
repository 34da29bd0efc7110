-- USING compares as ON does.
SELECT count(*) FROM (VALUES (16777216::real)) x (k) JOIN (VALUES (16777217)) y (k) USING (k)
SELECT count(*) FROM (VALUES (16777217), (16777216)) x (k) NATURAL FULL JOIN (VALUES (16777216::real)) y (k)
-- A column in an IN list has no say in how the constants are read or compared.
SELECT count(*) FROM c WHERE 9007199254740990 + id IN (9007199254740993, id::float8)
SELECT count(*) FROM c WHERE 9007199254740990 + id NOT IN (9007199254740993, 9007199254740995, -id::float8)
SELECT id FROM a WHERE dt IN ('2026-01-02 10:00', ts)
-- A series may end at the end of its type.
SELECT count(*), max(n) FROM c, generate_series(2147483640 + id, 2147483647) n
SELECT count(*), min(n) FROM c, generate_series(-9223372036854775800 - id, -9223372036854775808, -2) n
-- A lateral series draws for each row.
SELECT count(DISTINCT legs) > 1, count(*) FROM (SELECT id, count(*) AS legs FROM a, generate_series(id, id + floor(random() * 1000)::int) GROUP BY id) q
SELECT count(*) BETWEEN 1 AND 39 FROM (SELECT sign(id)::int AS one FROM a) q, generate_series(one, floor(random() * 2)::int) n
-- These draw once, wherever they stand.
WITH drawn AS (SELECT id, k, random() AS r FROM b) SELECT count(DISTINCT (SELECT max(r) FROM drawn WHERE drawn.id > a.id - 100)) FROM a
SELECT count(DISTINCT (SELECT count(*) FROM b WHERE b.id > a.id - 100 AND b.id < (SELECT random() * 25))) FROM a
SELECT id FROM a WHERE EXISTS (SELECT 1 FROM (SELECT k, random() AS r FROM c) q WHERE q.k = a.k AND r < 2)
-- Not valid
SELECT TRIM()
-- These were called wrong.
SELECT p AND k > 1 FROM a GROUP BY p AND k > 1 HAVING p AND k > 1
SELECT id, count(*) OVER (ORDER BY f RANGE '0.5' PRECEDING), count(*) OVER (ORDER BY d RANGE BETWEEN '0.25' PRECEDING AND '1.5' FOLLOWING) FROM a
SELECT cot(0), cot('-0'::float8), cot(f) FROM c
SELECT cot(1e-320), cot(-1e-320), cot(5.562684646268003e-309), cot(1e-300)
SELECT pg_catalog.int4 '1' + 1, pg_catalog.date '2026-01-02' + id FROM c
SELECT id FROM a WHERE EXISTS (SELECT a.* FROM b WHERE b.k = a.id)
SELECT id FROM c WHERE EXISTS (SELECT c.*)
SELECT l.id, l.t FROM c, LATERAL (SELECT c.* FROM b WHERE b.k = c.k) l
SELECT (SELECT o.*) AS k FROM (SELECT k FROM c) o GROUP BY k
SELECT (SELECT c.* FROM b WHERE FALSE) FROM c
SELECT public.c.id, 1::pg_catalog.int4, (k = 1) = p, p = (k = 1), k = 1 IS NULL = p, k = ANY (SELECT 1) = p, p = NOT k = 1 FROM c
-- And these were accepted.
SELECT TRUE = TRUE = TRUE
SELECT id FROM c WHERE 1 < abs(k) + 1 <> p
SELECT CAST(1 AS public.int4)
SELECT nosuch.c.k FROM c
SELECT nosuch.c.* FROM c

-- The column of USING is worked out from the sides' own, and so is grouped if they are.
SELECT l, count(*) FROM (SELECT i AS l FROM a) p LEFT JOIN b USING (l) GROUP BY p.l
SELECT l, count(*) FROM b RIGHT JOIN (SELECT i AS l FROM a) p USING (l) GROUP BY ROLLUP (p.l) HAVING l IS DISTINCT FROM 2
SELECT i, count(*) FROM a FULL JOIN b USING (i) GROUP BY a.i, b.i
SELECT i, count(*) FROM a FULL JOIN b USING (i) GROUP BY a.i
SELECT CASE id WHEN 1 THEN 'a' END, CASE WHEN id = 1 THEN 'a' END, count(*) FROM c GROUP BY ROLLUP (CASE id WHEN 1 THEN 'a' END, CASE WHEN id = 1 THEN 'a' END)
SELECT CASE id WHEN 1 THEN 'a' END, CASE WHEN id = 1 THEN 'a' END, count(*) FROM c GROUP BY CUBE (2, 1)
SELECT upper(CASE c.id WHEN 1 THEN 'a' END), grouping(CASE id WHEN 1 THEN 'a' END), count(CASE id WHEN 1 THEN 'a' END) FROM c GROUP BY ROLLUP (CASE id WHEN 1 THEN 'a' END, k), CUBE (CASE id WHEN 1 THEN 'a' END)
SELECT CASE id WHEN 1 THEN 'a' END, CASE id WHEN 1 THEN 'a' END, count(*) FROM c GROUP BY ROLLUP (1, 2)
SELECT sqrt(99999999999999999::numeric * 100000000000000000)::text, sqrt(999999999999999999::numeric * 1000000000000000000)::text
SELECT (SELECT * FROM (SELECT max(id) AS top FROM c) m), (SELECT m.* FROM (SELECT 1 AS one) m)::text, (SELECT (SELECT * FROM (SELECT 2 AS two) m)) FROM c ORDER BY top
SELECT json_object_keys(to_json(q)) FROM c q (other, more) WHERE other = 1
SELECT json_object_keys(to_json(q)) FROM (SELECT q.* FROM c q (other)) q WHERE other = 1
SELECT coalesce(a.i, b.i), count(*) FROM a FULL JOIN b USING (i) GROUP BY i
SELECT coalesce(a.i, b.i) + 1, count(*) FROM a FULL JOIN b USING (i) GROUP BY ROLLUP (i) HAVING coalesce(a.i, b.i) IS DISTINCT FROM 2
SELECT coalesce(b.i, a.i), count(*) FROM a FULL JOIN b USING (i) GROUP BY i
SELECT count(*), sum(n) FROM (SELECT generate_series(1, 2000000) AS n) q
SELECT k, count(*), min(n) FROM (SELECT k, generate_series(2000000, 1, -2) AS n FROM (VALUES (1), (NULL)) v (k)) q GROUP BY k
SELECT generate_series(2000000, 1, -2) LIMIT 3
SELECT row(2, i)::text, count(*) FROM a GROUP BY row(2, i)
SELECT row(k, i)::text, count(*) FROM a GROUP BY ROLLUP (row(k, i))
SELECT make_date(year => 2020, month => 1, day => 2)
SELECT make_interval(days := 1)
SELECT date 'epoch'
SELECT '{"a": 1}'::jsonb @? '$.a'
SELECT make_interval(0, 1, secs => 2.5, days => i), make_time(min => 2, hour => 1, sec => 3) FROM c
SELECT make_interval(day => 1)
SELECT make_date(year => 2020, day => 2)
SELECT make_interval(days => 1, 2)
SELECT timestamp 'epoch' + l * interval '1 second', 'Epoch'::timestamptz, '  epoch '::date FROM c
SELECT id, v.* FROM a, LATERAL (VALUES ('i', i), ('s', s), ('none', NULL), ('twice', 2 * l)) v (name, amount)
SELECT id, n FROM c LEFT JOIN LATERAL (VALUES (i), (s), (7)) v (n) ON n > 1
SELECT id, (SELECT max(n) FROM (VALUES (i), (s), (k)) v (n)), (VALUES (t)) AS own, 1 IN (VALUES (i), (s)) FROM a
SELECT id, (SELECT n FROM (VALUES (i), (s), (k)) v (n) WHERE n IS NOT NULL LIMIT 1) FROM a
SELECT id, (SELECT string_agg(x, ',') FROM (VALUES (t), ('z'), (upper(t))) v (x)) FROM c
SELECT name, sum(n) FROM a CROSS JOIN LATERAL (VALUES ('a', d), ('b', CASE WHEN i <> 0 THEN 6 / i END)) v (name, n) GROUP BY name
-- Outer columns in set operations.
SELECT a.id, u.* FROM a, LATERAL (SELECT 'k' AS name, a.k AS v UNION ALL SELECT 'i', a.i UNION ALL SELECT t, b.i FROM b WHERE b.k = a.k) u
SELECT a.id, u.v FROM a LEFT JOIN LATERAL (SELECT i AS v FROM b WHERE b.k > a.k UNION SELECT id FROM c WHERE c.i = a.i) u ON u.v > 1
SELECT id, (SELECT count(*) FROM (SELECT i FROM b WHERE b.k = a.k INTERSECT SELECT i FROM c) q) FROM a
SELECT id, (SELECT count(*) FROM (SELECT k FROM b EXCEPT ALL SELECT k FROM c WHERE c.id < a.id) q) FROM a
SELECT id FROM a WHERE EXISTS (SELECT a.i EXCEPT SELECT a.k)
SELECT id FROM a WHERE k NOT IN (SELECT a.i UNION SELECT count(*) FROM b WHERE b.k = a.s)
SELECT id, (SELECT max(v) FROM (SELECT count(*) AS v FROM b WHERE b.k = a.k UNION ALL SELECT NULL UNION ALL SELECT '1') q) FROM a
SELECT id, (SELECT a.k UNION SELECT a.i ORDER BY 1 DESC NULLS LAST LIMIT 1) FROM a
SELECT a.id, u.id FROM a, LATERAL ((SELECT id FROM b WHERE b.k = a.k ORDER BY id LIMIT 2) UNION ALL (SELECT id FROM c WHERE c.k <> a.k ORDER BY id DESC LIMIT 1)) u
SELECT id, (SELECT count(*) FROM c WHERE c.k IN (SELECT a.k UNION ALL SELECT b.k FROM b WHERE b.i = c.i)) FROM a
SELECT v::text, u.* FROM (VALUES (0::float8), ('-0'), ('NaN'), (NULL)) z (v), LATERAL (SELECT v::text UNION SELECT 'x') u
SELECT k, (SELECT sum(v) FROM (SELECT a.k AS v UNION SELECT 1) q) FROM a GROUP BY k
-- Word boundaries.
SELECT t, p, t ~ p, t ~* p, regexp_replace(t, p, '<\&>', 'g'), regexp_match(t, p), regexp_split_to_array(t, p), regexp_count(t, p, 2) FROM (VALUES ('cat'), ('a cat, concat cats_ cat'), (''), (' '), ('éé caté é-cat'), ('Cat  ..'), ('_1 2')) s (t), (VALUES ('\ycat\y'), ('\mc'), ('t\M'), ('\Ya\Y'), ('\y'), ('\Y'), ('^\y'), ('\y$'), ('\m(\w+)\M\s*\m(\w*)'), ('(\w+\y|.)(.*)\y'), ('[a-z ]*\M'), ('.*\m'), ('\yé+\y'), ('(?i)\mCAT'), ('(a|\y)+t'), ('\y^c|$\Y')) p (p)
SELECT 'a b' ~ 'a.*?\y', 'a\y' ~ 'a\\y', 'a b' SIMILAR TO 'a\y%'
SELECT 'a' ~ 'a\y*'
-- to_number.
SELECT t, to_number(t, '99G999G999') FROM (VALUES ('-34,338,492'), ('1,234'), ('12'), (' 7'), ('+1 234'), (NULL)) v (t)
SELECT t, to_number(t, '99G999G999D999G999') FROM (VALUES ('-34,338,492.654,878'), ('0.5'), ('.25'), ('3.')) v (t)
SELECT t, to_number(t, '999999.999999PR') FROM (VALUES ('<564646.654564>'), ('12.5')) v (t)
SELECT t, to_number(t, '9.999999S') FROM (VALUES ('0.00001-'), ('5.01-'), ('5.5+'), ('5.123456789')) v (t)
SELECT t, to_number(t, 'FM9.999999MI') FROM (VALUES ('5.01-'), ('5.01')) v (t)
SELECT t, to_number(t, '9 9 9 9 9 9 . 9 9') FROM (VALUES ('5 4 4 4 4 8 . 7 8')) v (t)
SELECT t, to_number(t, 'S99.99') FROM (VALUES ('.-01'), ('-.01'), ('+1.5')) v (t)
SELECT t, to_number(t, 'L99,999.99') FROM (VALUES ('$1,234.56'), ('1,234.56'), ('€1,234.5'), ('$-12')) v (t)
SELECT t, to_number(t, 'FM9,999') FROM (VALUES ('1,234'), ('1234')) v (t)
SELECT t, to_number(t, '99th') FROM (VALUES ('42nd'), ('1st')) v (t)
SELECT t, to_number(t, 'SG99') FROM (VALUES ('-12'), ('+12'), ('x12')) v (t)
SELECT t, to_number(t, '99PL') FROM (VALUES ('12-'), ('12+'), ('12345')) v (t)
SELECT t, to_number(t, '"No. "000') FROM (VALUES ('No. 12'), ('Né. 007')) v (t)
SELECT t, to_number(t, '') FROM (VALUES ('1')) v (t)
SELECT to_number('abc', '999')
SELECT to_number('', '9')
SELECT to_number('1234', '99.9')
SELECT to_number('-', 'S9')
SELECT id, to_number(to_char(i, 'S999G999'), 'S999G999') = i FROM a
-- A recursive term may name what SEARCH and CYCLE add.
WITH RECURSIVE walk (here) AS (SELECT 1 UNION ALL SELECT c.id FROM walk JOIN c ON c.id % 3 = (here + 1) % 3 WHERE cardinality(walk.path) < 4 AND NOT looped) CYCLE here SET looped USING path SELECT * FROM walk
WITH RECURSIVE r (n, depth) AS (SELECT 1, 0 UNION ALL SELECT n % 4 + 1, cardinality(o) + cardinality(p) FROM r x WHERE x.m <> 'y') SEARCH DEPTH FIRST BY n SET o CYCLE n SET m TO 'y' DEFAULT 'n' USING p SELECT * FROM r LIMIT 9
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT * FROM r) CYCLE n SET m USING p SELECT * FROM r
-- The first of the rows that one outer row gives.
SELECT id, (SELECT x FROM unnest(ARRAY[id, 9, 2]) x WHERE x > 1 LIMIT 1), (SELECT unnest(ARRAY['z' || id, 'a']) LIMIT 1), (SELECT generate_series(id, 0, -1) LIMIT 1 OFFSET 1) FROM c
SELECT id, q.* FROM c, LATERAL (SELECT * FROM regexp_split_to_table('z' || id || ' b a', ' ') LIMIT 2) q
