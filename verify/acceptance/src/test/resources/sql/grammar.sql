-- One statement to a line: the rarer forms of the grammar, and mistakes in it.
SELECT 1 OPERATOR(pg_catalog.+) 2
SELECT U&'d\0061t'
SELECT U&"id" FROM c
SELECT id FROM (SELECT 1 AS u, 3 AS id) q WHERE u&"id" = 1
SELECT * FROM (a JOIN b USING (id)) j
SELECT j.id FROM (a JOIN b USING (id)) AS j
SELECT a.id FROM a JOIN b JOIN c ON b.id = c.id ON a.id = b.id
SELECT a.id FROM a LEFT JOIN b CROSS JOIN c ON a.id = b.id
SELECT a.id FROM a LEFT JOIN b NATURAL JOIN c ON a.id = b.id
SELECT id FROM ONLY c
TABLE c
SELECT id FROM c WHERE id IN (SELECT id FROM (TABLE c) q)
SELECT * FROM c UNION TABLE c
SELECT * FROM ROWS FROM (generate_series(1, 2))
SELECT substring('abc' for 2 from 2)
SELECT trim(both from 'xax', 'x')
SELECT trim(leading 'xax', 'x')
SELECT 'abc'::national character varying(2)
SELECT double precision '1.5'
SELECT numeric(3,1) '1.55'
SELECT character varying 'a'
SELECT ts + '1'::interval day FROM c
SELECT ts + CAST('1' AS interval day) FROM c
SELECT id FROM c WHERE t LIKE 'a' ESCAPE chr(33)
SELECT id FROM c WHERE i BETWEEN ASYMMETRIC 0 AND 1
SELECT id FROM c ORDER BY id LIMIT '2'
SELECT id FROM c ORDER BY id LIMIT abs(2)
SELECT id FROM c ORDER BY id OFFSET NULL
SELECT id FROM c ORDER BY id OFFSET 1 ROW FETCH NEXT 1 ROW ONLY
SELECT id FROM c ORDER BY id FETCH FIRST 2 ROWS ONLY OFFSET 1
SELECT id FROM c ORDER BY id FETCH FIRST (1+1) ROWS ONLY
SELECT id FROM c ORDER BY id FETCH FIRST ROWS ONLY
SELECT sum(i) OVER (ORDER BY id ROWS 1 PRECEDING EXCLUDE NO OTHERS) FROM c
SELECT 1 WINDOW w AS ()
SELECT 1 left, 2 and, 3 null
SELECT p IS DISTINCT FROM i BETWEEN 0 AND 1 = p FROM c
SELECT p IS NULL || 'a', p ISNULL || 'a', p IS UNKNOWN || 'a' FROM c
SELECT p IS DISTINCT FROM p = p FROM c
SELECT i IN (1)::int FROM c
SELECT EXISTS (SELECT 1)::int
SELECT -2 ^ 2
SELECT -abs(i) ^ 2 FROM c
SELECT count(*) FROM a, ONLY b
SELECT count(*) OVER (PARTITION BY (SELECT 1)) FROM a
SELECT 2 ^ sum(k) OVER () FROM c
SELECT 2 ^ count(*) FILTER (WHERE p) FROM c
SELECT E'\x41\101\u00e9\U0001D11E', U&'!0041!!' UESCAPE '!'
SELECT U&'\D834'
SELECT id, 'a%' LIKE 'aa%' ESCAPE left(t, 1) FROM a
SELECT j.x, j.k FROM (c JOIN c d USING (id, k)) j (x) LEFT JOIN b ON b.id = j.x + 20
SELECT c.id FROM (c JOIN b USING (id)) j
SELECT a.id, b.id, c.id FROM a LEFT JOIN b FULL JOIN c ON b.k = c.k ON a.id = b.id
SELECT c.id, q.n FROM c, (b JOIN LATERAL (SELECT b.id + c.id AS n) l ON true) q
SELECT id FROM c ORDER BY id LIMIT 2 * 2 - 0.4 OFFSET length('a')
SELECT id FROM c ORDER BY id LIMIT NULL
SELECT id, (SELECT b.id FROM b WHERE b.k = c.k ORDER BY b.id LIMIT 3 - 2) FROM c
(WITH few AS (SELECT id FROM c) SELECT id FROM few) ORDER BY id - (SELECT max(id) FROM few)
SELECT x.id, y.id, z.id, x.p IS NULL BETWEEN y.p AND z.p = x.p FROM c x, c y, c z
SELECT CASE WHEN p THEN 2 END ^ CASE WHEN p THEN 3 END, abs(ALL i), 1 desc FROM c
SELECT CASE (i, k) WHEN (0, 0) THEN 1 WHEN (1, 0) THEN 2 END FROM a
SELECT c.* AS ignored FROM c
SELECT - ts::date::text::date::timestamp AT TIME ZONE 'UTC' FROM c
SELECT p IS DISTINCT FROM p IS NULL FROM c
SELECT p BETWEEN p AND p IN (p) FROM c
SELECT check FROM (SELECT 1 AS check) q
SELECT id FROM c AS order
SELECT id FROM c LIMIT 1, 2
SELECT abs(SELECT 1)
SELECT 1 AS 'one'
SELECT CASE i WHEN 1, 2 THEN 3 END FROM c
VALUES 1, 2
SELECT count(*) OVER (ORDER BY id ROWS 1 FOLLOWING) FROM c
