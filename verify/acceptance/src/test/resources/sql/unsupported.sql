-- One statement to a line. PostgreSQL runs each, and Tideline must refuse it with 0A000.

SELECT ~ 1
SELECT 1 & ~ 1
SELECT |/ 4
SELECT ||/ 8
SELECT @ -1
SELECT 'ab' ^@ 'a'
SELECT B'101'
SELECT X'1F'
SELECT a.id FROM a JOIN b USING (id) AS j
SELECT FROM c
SELECT
SELECT c FROM c
SELECT count(c) FROM c
SELECT count(c.*) FROM c
SELECT (c).id FROM c
SELECT (i, s) IS NULL, (i, s) IS NOT NULL FROM c
SELECT ROW(i) IS NULL FROM c
SELECT (i, s) BETWEEN (0, 0) AND (2, 2) FROM c
SELECT ctid FROM c
SELECT current_time
SELECT user, current_role
SELECT current_timestamp(0) IS NULL
SELECT localtimestamp(0) IS NULL
SELECT substring('abc' from '%#"b|bc#"%' for '#')
SELECT 'a' IS NORMALIZED
SELECT 'a' IS NOT NFC NORMALIZED
SELECT xmlelement(name a)
SELECT concat(VARIADIC '{a}'::text[])
SELECT bit_xor(i) FROM c
SELECT rank(1) WITHIN GROUP (ORDER BY i) FROM c
SELECT regexp_replace('abc', 'b', 'x', 1)
SELECT regexp_replace('abcb', 'b', 'x', 1, 2)
SELECT regexp_replace('abcb', 'b', 'x', 1, 2, 'i')
SELECT float8(1), int4(1.5), text(1)
SELECT '101'::bit varying
SELECT 123::numeric(2,-1)
SELECT time with time zone '10:00'
SELECT timestamp(0) '2020-01-01'
SELECT ts + interval '1' second(0) FROM c
SELECT ts + interval(0) '1 day' FROM c
SELECT ts + interval '1-2' FROM c
SELECT ts + interval '-1 2:03:04' FROM c
SELECT date 'today' IS NULL
SELECT id FROM c WHERE t LIKE ANY (SELECT 'a')
SELECT id FROM c WHERE t ~ ANY (SELECT 'a')
SELECT 'a' ILIKE 'Za' ESCAPE 'Z', 'za' ILIKE 'za' ESCAPE 'Z'
SELECT k FROM c GROUP BY DISTINCT ROLLUP (k), ROLLUP (k)
WITH q AS (DELETE FROM nothing) SELECT 1
WITH q AS (UPDATE nothing SET i = 1) SELECT 1
SELECT collation for ('a'::text)
SELECT regexp_replace('abbb','a+?b*','x')
SELECT 'a b' ~ 'a\b', 'ab' ~ 'a\Bb'
SELECT regexp_replace('a b', 'a.*?\y', '')
SELECT 'aa' ~ '(a)\1'
WITH RECURSIVE r(n) AS (SELECT 1 UNION SELECT n FROM r WHERE false) SEARCH DEPTH FIRST BY n SET o SELECT n FROM r
CREATE UNLOGGED TABLE z2 (a int)
CREATE TABLE z3 (a int) WITH (fillfactor = 70)
CREATE TABLE z5 ()
CREATE TABLE z32 (a time with time zone)
CREATE TABLE z6 (x) AS SELECT 1
CREATE TABLE z7 AS SELECT 1 WITH NO DATA
CREATE TABLE z9 (a text COLLATE "C")
CREATE TABLE z10 (a serial, b serial)
CREATE TABLE z11 (a int) INHERITS (nothing)
CREATE TABLE z12 (a int) PARTITION BY HASH (a)
CREATE UNIQUE INDEX ON nothing (i) NULLS NOT DISTINCT
CREATE TABLE z30 (a int PRIMARY KEY DEFERRABLE)
CREATE TABLE z31 (a interval UNIQUE)
CREATE INDEX ON nothing (abs(i))
CREATE INDEX ON nothing (i) WHERE i > 0
INSERT INTO nothing AS n SELECT * FROM nothing
DISCARD PLANS
SET SESSION AUTHORIZATION postgres
SET NAMES 'UTF8'
SET CONSTRAINTS ALL DEFERRED
LOAD 'plpgsql'
SELECT E'a\nb' ~ '(?m)a.b'
SELECT 'é' ~ '[\W]'
SELECT 'é' ~ '[[:print:]]'
SELECT 'ab' ~ 'a(?=b)'
SELECT * FROM c, generate_series(1, 9, id)
SELECT sum(DISTINCT ts - dt) FROM a
SELECT (SELECT random() + id) FROM c
SELECT id FROM c WHERE EXISTS (SELECT 1 FROM a WHERE random() < 0.5 AND a.k = c.k)
SELECT floor(random() * 3), count(*) FROM a GROUP BY floor(random() * 3)
WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE random() < 0.5) SELECT * FROM r
CREATE MATERIALIZED VIEW v1 USING heap AS SELECT 1
CREATE VIEW v3 AS SELECT * FROM c WITH CHECK OPTION
SELECT a.id FROM a FULL JOIN b ON a.k = b.k AND EXISTS (SELECT 1 FROM c WHERE c.k = a.k AND c.i = b.i)
INSERT INTO a (id) OVERRIDING USER VALUE SELECT 1 WHERE false
SELECT (SELECT sum(a.id + (SELECT 1))) FROM a
SELECT (SELECT max((SELECT a.id))) FROM a
SELECT (SELECT id FROM (SELECT id, k, random() AS r FROM b) q WHERE q.k = a.k ORDER BY r LIMIT 1) FROM a
SELECT a.id FROM a, LATERAL (SELECT id FROM (SELECT id, k FROM b ORDER BY random()) q WHERE q.k = a.k LIMIT 1) p
SELECT (SELECT count(*) FROM b JOIN c ON random() < 0.5 WHERE b.k = a.k) FROM a
SELECT (SELECT count(*) FROM c, generate_series(a.id, c.id + (random() * 9)::int)) FROM a
SELECT count(*) OVER (ORDER BY ts - dt RANGE INTERVAL '1 day' PRECEDING) FROM a
SELECT count(*) OVER (ORDER BY ts - dt RANGE '1 day' PRECEDING) FROM a
SELECT (1, 2) = (SELECT 1, 2)
SELECT id FROM c LIMIT (SELECT 1)
SELECT id FROM c FOR UPDATE
SELECT id FROM c ORDER BY id USING >
SELECT E'\xC3\xA9'
CREATE TEMP TABLE z1 (a int) ON COMMIT DROP
CREATE TABLE z4 (a float8 DEFAULT random())
SELECT '{{1},{2}}'::integer[]
SELECT ARRAY[[1], [2]]
SELECT '[0:1]={1,2}'::integer[]
SELECT array_agg(ARRAY[id]) FROM c
SELECT (ARRAY[1, 2])[1][1]
SELECT '1'::jsonb INTERSECT SELECT '1.0'::jsonb
SELECT greatest('1'::jsonb, '2')
SELECT jsonb_each('{"a": 1}')
SELECT t LIKE ANY (string_to_array(t, ',')) FROM c
SELECT '040506'::time
SELECT indkey::int2[] FROM pg_index
SELECT indkey::int2[]::text FROM pg_index
SELECT ARRAY[['a'], ['b']]::text[]
SELECT indkey::int2[] = '{1}' FROM pg_index
SELECT (CASE WHEN indisunique THEN indkey::int2[] END)[0] FROM pg_index
SELECT * FROM json_to_record('{"a": [[1, 2], [3, 4]]}') AS r (a text[])
SELECT (SELECT c) FROM c
SELECT (SELECT GROUPING(a.k) FROM c GROUP BY a.k) FROM a GROUP BY ROLLUP (a.k)
SELECT (SELECT GROUPING(a.k)) FROM a GROUP BY ROLLUP (a.k)
SELECT (SELECT max(a.i)) FROM a GROUP BY a.k
SELECT k FROM a GROUP BY ROLLUP (k) HAVING EXISTS (SELECT 1 FROM c WHERE c.id = GROUPING(a.k))
SELECT k FROM a GROUP BY k HAVING EXISTS (SELECT 1 FROM c WHERE c.id = max(a.i))
SELECT v[0] FROM (SELECT coalesce(NULL::int2[], '5 6'::int2vector::int2[])) q (v)
SELECT (CASE WHEN id > 0 THEN '5 6'::int2vector ELSE '{7}'::int2[] END)[0] FROM c
SELECT (max('5 6'::int2vector::int2[]))[0] FROM c
SELECT (first_value('5 6'::int2vector::int2[]) OVER ())[0] FROM c
SELECT jsonb_path_query('1', '$ / 2')
SELECT jsonb_path_exists('"a"', '$ ? (@ like_regex "a")')
SELECT jsonb_path_query('{}', '$.keyvalue()')
