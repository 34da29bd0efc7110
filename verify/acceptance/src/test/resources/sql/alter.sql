-- One statement to a line, in order.
CREATE TABLE parcel AS SELECT id, k, i, s, d, t FROM a
CREATE VIEW whole AS SELECT * FROM parcel
CREATE VIEW subset AS SELECT p.id, t, note FROM parcel p NATURAL JOIN (SELECT id, 'n' AS note FROM c) other WHERE k >= 0
ALTER TABLE parcel ADD COLUMN note text DEFAULT 'old', ADD weight int, ADD COLUMN due date NOT NULL DEFAULT '2026-01-01'
ALTER TABLE parcel ADD note int
ALTER TABLE parcel ADD COLUMN IF NOT EXISTS note int
ALTER TABLE parcel ADD must int NOT NULL
ALTER TABLE parcel ADD short varchar(2) DEFAULT 'long'
ALTER TABLE parcel ADD bad int DEFAULT 'x'
ALTER TABLE parcel ADD bad int DEFAULT 1 / 0
ALTER TABLE parcel ADD fine int, ADD note int
SELECT fine FROM parcel
ALTER TABLE nowhere ADD x int
ALTER TABLE IF EXISTS nowhere ADD x int
ALTER TABLE whole ADD x int
SELECT * FROM parcel
SELECT * FROM whole
SELECT * FROM subset
ALTER TABLE parcel ALTER note SET DEFAULT upper('new'), ALTER COLUMN due DROP DEFAULT
INSERT INTO parcel (id, k, due) VALUES (100, 1, '2027-01-01')
INSERT INTO parcel (id, k) VALUES (101, 1)
INSERT INTO parcel (id, k, note, weight, due) VALUES (102, 1, DEFAULT, DEFAULT, '2025-01-01'), (103, 1, NULL, 4, '2026-01-01')
INSERT INTO parcel (id, due) SELECT id + 200, '2026-06-01' FROM c
SELECT note, weight, due, count(*) FROM parcel GROUP BY 1, 2, 3
SELECT count(*) FROM parcel WHERE note = 'old'
SELECT count(*) FROM parcel WHERE note IS NULL OR weight IS NOT NULL
SELECT count(*) FROM parcel WHERE weight IS NULL AND due = '2026-01-01'
SELECT min(due), max(due), min(note), max(weight) FROM parcel
SELECT id FROM parcel ORDER BY due DESC, id LIMIT 3
-- Names change, and views mean the same.
ALTER TABLE parcel RENAME t TO k
ALTER TABLE parcel RENAME COLUMN nowhere TO z
ALTER TABLE parcel RENAME k TO swap
ALTER TABLE parcel RENAME i TO k
ALTER TABLE parcel RENAME TO whole
ALTER TABLE parcel RENAME TO packet
CREATE TABLE parcel (id text)
SELECT * FROM packet
SELECT * FROM whole
SELECT * FROM subset
CREATE VIEW upper_part AS SELECT id, note FROM subset
ALTER VIEW subset RENAME COLUMN note TO remark
ALTER VIEW subset RENAME TO portion
ALTER VIEW packet RENAME TO z
SELECT remark FROM portion
SELECT * FROM upper_part
DROP VIEW portion
DROP TABLE parcel
DROP TABLE packet
-- Dropping and widening
ALTER TABLE packet DROP COLUMN s
ALTER TABLE packet ALTER s TYPE bigint
DROP VIEW whole
ALTER TABLE packet DROP COLUMN s, DROP IF EXISTS nowhere
ALTER TABLE packet DROP nowhere
ALTER TABLE packet DROP swap
ALTER TABLE packet ADD s text DEFAULT 'again'
ALTER TABLE packet ALTER k TYPE bigint, ALTER d SET DATA TYPE decimal(12,4), ALTER weight TYPE double precision
INSERT INTO packet VALUES (300, 1, 5000000000, 12345678.1234, 'x', 'y', 0.5, '2026-01-01')
SELECT * FROM packet
SELECT id FROM packet WHERE d BETWEEN 0.25 AND 2.5
SELECT id FROM packet WHERE d > 99.9 OR weight = 4
ALTER TABLE packet ALTER d SET DEFAULT 1.5, ALTER d TYPE decimal(30,6), ALTER k TYPE decimal(25,2)
INSERT INTO packet (id, due) VALUES (301, '2026-01-01')
SELECT d, k, count(*) FROM packet GROUP BY d, k
SELECT min(d), max(d), sum(k) FROM packet WHERE d < 100
SELECT * FROM upper_part
ALTER TABLE packet DROP t CASCADE
SELECT * FROM upper_part
ALTER TABLE packet ALTER due DROP NOT NULL
INSERT INTO packet DEFAULT VALUES
SELECT * FROM packet
SELECT column_name, data_type, is_nullable, column_default IS NULL FROM information_schema.columns WHERE table_name = 'packet'
UPDATE packet SET note = DEFAULT, d = public.packet.d + 1 WHERE id < 5
DELETE FROM packet WHERE d = 2
MERGE INTO packet USING c ON packet.id = c.id + 299 WHEN MATCHED THEN UPDATE SET s = 'merged' WHEN NOT MATCHED THEN INSERT (id) VALUES (c.id + 299)
SELECT * FROM packet
-- In a block
BEGIN
INSERT INTO packet (id) VALUES (400)
ALTER TABLE packet ADD extra int DEFAULT 1
INSERT INTO packet (id, extra) VALUES (401, 2)
SAVEPOINT before
ALTER TABLE packet ADD more int DEFAULT 5
SELECT sum(more) FROM packet
ROLLBACK TO before
ALTER TABLE packet ADD more int DEFAULT 6
ALTER TABLE packet RENAME TO parcel
INSERT INTO parcel (id, more) VALUES (402, 0)
COMMIT
SELECT extra, more, count(*) FROM parcel GROUP BY 1, 2
-- Comments and copies
COMMENT ON TABLE parcel IS 'What we carry'
COMMENT ON COLUMN public.parcel.d IS 'In euros'
COMMENT ON COLUMN parcel.nowhere IS 'x'
COMMENT ON VIEW parcel IS 'x'
CREATE TABLE plain (before int DEFAULT -1 NOT NULL, LIKE parcel, after varchar(3) NOT NULL DEFAULT 'a' || 'b')
CREATE TABLE same (LIKE parcel INCLUDING ALL)
CREATE TABLE twice (id int, LIKE parcel)
INSERT INTO plain DEFAULT VALUES
INSERT INTO same DEFAULT VALUES
SELECT * FROM plain, same
SELECT relname, description FROM pg_description JOIN pg_class c ON c.oid = objoid WHERE relname IN ('parcel', 'plain', 'same')
COMMENT ON TABLE parcel IS NULL
SELECT count(*) FROM pg_description JOIN pg_class c ON c.oid = objoid WHERE relname = 'parcel'
CREATE TABLE stamped (id int, at timestamptz DEFAULT now(), who text DEFAULT current_user)
INSERT INTO stamped (id) VALUES (1), (2)
SELECT count(DISTINCT at), bool_and(at <= now()), count(who) FROM stamped
CREATE TABLE wrong (id int DEFAULT date '2026-01-01')
WITH few AS (SELECT id FROM c) SELECT id, id * 2 AS twice INTO TABLE chosen FROM few ORDER BY id LIMIT 2
SELECT * FROM chosen
SELECT * FROM (SELECT 1 INTO z) s
SELECT 1 UNION SELECT 2 INTO z
INSERT INTO chosen SELECT 1 INTO z
DROP TABLE parcel, plain, same, stamped, chosen
CREATE TABLE crate (id int, kg int)
INSERT INTO crate VALUES (1, 5), (2, NULL)
CREATE VIEW crates AS SELECT * FROM crate
CREATE VIEW whole AS SELECT to_json(crate) AS a, (SELECT to_jsonb(crate.*)) AS b, (SELECT json_agg(c ORDER BY id) FROM crate c) AS c FROM crate
CREATE VIEW partial AS SELECT to_json(s) AS a, to_json(v) AS b FROM (SELECT * FROM crate) s JOIN crates v ON s.id = v.id
ALTER TABLE crate ADD colour text DEFAULT 'red'
ALTER TABLE crate RENAME kg TO weight
ALTER VIEW crates RENAME id TO crate_id
SELECT a::text, b, c::text FROM whole
SELECT a::text, b::text FROM partial
DROP TABLE crate CASCADE
-- Drops come first, constraints last, and every conversion reads the old row.
CREATE TABLE passes (id int, kg int, code text NOT NULL DEFAULT 'none', spare int)
INSERT INTO passes VALUES (1, 7, '', 40)
ALTER TABLE passes ADD CONSTRAINT heavy CHECK (kg > 5), DROP CONSTRAINT IF EXISTS heavy
INSERT INTO passes (kg) VALUES (3)
ALTER TABLE passes ALTER kg SET DEFAULT 9, ALTER kg DROP DEFAULT
ALTER TABLE passes ALTER id SET NOT NULL, ALTER id DROP NOT NULL
INSERT INTO passes (id, code) VALUES (2, '1') RETURNING kg
INSERT INTO passes (code) VALUES ('1')
ALTER TABLE passes ALTER code TYPE int USING nullif(code, '')::int, ALTER code DROP NOT NULL, ALTER code DROP DEFAULT
ALTER TABLE passes ALTER id TYPE bigint USING coalesce(spare, id), DROP spare
ALTER TABLE passes ALTER kg TYPE text USING code, ALTER code TYPE int USING kg, DROP CONSTRAINT heavy
ALTER TABLE passes ADD CHECK (lo < hi), ALTER lo SET DEFAULT 0, ADD lo int DEFAULT 1 CHECK (lo <> hi), ADD hi int DEFAULT 2
ALTER TABLE passes ADD hi text, DROP hi
ALTER TABLE passes ALTER lo TYPE text, DROP lo
ALTER TABLE passes ALTER lo TYPE text, ALTER lo TYPE int USING 1
ALTER TABLE passes ADD fresh int, ALTER fresh TYPE text
SELECT * FROM passes
CREATE TABLE lonely (a int)
INSERT INTO lonely VALUES (1)
ALTER TABLE lonely ADD b int DEFAULT 2, DROP a
ALTER TABLE lonely DROP b, ADD b text DEFAULT 'x'
SELECT * FROM lonely
CREATE TABLE halfway (id int, lo decimal(8,2), hi decimal(8,2), a int, b int, kg int, CHECK (lo <= hi), UNIQUE (a, b))
INSERT INTO halfway VALUES (1, 1.5, 2.5, 1, 1, -5), (2, 1, 1, 2, 1, 5)
ALTER TABLE halfway ADD CHECK (kg > 0) NOT VALID
ALTER TABLE halfway ALTER lo TYPE int USING lo * 100, ALTER hi TYPE int USING hi * 100
ALTER TABLE halfway ALTER lo TYPE int USING lo * 100
ALTER TABLE halfway ALTER a TYPE int USING 0
ALTER TABLE halfway ALTER a TYPE int USING 0, ALTER b TYPE int USING id
ALTER TABLE halfway ALTER kg TYPE bigint USING kg * 2, ALTER id TYPE real USING id + floor(random())
INSERT INTO halfway (a, b) VALUES (0, 1)
INSERT INTO halfway (kg) VALUES (-1)
SELECT * FROM halfway
SELECT conname, convalidated FROM pg_constraint WHERE conrelid = 'halfway'::regclass
-- A quoted constant keeps the type that it had.
CREATE TABLE reread (id int, yes boolean DEFAULT 'yes', took interval DEFAULT '90', part real DEFAULT '0.1', seen timestamptz DEFAULT '2027-01-01 10:00+05' CHECK (seen < '2027-01-01 12:00+05' AND seen > timestamp '2000-01-01'), n interval DEFAULT '7', v varchar(5) CHECK (v < '2'))
INSERT INTO reread (id, v) VALUES (1, '10')
ALTER TABLE reread ALTER yes TYPE text, ALTER took TYPE text, ALTER part TYPE double precision, ALTER seen TYPE timestamp, ALTER v TYPE int USING v::int
ALTER TABLE reread ALTER n TYPE int USING extract(epoch FROM n)
INSERT INTO reread (id, v) VALUES (2, 100)
INSERT INTO reread (id, seen) VALUES (3, '2027-01-01 11:00')
SELECT * FROM reread
DROP TABLE passes, lonely, halfway, reread
CREATE TABLE spelled (id serial, "Odd ""d""" date CHECK ("Odd ""d""" BETWEEN '2027-01-01 10:00'AND'2027-02-01 10:00' OR spelled."Odd ""d""" IN ('2020-01-01 05:00', '2021-01-01')), n int CHECK (n / '2' < 3 AND date_trunc('day', timestamp '2020-01-01 10:00') > '2019-01-01' AND n::text <> '9'), c char(3) DEFAULT 'ab ' CHECK (c <> 'x  '), list int[] DEFAULT '{ 1,2}', f real CHECK (f <> '0.1'))
INSERT INTO spelled ("Odd ""d""", n) VALUES ('2027-01-01', 5), ('2020-01-01', 1)
ALTER TABLE spelled ALTER "Odd ""d""" TYPE timestamp, ALTER n TYPE numeric(9,2), ALTER c TYPE text, ALTER list TYPE text, ALTER f TYPE float8, ALTER id TYPE bigint USING id + 10
INSERT INTO spelled ("Odd ""d""") VALUES ('2027-02-01 09:00')
INSERT INTO spelled ("Odd ""d""", f) VALUES ('2027-01-01 09:00', 0.1)
INSERT INTO spelled (f) VALUES (0.1::real)
INSERT INTO spelled (c) VALUES ('x')
SELECT "Odd ""d""", n, c || '.', list, f FROM spelled
BEGIN
CREATE TEMP TABLE staged (a int PRIMARY KEY, b text UNIQUE, c int)
INSERT INTO staged VALUES (1, '1', 1), (2, '2', 2)
SAVEPOINT before
ALTER TABLE staged ALTER b TYPE int USING 1
ROLLBACK TO before
ALTER TABLE staged ALTER b TYPE int USING b::int + c, DROP c, ADD c text DEFAULT 'c'
INSERT INTO staged VALUES (3, 4) ON CONFLICT (b) DO UPDATE SET c = 'again'
ALTER TABLE staged ALTER c TYPE varchar(5)
CREATE TEMP TABLE staged_line (a int REFERENCES staged)
INSERT INTO staged_line VALUES (1)
COMMIT
SELECT * FROM staged
TRUNCATE staged CASCADE
SELECT * FROM staged_line
DROP TABLE spelled, staged, staged_line
