-- One statement to a line, in order.
CREATE TABLE kv (k int PRIMARY KEY, v text, n int NOT NULL DEFAULT 0 CHECK (n < 100))
INSERT INTO kv VALUES (1, 'a', 1), (2, 'b', 2)
INSERT INTO kv VALUES (1, 'again')
INSERT INTO kv VALUES (3, 'c'), (3, 'd')
INSERT INTO kv VALUES (NULL, 'c')
INSERT INTO kv SELECT k + 1, v FROM kv
INSERT INTO kv SELECT k + 2, v FROM kv RETURNING *
INSERT INTO kv VALUES (1, 'x'), (5, 'e'), (5, 'f') ON CONFLICT DO NOTHING RETURNING k, v
INSERT INTO kv VALUES (1, 'x'), (6, 'f') ON CONFLICT (k) DO UPDATE SET v = excluded.v, n = kv.n + 1 RETURNING *
INSERT INTO kv VALUES (1, 'y'), (1, 'z') ON CONFLICT (k) DO UPDATE SET v = excluded.v
INSERT INTO kv VALUES (7, 'y'), (7, 'z') ON CONFLICT (k) DO UPDATE SET v = excluded.v
INSERT INTO kv VALUES (1, 'y'), (1, 'z') ON CONFLICT (k) DO UPDATE SET v = excluded.v WHERE false
INSERT INTO kv AS t VALUES (1, 'q', 0), (2, 'r', 9) ON CONFLICT ON CONSTRAINT kv_pkey DO UPDATE SET (v, n) = (t.v || excluded.v, excluded.n) WHERE t.n < excluded.n RETURNING t.k, upper(v)
INSERT INTO kv AS t VALUES (1) ON CONFLICT (k) DO UPDATE SET n = kv.n
INSERT INTO kv VALUES (1) ON CONFLICT (k) DO UPDATE SET n = n + 1
INSERT INTO kv VALUES (1) ON CONFLICT (k) DO UPDATE SET n = 100
INSERT INTO kv VALUES (1) ON CONFLICT (k) DO UPDATE SET n = NULL
INSERT INTO kv VALUES (1, 'a', 100) ON CONFLICT (k) DO NOTHING
INSERT INTO kv VALUES (1) ON CONFLICT (k) DO UPDATE SET n = 1 / (kv.n - kv.n)
INSERT INTO kv VALUES (1) ON CONFLICT (k) DO UPDATE SET n = 1 / (kv.n - kv.n) WHERE kv.n < 0
INSERT INTO kv VALUES (1) ON CONFLICT (k) DO UPDATE SET n = DEFAULT, v = NULL RETURNING *
INSERT INTO kv VALUES (1) ON CONFLICT (k) DO UPDATE SET n = 1, n = 2
INSERT INTO kv VALUES (1) ON CONFLICT (k) DO UPDATE SET missing = 1
INSERT INTO kv VALUES (1) ON CONFLICT (k) DO UPDATE SET n = count(*)
INSERT INTO kv VALUES (1) ON CONFLICT (k) DO UPDATE SET k = 2
INSERT INTO kv VALUES (1) ON CONFLICT (k) DO UPDATE SET k = 10 RETURNING k
INSERT INTO kv VALUES (10), (10) ON CONFLICT (k) DO UPDATE SET k = 11 RETURNING k
INSERT INTO kv VALUES (1) ON CONFLICT (v) DO NOTHING
INSERT INTO kv VALUES (1) ON CONFLICT (missing) DO NOTHING
INSERT INTO kv VALUES (1) ON CONFLICT ON CONSTRAINT missing DO NOTHING
INSERT INTO kv VALUES (1) ON CONFLICT DO UPDATE SET n = 1
INSERT INTO kv VALUES (2) ON CONFLICT (k) DO NOTHING RETURNING excluded.k
WITH more AS (SELECT k + 1 AS k FROM kv) INSERT INTO kv (k, v) SELECT k, 'w' FROM more ON CONFLICT (k) DO UPDATE SET v = concat(kv.v, excluded.v)
SELECT * FROM kv
UPDATE kv SET k = 2 WHERE k = 3
UPDATE kv SET k = 50
UPDATE kv SET k = k + 100, n = 5 RETURNING k
UPDATE kv SET v = 'same key'
MERGE INTO kv USING (VALUES (200), (200)) s (k) ON s.k = kv.k WHEN NOT MATCHED THEN INSERT (k) VALUES (s.k)
MERGE INTO kv USING (VALUES (200), (102)) s (k) ON s.k = kv.k WHEN NOT MATCHED THEN INSERT (k) VALUES (s.k) WHEN MATCHED THEN DELETE
INSERT INTO kv VALUES (102, 'back')
SELECT * FROM kv
BEGIN
INSERT INTO kv VALUES (300, 'one')
INSERT INTO kv VALUES (300, 'two') ON CONFLICT (k) DO UPDATE SET v = kv.v || excluded.v
INSERT INTO kv VALUES (300, 'three') ON CONFLICT (k) DO UPDATE SET n = kv.n + 1 RETURNING *
INSERT INTO kv VALUES (301, (SELECT v FROM kv WHERE k = 300))
SAVEPOINT s
INSERT INTO kv VALUES (302), (300)
ROLLBACK TO s
DELETE FROM kv WHERE k = 300
INSERT INTO kv VALUES (300, 'four'), (302, 'five')
SELECT * FROM kv
INSERT INTO kv VALUES (302, 'six'), (102, 'seven') ON CONFLICT (k) DO UPDATE SET v = kv.v || excluded.v
COMMIT
SELECT * FROM kv
BEGIN
INSERT INTO kv VALUES (303)
INSERT INTO kv VALUES (303)
SELECT 1
ROLLBACK
BEGIN ISOLATION LEVEL REPEATABLE READ
INSERT INTO kv VALUES (300), (304) ON CONFLICT (k) DO UPDATE SET n = kv.n + 7
COMMIT
SELECT * FROM kv
BEGIN
TRUNCATE kv
INSERT INTO kv VALUES (300), (304)
COMMIT
SELECT * FROM kv
ALTER TABLE kv ADD extra bigint DEFAULT 4, DROP v
INSERT INTO kv VALUES (300), (305) ON CONFLICT (k) DO UPDATE SET extra = kv.extra + excluded.extra RETURNING *
ALTER TABLE kv ALTER n TYPE numeric(12,2), ALTER k TYPE bigint
INSERT INTO kv VALUES (300), (304) ON CONFLICT (k) DO UPDATE SET n = kv.n + 0.5 RETURNING *
INSERT INTO kv VALUES (300) ON CONFLICT (k) DO UPDATE SET n = kv.n + 99.5
-- Several keys, NULLs, and values that are equal but not the same.
CREATE TABLE multi (a int, b varchar(3), c double precision UNIQUE, d date, PRIMARY KEY (a, b), CONSTRAINT by_day UNIQUE (d, a))
INSERT INTO multi VALUES (1, 'x', NULL, NULL), (1, 'y', NULL, NULL), (2, 'x', 0, '2027-01-01'), (3, 'x', 'NaN', '2027-01-01')
INSERT INTO multi VALUES (1, 'x')
INSERT INTO multi VALUES (4, 'x', '-0')
INSERT INTO multi VALUES (4, 'x', 'NaN')
INSERT INTO multi VALUES (2, 'z', 5, '2027-01-01')
INSERT INTO multi VALUES (5, 'abc'), (5, 'abc  ')
INSERT INTO multi VALUES (2, 'z', 5, '2027-01-01'), (4, 'x', '-0', NULL), (6, 'x', 6, NULL) ON CONFLICT DO NOTHING RETURNING a
INSERT INTO multi VALUES (4, 'x', '-0') ON CONFLICT (b, a) DO NOTHING
INSERT INTO multi VALUES (7, 'x', 6) ON CONFLICT (c) DO UPDATE SET a = excluded.a RETURNING *
INSERT INTO multi VALUES (7, 'x', 1) ON CONFLICT (a, b) DO UPDATE SET c = 'NaN'
INSERT INTO multi VALUES (6, 'x', 7)
SELECT * FROM multi
-- More rows than wait in memory.
CREATE TABLE many (k bigint PRIMARY KEY, n int)
INSERT INTO many SELECT g, 0 FROM generate_series(1, 150000) g
INSERT INTO many SELECT g, 0 FROM generate_series(150000, 300000) g
INSERT INTO many SELECT g, 1 FROM generate_series(100001, 250000) g ON CONFLICT (k) DO UPDATE SET n = many.n + 2
INSERT INTO many SELECT 200000 + g % 100000, 5 FROM generate_series(1, 150000) g ON CONFLICT (k) DO UPDATE SET n = 9
INSERT INTO many SELECT 200000 + g % 100000, 5 FROM generate_series(1, 150000) g ON CONFLICT DO NOTHING
INSERT INTO many VALUES (77777, 3), (299999, 3), (300000, 3) ON CONFLICT (k) DO UPDATE SET n = many.n + 10
SELECT n, count(*), sum(k) FROM many GROUP BY n
-- Keys that come later.
CREATE TABLE late (a int, b text)
INSERT INTO late VALUES (1, 'x'), (1, 'y'), (NULL, 'z')
INSERT INTO late VALUES (1, 'x') ON CONFLICT DO NOTHING RETURNING b
ALTER TABLE late ADD UNIQUE (a)
DELETE FROM late WHERE b = 'x'
ALTER TABLE late ADD PRIMARY KEY (a)
CREATE UNIQUE INDEX ON late (a)
INSERT INTO late VALUES (1, 'w') ON CONFLICT (a) DO UPDATE SET b = excluded.b
INSERT INTO late VALUES (1, 'w') ON CONFLICT ON CONSTRAINT late_a_idx DO NOTHING
ALTER TABLE late ADD CONSTRAINT by_b PRIMARY KEY (b)
ALTER TABLE late ADD CONSTRAINT second PRIMARY KEY (b)
ALTER TABLE late ALTER b DROP NOT NULL
DROP INDEX by_b
INSERT INTO late VALUES (5, 'z')
ALTER TABLE late RENAME CONSTRAINT by_b TO late_pkey
SELECT indexname, indexdef FROM pg_indexes WHERE tablename IN ('late', 'multi')
ALTER TABLE late DROP CONSTRAINT late_pkey
DROP INDEX late_a_idx
INSERT INTO late VALUES (1, 'z')
SELECT * FROM late
CREATE TABLE twice (a int PRIMARY KEY, b int PRIMARY KEY)
CREATE TABLE twice (a int, PRIMARY KEY (missing))
CREATE TABLE twice (a int, PRIMARY KEY (a, a))
CREATE TABLE IF NOT EXISTS twice (a int CONSTRAINT kv PRIMARY KEY)
CREATE TABLE IF NOT EXISTS kv (a int PRIMARY KEY)
BEGIN
CREATE TABLE copied (LIKE multi INCLUDING ALL)
INSERT INTO copied SELECT * FROM multi
INSERT INTO copied SELECT * FROM multi ON CONFLICT DO NOTHING
COMMIT
INSERT INTO copied VALUES (9, 'q', 7)
SELECT count(*) FROM copied
SELECT conname, contype, conkey, pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid IN ('copied'::regclass, 'multi'::regclass) AND contype <> 'n'
SELECT indexrelid::regclass::text, indisunique, indisprimary FROM pg_index WHERE indrelid = 'multi'::regclass
DROP TABLE kv, multi, many, late, copied
-- A primary key in GROUP BY stands for its table's columns.
CREATE TABLE hauler (id int, zone text, name text, bias float8, doc json, took interval, tags text[], code int UNIQUE, PRIMARY KEY (id, zone))
CREATE TABLE haul (hauler int, kg int)
INSERT INTO hauler VALUES (1, 'n', 'north', '-0', '{"a":  1}', '24 hours', '{x,NULL}', 1), (2, 'n', NULL, 0.1, NULL, NULL, NULL, 2)
INSERT INTO haul VALUES (1, 2), (1, 3), (2, 7), (9, 1)
SELECT h.id, h.name, sum(kg) FROM hauler h JOIN haul ON hauler = h.id GROUP BY h.id, zone ORDER BY name
SELECT h.*, count(*) FROM hauler h RIGHT JOIN haul ON hauler = h.id GROUP BY 1, 2
SELECT bias::text, doc::text, took::text, to_jsonb(h) - 'bias' FROM hauler h GROUP BY id, zone HAVING length(name) > 1
SELECT id, (SELECT sum(kg) FROM haul WHERE hauler = code), rank() OVER (ORDER BY name) FROM hauler GROUP BY zone, id
SELECT name, kg, grouping(kg), count(*) FROM hauler JOIN haul ON hauler = id GROUP BY id, zone, ROLLUP (kg)
SELECT name, count(*) FROM hauler GROUP BY id, zone, ROLLUP (name)
SELECT to_jsonb(h) - 'bias', count(*) FROM haul LEFT JOIN hauler h ON hauler = id GROUP BY id, zone
SELECT (SELECT to_jsonb(h.*) ->> 'name'), count(*) FROM hauler h FULL JOIN haul ON hauler = id AND kg > 2 GROUP BY id, zone
SELECT to_jsonb(h) - 'bias', count(*) FROM haul a LEFT JOIN (haul b LEFT JOIN hauler h ON b.hauler = id) ON a.kg = b.kg AND a.kg < 7 GROUP BY id, zone
SELECT to_jsonb(s), count(*) FROM haul a LEFT JOIN (SELECT id, zone FROM haul LEFT JOIN hauler ON hauler = id) s ON kg < 7 GROUP BY id, zone
SELECT name FROM hauler GROUP BY id
SELECT name FROM hauler GROUP BY code
SELECT name FROM hauler GROUP BY id, ROLLUP (zone)
SELECT b.name FROM hauler a, hauler b GROUP BY a.id, a.zone
SELECT kg FROM hauler JOIN haul ON hauler = id GROUP BY id, zone
SELECT grouping(name) FROM hauler GROUP BY id, zone
CREATE VIEW hauler_codes AS SELECT id, max(code) AS code FROM hauler GROUP BY id, zone ORDER BY code
SELECT * FROM hauler_codes
DROP TABLE hauler, haul CASCADE
