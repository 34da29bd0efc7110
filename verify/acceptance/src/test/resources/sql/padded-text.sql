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
