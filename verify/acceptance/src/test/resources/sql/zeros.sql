-- One statement to a line, in order. A group of nothing but -0 shows -0. Of both zeros, PostgreSQL shows the first.
CREATE TABLE drift (id integer, dy double precision, r real, plain double precision)
INSERT INTO drift VALUES (1, 1.5, 1.5, 0), (2, NULL, NULL, 0), (3, -1, -1, 1)
SELECT dy::text FROM (SELECT DISTINCT dy FROM drift) d
INSERT INTO drift VALUES (4, '-0', '-0', -0.2), (5, '-0', '-0', -0.3), (6, '-0', '-0', -2)
SELECT dy::text FROM (SELECT DISTINCT dy FROM drift) d
SELECT atan2(dy, -1), r::text, count(*) FROM drift GROUP BY dy, r
SELECT dy::text FROM drift GROUP BY dy HAVING count(*) > 1
SELECT count(*) FROM drift GROUP BY dy HAVING dy::text = '-0'
SELECT dy::text, id, count(*) FROM drift GROUP BY ROLLUP (dy, id)
SELECT dy::text, count(DISTINCT id), sum(id) FROM drift GROUP BY dy
SELECT dy::text, percentile_disc(0.5) WITHIN GROUP (ORDER BY id) FROM drift GROUP BY dy
SELECT (percentile_disc(0.5) WITHIN GROUP (ORDER BY dy))::text, (percentile_cont(0.5) WITHIN GROUP (ORDER BY dy))::text, percentile_disc(1) WITHIN GROUP (ORDER BY dy) FROM drift
SELECT sum(DISTINCT dy)::text, (mode() WITHIN GROUP (ORDER BY dy))::text, array_agg(DISTINCT dy)::text FROM drift WHERE id > 3
SELECT id, (SELECT DISTINCT e.dy FROM drift e WHERE e.id > d.id AND e.id > 3)::text FROM drift d
SELECT d.dy::text, count(*) FROM c LEFT JOIN drift d USING (id) GROUP BY d.dy
SELECT x::text FROM (SELECT dy FROM drift UNION SELECT r FROM drift UNION SELECT 2) u (x)
SELECT x::text FROM (SELECT dy FROM drift EXCEPT SELECT -1) u (x)
SELECT x::text FROM (SELECT dy FROM drift INTERSECT SELECT '-0') u (x)
SELECT x::text FROM (SELECT dy FROM drift EXCEPT ALL VALUES ('-0'::float8), (NULL)) u (x)
SELECT x::text FROM (SELECT dy FROM drift INTERSECT ALL VALUES ('-0'::float8), ('-0'), (NULL), (NULL)) u (x)
WITH RECURSIVE w (x, n) AS (SELECT dy, 0 FROM drift UNION SELECT x, n + 1 FROM w WHERE n < 2) SELECT x::text, n FROM w
WITH RECURSIVE w (x) AS (SELECT -4::float8 UNION SELECT trunc(x / 2) FROM w) SELECT x::text FROM w
WITH RECURSIVE w (x) AS (SELECT 0::float8 UNION SELECT -x FROM w) SELECT x::text FROM w
WITH RECURSIVE w (x, n) AS (SELECT 1::float8, 0 UNION SELECT x * -1, n + 1 FROM w) SELECT * FROM w LIMIT 3
SELECT EXISTS (WITH RECURSIVE w (x, n) AS (SELECT 1::float8, 0 UNION SELECT x * -1, n + 1 FROM w) SELECT 1 FROM w WHERE n = 5)

-- Arithmetic makes -0 of a column that has none.
SELECT x::text FROM (SELECT DISTINCT round(plain) FROM drift WHERE id > 2) d (x)
SELECT x::text FROM (SELECT DISTINCT ceil(plain)::real FROM drift WHERE id > 2) d (x)
SELECT x::text FROM (SELECT DISTINCT -plain FROM drift) d (x)
SELECT x::text FROM (SELECT DISTINCT coalesce(plain * -1, 1) FROM drift) d (x)
SELECT x::text FROM (SELECT DISTINCT plain / (id - 10) FROM drift) d (x)
SELECT x::text FROM (SELECT DISTINCT dy + dy - 0 FROM drift) d (x)
SELECT x::text FROM (SELECT DISTINCT unnest('{-0,1}'::float8[]) FROM drift) d (x)
SELECT x::text FROM (SELECT DISTINCT sum(dy) FROM drift GROUP BY id) d (x)

-- So can a default, an update and a wider type.
ALTER TABLE drift ADD added double precision DEFAULT '-0'
ALTER TABLE drift ALTER r TYPE double precision
UPDATE drift SET plain = -plain WHERE id < 3
SELECT added::text, r::text, plain::text FROM drift GROUP BY added, r, plain
DROP TABLE drift
WITH RECURSIVE z (x) AS (SELECT '-0'::float8 UNION SELECT x FROM z), n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT x::text, i FROM z, (SELECT i FROM n LIMIT 2) f

-- A percentile of no rows is NULL, though its value might have been -0.
CREATE TABLE chill AS SELECT g AS id, (g - 3)::float8 AS temp FROM generate_series(1, 5) g
SELECT count(*), percentile_cont(0.5) WITHIN GROUP (ORDER BY temp * 1.8) FROM chill WHERE id % 7 = 6
SELECT percentile_disc(ARRAY[0.1, 0.5]) WITHIN GROUP (ORDER BY round(temp)) FROM chill WHERE id % 7 = 6
SELECT (percentile_disc(ARRAY[0.1, 0.5]) WITHIN GROUP (ORDER BY -temp))::text FROM chill
SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY (temp / 10)::real) FILTER (WHERE id > 9) FROM chill
SELECT id, percentile_cont(0.5) WITHIN GROUP (ORDER BY temp / 10) FROM chill WHERE id % 7 = 6 GROUP BY ROLLUP (id)
SELECT -temp, percentile_cont(0.5) WITHIN GROUP (ORDER BY id) FROM chill WHERE id % 7 = 6 GROUP BY ROLLUP (-temp)
SELECT id, m FROM chill, (SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY -temp) FROM chill WHERE id % 7 = 6) p (m)
SELECT id, (SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY -temp) FROM chill WHERE id = c.id + 2)::text FROM chill c
DROP TABLE chill
