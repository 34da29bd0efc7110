-- One statement to a line, in order. VARCHAR(n), REAL and INTERVAL as stored columns.
CREATE TABLE limited (code VARCHAR(3), weight REAL, took INTERVAL)
INSERT INTO limited VALUES ('abc', 0.1, '1 day'), ('é𝄞é', '1e10', '24 hours'), ('ab    ', 7, '-1 mon 5 s'), (NULL, NULL, NULL)
INSERT INTO limited VALUES ('ok'), ('abcd')
INSERT INTO limited SELECT t FROM a
INSERT INTO limited VALUES (1234)
INSERT INTO limited (weight) VALUES (1e39::float8)
INSERT INTO limited (took) VALUES (1)
INSERT INTO limited SELECT left(t, 3), d, ts - dt FROM a
SELECT code || '.', weight, took FROM limited
SELECT count(*) FROM limited WHERE took = '1 day'
SELECT count(*) FROM limited WHERE took > '24 hours' AND weight >= 0.1
SELECT weight FROM limited WHERE weight = '0.1' OR weight > 99.99 ORDER BY weight
SELECT count(*) FROM limited WHERE weight = '0.1'
SELECT weight, count(*), sum(took) FROM limited GROUP BY weight HAVING max(weight) > 1 AND max(took) > '1 hour'
SELECT min(weight), max(weight), min(took), max(took) FROM limited
SELECT count(*) FROM limited x JOIN limited y ON x.took = y.took AND x.weight = y.weight
SELECT took FROM limited ORDER BY took LIMIT 3
CREATE TABLE empty (code VARCHAR(0))
DROP TABLE limited
CREATE TABLE whole_c AS TABLE c
SELECT * FROM whole_c
-- A table that is made from a query keeps the lengths that were declared.
CREATE TABLE codes (s varchar(3), u varchar(3), w varchar(4), n text)
INSERT INTO codes VALUES ('abc', 'def', 'ghij', 'k')
CREATE TABLE codes_0 AS SELECT s, s::text t, s::varchar v, w::varchar(2) c, 'ab'::varchar(7) l, 'ab'::varchar(7)::text lt, coalesce(s, u) co, coalesce(s, w) cw, nullif(s, 'a') ni, (SELECT s FROM codes) sub, lag(s) OVER () lg, s || '' j, left(w, 2)::text le, CASE WHEN s > 'a' THEN s ELSE 'a long one' END cs, concat(s) cc FROM codes
SELECT column_name, character_maximum_length FROM information_schema.columns WHERE table_name = 'codes_0'
CREATE TABLE codes_1 AS SELECT s, u FROM codes UNION ALL SELECT u, w FROM codes
SELECT column_name, character_maximum_length FROM information_schema.columns WHERE table_name = 'codes_1'
CREATE TABLE codes_2 AS SELECT s, min(u), max(u) FROM codes a JOIN (SELECT s FROM codes) b USING (s) GROUP BY s
SELECT column_name, character_maximum_length FROM information_schema.columns WHERE table_name = 'codes_2'
CREATE TABLE codes_3 AS SELECT * FROM (VALUES ('a'::varchar(2), 'a'::varchar(2)), ('b'::varchar(2), 'bcd')) v
SELECT column_name, character_maximum_length FROM information_schema.columns WHERE table_name = 'codes_3'
CREATE TABLE codes_4 AS SELECT n FROM codes GROUP BY n::text
SELECT column_name, character_maximum_length FROM information_schema.columns WHERE table_name = 'codes_4'
CREATE TABLE codes_5 AS SELECT s, u FROM codes EXCEPT SELECT n, s FROM codes
SELECT column_name, character_maximum_length FROM information_schema.columns WHERE table_name = 'codes_5'
CREATE TABLE codes_6 AS SELECT s, u FROM codes INTERSECT SELECT w, s FROM codes
SELECT column_name, character_maximum_length FROM information_schema.columns WHERE table_name = 'codes_6'
CREATE TABLE codes_7 AS SELECT s, u, a.s AS own FROM codes a JOIN (SELECT w AS s, u FROM codes) b USING (s, u)
SELECT column_name, character_maximum_length FROM information_schema.columns WHERE table_name = 'codes_7'
CREATE TABLE codes_8 AS SELECT s, u, a.s AS own FROM codes a LEFT JOIN (SELECT w AS s, u FROM codes) b USING (s, u)
SELECT column_name, character_maximum_length FROM information_schema.columns WHERE table_name = 'codes_8'
CREATE TABLE codes_9 AS SELECT s, u, a.s AS own FROM codes a RIGHT JOIN (SELECT w AS s, u FROM codes) b USING (s, u)
SELECT column_name, character_maximum_length FROM information_schema.columns WHERE table_name = 'codes_9'
CREATE TABLE codes_10 AS SELECT s FROM codes a JOIN codes b USING (s) GROUP BY a.s
SELECT column_name, character_maximum_length FROM information_schema.columns WHERE table_name = 'codes_10'
INSERT INTO codes_0 (s) VALUES ('long')
INSERT INTO codes_0 (t) VALUES ('long')
-- WHERE guards an output that is constant for the statement.
CREATE TABLE no_codes (n int)
SELECT 100 / pg_relation_size('no_codes') WHERE pg_relation_size('no_codes') > 0
SELECT 100 / (current_date - current_date) FROM codes WHERE current_date > current_date
SELECT n FROM (SELECT n, 1 / 0 AS unread FROM no_codes) s

