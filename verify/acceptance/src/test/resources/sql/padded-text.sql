-- One statement to a line, in order. CHAR(n).
CREATE TABLE ports (id integer, country char(2), code character(5) PRIMARY KEY, flag char DEFAULT 'y', name text, short varchar(8))
INSERT INTO ports (id, country, code, name, short) VALUES (1, 'GB', 'HUL', 'HUL', 'HUL  '), (2, 'N', 'RTM  ', 'Rotterdam', 'RTM'), (3, NULL, ' é', '', NULL), (4, '', '12       ', 'x', '12')
INSERT INTO ports (id, code) VALUES (5, 'HUL ')
INSERT INTO ports (id, code) VALUES (5, 'TOOLONG')
INSERT INTO ports (id, code) SELECT 5, 123
INSERT INTO ports (id, code, name) VALUES (6, 'HUL  ', 'again') ON CONFLICT (code) DO UPDATE SET flag = 'n'
SELECT * FROM ports
SELECT id FROM ports WHERE code = 'HUL' OR code = 'RTM       ' OR code = 'much too long'
SELECT id FROM ports WHERE code IN ('HUL ', '12') AND country <> 'GB  '
SELECT id, code = name, code = short, short = code, code < country, code > 'HUL' FROM ports
SELECT id, length(code), octet_length(code), char_length(country), upper(code), code || '|', code || country, '|' || code, trim(code), substr(code, 2, 4), rpad(code, 7, '.') FROM ports
SELECT id, concat(code, '|'), concat_ws('-', country, code), format('%s|', code), to_json(code), ARRAY[code] FROM ports
SELECT id, code LIKE 'HUL', code LIKE 'HUL%', code LIKE '_____', code ILIKE 'hul  ', code ~ 'L$', code !~ ' $', code SIMILAR TO 'HUL +', name LIKE code FROM ports
SELECT id, code::text, code::varchar(2), code::char(2), code::char(7), name::char(4), id::char(3), (id > 2)::char(5), name::char FROM ports
SELECT code::integer + 1 FROM ports WHERE id = 4
SELECT flag, count(*), min(code), max(code), count(DISTINCT country), string_agg(code, ',' ORDER BY code) FROM ports GROUP BY flag
SELECT code FROM ports ORDER BY code DESC
SELECT p.id, q.id FROM ports p JOIN ports q ON p.code = q.short
SELECT id FROM ports WHERE code IN (SELECT name FROM ports) OR code = ANY ('{"RTM "}')
SELECT code FROM ports UNION SELECT name::char(5) FROM ports
SELECT id, nullif(code, 'HUL'), greatest(code, 'M    '), CASE code WHEN 'RTM' THEN 1 ELSE 0 END, lag(code) OVER (ORDER BY id) FROM ports
SELECT count(*) FROM (SELECT code FROM ports INTERSECT SELECT short FROM ports) both_ways
SELECT count(*) FROM (SELECT code FROM ports UNION SELECT short FROM ports) either
SELECT id FROM ports WHERE coalesce(code, short) = 'HUL '
SELECT id, concat(coalesce(country, 'x'), '|'), coalesce(country, 'x') LIKE 'x' FROM ports WHERE id IN (1, 3)
CREATE TABLE known_ports AS SELECT coalesce(country, 'unknown') AS country FROM ports
SELECT max(length(country)) FROM known_ports
CREATE FUNCTION as_code(t text) RETURNS char(5) LANGUAGE sql RETURN t::char(5)
SELECT as_code('HULLS'), as_code('HUL') = 'HUL '
DROP FUNCTION as_code
SELECT char 'abc', character(5) 'abc', N'abc', 'abc'::bpchar, 'a '::char(3) = 'a'::char(1)
SELECT 'a'::char(0)
UPDATE ports SET country = name WHERE id = 2
UPDATE ports SET country = name || '   ' WHERE id = 4
ALTER TABLE ports ADD COLUMN zone char(3) DEFAULT 'A '
ALTER TABLE ports ADD COLUMN other char(1) DEFAULT 'AB'
ALTER TABLE ports ALTER COLUMN country TYPE char(4)
ALTER TABLE ports ALTER COLUMN short TYPE char(3)
CREATE TABLE copied_ports AS SELECT code, country, zone, short FROM ports
SELECT * FROM copied_ports WHERE zone = 'A'
SELECT column_name, data_type, character_maximum_length, udt_name FROM information_schema.columns WHERE table_name = 'copied_ports'
SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'ports'::regclass AND attnum > 0 AND NOT attisdropped
DROP TABLE ports, copied_ports, known_ports
CREATE TABLE pads (id int, c char(4), d char(6), t text, v varchar(8))
INSERT INTO pads VALUES (1, 'a', 'a', 'a ', 'a  '), (2, NULL, 'bb', 'b ', 'bb'), (3, 'é', NULL, NULL, NULL), (4, NULL, NULL, 'zzzzzzz  ', 'z '), (5, '', '', '', ' '), (6, 'a', 'c', 'q', 'q')
SELECT id, coalesce(c, t), coalesce(t, c), coalesce(c, v), coalesce(v, c), coalesce(c, d), coalesce(d, c), coalesce(c, 'x '), coalesce('x ', c), coalesce(NULL, c) FROM pads
SELECT id, CASE WHEN id < 3 THEN c ELSE t END, CASE WHEN id < 3 THEN t ELSE c END, CASE WHEN id < 3 THEN c ELSE 'x ' END, CASE WHEN id < 3 THEN c WHEN id < 5 THEN d END, CASE WHEN id < 3 THEN c WHEN id < 5 THEN t END FROM pads
SELECT id, concat(m, '|'), m || '|', length(m), octet_length(m), bit_length(m), m LIKE '% ', m ~ ' $', m ILIKE 'A   ', m SIMILAR TO 'a +', upper(m), to_json(m), format('%s|', m), m::text, m::varchar, m::char(2), m::char(9), quote_literal(m), ARRAY[m], ROW(m), jsonb_build_object(coalesce(m, ''), m) FROM (SELECT id, c, d, v, coalesce(c, t) AS m FROM pads) mixed
SELECT id, m = 'a', m = 'b   ', m > 'a', m = c, d = m, m = v, m IN ('a ', 'b'), m IN (c, d), m = ANY ('{"a ",b}'), m BETWEEN 'a' AND 'b', m IS DISTINCT FROM d, CASE m WHEN 'b' THEN 1 END, nullif(m, 'a'), m = ANY (ARRAY[c, d]), c = ANY (ARRAY[m]) FROM (SELECT id, c, d, v, coalesce(c, t) AS m FROM pads) mixed
SELECT c FROM pads UNION ALL SELECT t FROM pads
SELECT t FROM pads UNION ALL SELECT c FROM pads
SELECT c FROM pads UNION ALL SELECT d FROM pads UNION ALL SELECT 'x '
SELECT c FROM pads UNION ALL SELECT c FROM pads UNION ALL SELECT v FROM pads
SELECT c::text FROM (SELECT c FROM pads UNION SELECT d FROM pads UNION SELECT t FROM pads) either
SELECT c FROM pads WHERE id = 1 UNION SELECT d FROM pads WHERE id = 2
SELECT c FROM pads INTERSECT SELECT d FROM pads
SELECT c FROM pads INTERSECT ALL SELECT v FROM pads
SELECT d FROM pads EXCEPT SELECT c FROM pads
SELECT c, 1 FROM pads EXCEPT ALL SELECT d, 1 FROM pads
SELECT id, (SELECT count(*) FROM (SELECT c FROM pads WHERE id <= p.id EXCEPT SELECT d FROM pads WHERE id > p.id) rest) FROM pads p
SELECT id, (SELECT count(*) FROM (SELECT id FROM pads WHERE c = p.m UNION SELECT id FROM pads WHERE d = p.m) either) FROM (SELECT id, coalesce(c, t) AS m FROM pads) p
SELECT id, (SELECT concat(p.m, count(*)) FROM pads WHERE c >= p.m) FROM (SELECT id, CASE WHEN id = 1 THEN d ELSE c END AS m FROM pads) p
SELECT id, greatest(c, d), least(c, d), greatest(d, c, t), least(c, 'b '), greatest(t, c) FROM pads
SELECT id, nullif(c, rtrim(t))::text, nullif(c, t), nullif(v, c), c = t, c = v, c IN (t, v), nullif(c, v), nullif(rtrim(t), c), nullif(c, d), nullif(c, 'b'), nullif('a ', c), nullif('b ', c) FROM pads
SELECT m::text, count(*) FROM (SELECT CASE WHEN id = 1 THEN d ELSE c END AS m FROM pads) mixed GROUP BY m
SELECT min(coalesce(c, t)), max(coalesce(c, t)), count(DISTINCT CASE WHEN id = 1 THEN d ELSE c END), string_agg(coalesce(c, t), '|' ORDER BY id), array_agg(coalesce(c, t) ORDER BY id), json_agg(coalesce(c, t) ORDER BY id) FROM pads
SELECT id, rank() OVER (ORDER BY m), count(*) OVER (PARTITION BY m), lag(m) OVER (ORDER BY id), lag(c, 1, 'x ') OVER (ORDER BY id), lag(c, 1, d) OVER (ORDER BY id), lag(c, 1, t) OVER (ORDER BY id) FROM (SELECT id, c, d, t, CASE WHEN id = 1 THEN d ELSE c END AS m FROM pads) mixed
SELECT p.id, q.id FROM pads p JOIN pads q ON coalesce(p.c, p.t) = coalesce(q.d, q.v)
SELECT id FROM pads WHERE coalesce(c, t) IN (SELECT coalesce(d, v) FROM pads)
SELECT c FROM (SELECT c FROM pads) l FULL JOIN (SELECT d AS c FROM pads) r USING (c)
SELECT c FROM (SELECT c FROM pads) l JOIN (SELECT t AS c FROM pads WHERE id = 5) r USING (c)
SELECT * FROM (VALUES ('a'::char(3)), ('b'::char(5)), ('c ')) listed
SELECT id, ARRAY[c, d], ARRAY[c, t], ARRAY[t, c], ARRAY[c] || d, ARRAY[c] || ARRAY[d], array_append(ARRAY[d], c), ARRAY[c] || 'x '::bpchar, ARRAY[c] = ARRAY[d], array_position(ARRAY[c, d], 'a'), ARRAY[c, d] @> ARRAY[d], array_remove(ARRAY[c, d], 'a'), array_to_string(ARRAY[c, d], '|'), ARRAY[c, d]::text[] FROM pads
SELECT id, coalesce(ARRAY[c], ARRAY[d]), CASE WHEN id < 3 THEN ARRAY[c] ELSE ARRAY[d] END, array_replace(ARRAY[c], 'a', d), array_replace(ARRAY[c], 'a', 'x'), array_append(ARRAY[c], 'x'), array_prepend(d, ARRAY[c]), ARRAY[c] && ARRAY[d] FROM pads
SELECT unnest(ARRAY[c, d]) FROM pads
SELECT id, c = 'a'::text, c = 'a '::text, c < 'a '::text, c = ANY ('{"a "}'::text[]), c = ANY ('{"a "}'::varchar[]), c COLLATE "C" FROM pads
SELECT percentile_disc(0.9) WITHIN GROUP (ORDER BY coalesce(c, t)), percentile_disc(ARRAY[0.1, 0.6]) WITHIN GROUP (ORDER BY coalesce(c, t)) FROM pads
WITH RECURSIVE r (x) AS (SELECT 'a'::bpchar UNION SELECT d FROM r JOIN pads ON c = x) SELECT * FROM r
SELECT 'a  '::bpchar, 'a  '::text::bpchar, N'a ', octet_length('a '::bpchar), 'a '::bpchar = 'a', '{"a "}'::bpchar[], '12 '::bpchar::int, 'a'::char(3)::bpchar
CREATE FUNCTION first_code(codes char[]) RETURNS text LANGUAGE sql RETURN concat(codes[1], '|')
CREATE FUNCTION code_or(code char, other char) RETURNS char LANGUAGE sql RETURN coalesce(code, other)
SELECT id, first_code(ARRAY[c]), first_code(ARRAY[c, d]), first_code('{"x "}'), code_or(c, d), code_or(c, 'y ') FROM pads
DROP FUNCTION first_code, code_or
CREATE TABLE mixed_pads AS SELECT id, coalesce(c, t) AS m FROM pads
INSERT INTO mixed_pads VALUES (7, 'a '), (8, 'a')
INSERT INTO mixed_pads SELECT 9, d FROM pads WHERE id = 2
CREATE INDEX ON mixed_pads (m)
SELECT * FROM mixed_pads
SELECT id FROM mixed_pads WHERE m = 'a'
SELECT id FROM mixed_pads WHERE m = 'a'::char(2)
SELECT id FROM mixed_pads WHERE m <= 'a' OR m IN ('b', 'bb')
SELECT count(DISTINCT m) FROM mixed_pads
INSERT INTO pads (id, c, t) SELECT id + 10, m, m FROM mixed_pads WHERE id IN (1, 9)
ALTER TABLE pads ALTER c TYPE bpchar
ALTER TABLE mixed_pads ALTER m TYPE text
SELECT id, c, t FROM pads
SELECT * FROM mixed_pads
ALTER TABLE pads ALTER c TYPE char(5)
SELECT id, c FROM pads WHERE c = 'a'
DROP TABLE pads, mixed_pads
CREATE TABLE pad_codes (code char(4))
CREATE TABLE pad_orders (v varchar(8), t text, w text, c char(3), CHECK (c = v), CHECK (c <> w))
INSERT INTO pad_codes VALUES ('ab')
INSERT INTO pad_orders VALUES ('ab  ', 'ab  ', 'ab ', 'ab')
CREATE FUNCTION pad_rows(x text) RETURNS TABLE (y varchar) LANGUAGE sql AS 'SELECT x'
SELECT code = x, code = y FROM pad_codes, pad_orders, LATERAL (SELECT t::varchar x, v::text y) l
SELECT code = x, code = y FROM pad_codes, (SELECT DISTINCT v x, v::text y FROM pad_orders) q
SELECT code = x, code = y FROM pad_codes, (SELECT t x, t::varchar y FROM pad_orders GROUP BY 1, 2) q
SELECT code = y FROM pad_codes, pad_orders, pad_rows(t)
SELECT count(*) FROM pad_orders o WHERE EXISTS (SELECT 1 FROM pad_codes WHERE code IN (o.t, 'zz'))
SELECT count(*) FROM pad_codes p WHERE EXISTS (SELECT 1 FROM pad_orders WHERE v IN (p.code, 'zz'))
SELECT code IN ((SELECT t FROM pad_orders), 'zz'), CASE 'ab ' WHEN code THEN 1 ELSE 0 END FROM pad_codes
SELECT string_agg(t, ', '::bpchar) FROM pad_orders, generate_series(1, 2)
CREATE VIEW pad_matches AS SELECT c FROM pad_orders WHERE c = v
ALTER TABLE pad_orders ALTER v TYPE text
DROP VIEW pad_matches
ALTER TABLE pad_orders ALTER v TYPE text, ALTER t TYPE varchar, ALTER w TYPE varchar
UPDATE pad_orders SET c = c
SELECT pg_typeof(t), c = t, pg_typeof(v), c = v FROM pad_orders
ALTER TABLE pad_orders ALTER t TYPE text
SELECT pg_typeof(t), c = t FROM pad_orders
DROP FUNCTION pad_rows
DROP TABLE pad_codes, pad_orders