-- A bare NUMERIC keeps every digit.
CREATE TABLE figures (id integer, v numeric, w decimal NOT NULL DEFAULT 0.125, list numeric[])
INSERT INTO figures VALUES (1, 1.000000000000000000000000000000000000000001, 2, '{1.5,NULL}'), (2, 1e60, '-0.001', ARRAY[1, 2]), (3, NULL, 0.5::float8, NULL)
INSERT INTO figures (id, v) SELECT id + 3, w FROM a WHERE id < 9
ALTER TABLE figures ADD later numeric DEFAULT 1e-45
UPDATE figures SET w = w * 1.0000000000000000000001 WHERE id < 3
SELECT id, v = 1, v > 1, (v - 1) * 1e42 = 1, (w - 2) * 1e22 = 2, list[1], later * 1e45 FROM figures
SELECT sum(v) - 1e60 > 1, count(DISTINCT v), min(v), round(max(w), 2) FROM figures
INSERT INTO figures (v) VALUES ('x')
SELECT data_type, numeric_precision, numeric_scale FROM information_schema.columns WHERE table_name = 'figures' AND column_name = 'v'
DROP TABLE figures
-- A copy keeps all that its model declares, also through a view.
CREATE TABLE clocked (code varchar(3), seen timestamp(0), moment timestamptz(2), at time(1))
CREATE VIEW clocked_view AS SELECT *, code || '' AS longer, seen::timestamp AS plain, seen + interval '1 s' AS later FROM clocked
CREATE MATERIALIZED VIEW clocked_kept AS TABLE clocked
CREATE TABLE clocked_0 AS SELECT *, seen::timestamp AS plain, seen::timestamptz AS zoned, coalesce(seen, seen) AS same, coalesce(seen, now()::timestamp) AS mixed FROM clocked
CREATE TABLE clocked_1 AS TABLE clocked_view
CREATE TABLE clocked_2 (LIKE clocked_view)
CREATE TABLE clocked_3 (n int, LIKE clocked_kept)
CREATE TABLE clocked_5 AS TABLE clocked_kept
CREATE TEMPORARY VIEW clocked_asking AS SELECT code, 'clocked'::regclass::text AS origin FROM clocked WHERE code = current_setting('app.depot', true)
CREATE MATERIALIZED VIEW clocked_unfilled AS SELECT seen, pg_typeof(seen)::text AS kind FROM clocked WITH NO DATA
CREATE TABLE clocked_6 (LIKE clocked_asking, LIKE clocked_unfilled)
CREATE TABLE clocked_4 AS SELECT seen, seen AS other FROM clocked UNION ALL SELECT seen, localtimestamp FROM clocked
SELECT relname, attname, format_type(atttypid, atttypmod) FROM pg_attribute JOIN pg_class c ON c.oid = attrelid WHERE relname ~ '^clocked_[0-9]$' AND attnum > 0
INSERT INTO clocked_0 VALUES ('EUR', '2027-01-04 09:00:00.7', '2027-01-04 09:00:00.777Z', '09:00:00.77', '2027-01-04 09:00:00.7') RETURNING *
INSERT INTO clocked_2 VALUES ('EUR', '2027-01-04 09:00:00.7') RETURNING *
INSERT INTO clocked_2 VALUES ('EURO')
CREATE TABLE stamped (seen timestamp(0), at time(1), code varchar(3), fare numeric(6,2), n int)
CREATE TABLE stamped_1 AS SELECT nullif(seen, '2027-01-01') AS seen, nullif(at, at) AS at, nullif(code, '') AS code, nullif(fare, 0) AS fare, CASE WHEN n > 0 THEN seen END AS chosen FROM stamped
CREATE TABLE stamped_2 AS SELECT seen, at, code, fare FROM stamped GROUP BY ROLLUP (seen, at, code, fare)
CREATE TABLE stamped_3 AS SELECT seen, code FROM stamped GROUP BY GROUPING SETS ((seen), (code))
CREATE TABLE stamped_4 AS SELECT seen FROM stamped GROUP BY CUBE (seen) UNION ALL SELECT localtimestamp
SELECT relname, attname, format_type(atttypid, atttypmod) FROM pg_attribute JOIN pg_class c ON c.oid = attrelid WHERE relname ~ '^stamped_[0-9]$' AND attnum > 0
INSERT INTO stamped_1 VALUES ('2027-01-04 09:00:00.7', '09:00:00.77', 'EURO', 1.256, '2027-01-04 09:00:00.7') RETURNING *
INSERT INTO stamped_2 VALUES ('2027-01-04 09:00:00.7', '09:00:00.77', 'EUR', 1.256) RETURNING *
