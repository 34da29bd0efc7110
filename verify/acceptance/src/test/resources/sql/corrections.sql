-- One statement to a line, in order.
CREATE TABLE fix AS SELECT * FROM a
DELETE FROM fix WHERE id = 3
DELETE FROM fix WHERE id = 3
DELETE FROM ONLY public.fix AS f WHERE f.i > 2 AND t LIKE 'a%'
DELETE FROM fix WHERE 1 / (id - 3) = 7
SELECT * FROM fix
SELECT count(*), min(id), max(id), sum(l), count(i) FROM fix
DELETE FROM fix WHERE 1 / (id - 4) = 7
DELETE FROM fix WHERE id IN (SELECT id + 20 FROM c) AND NOT EXISTS (SELECT 1 FROM b WHERE b.id = fix.id AND b.p)
DELETE FROM fix f USING b, c WHERE b.k = f.k AND c.k = b.k AND f.id > 36
DELETE FROM fix USING b JOIN c USING (k) WHERE fix.id = b.id + 30
DELETE FROM fix WHERE id = (SELECT max(id) FROM fix)
WITH late AS (SELECT id FROM fix ORDER BY id DESC LIMIT 2) DELETE FROM fix WHERE id IN (SELECT id FROM late)
WITH RECURSIVE n(x) AS (SELECT 1 UNION SELECT x + 1 FROM n WHERE x < 2) DELETE FROM fix USING n WHERE id = x
WITH fix AS (SELECT 5 AS id) DELETE FROM fix WHERE id IN (SELECT id FROM fix)
DELETE FROM fix WHERE NULL
SELECT * FROM fix
UPDATE fix SET i = i + 1, l = i WHERE k < 2
UPDATE fix AS f SET d = f.w / 1e20, t = f.id, ts = dt, k = k + 1
UPDATE fix SET (i, s) = (s, i), (t) = ROW('x'), p = DEFAULT WHERE id % 2 = 0
UPDATE fix SET l = (SELECT count(*) FROM fix other WHERE other.id < fix.id)
UPDATE fix SET (i, l) = (SELECT min(i), count(*) FROM b WHERE b.k = fix.k) WHERE id < 15
UPDATE fix SET (t, dt) = (SELECT t, dt FROM c WHERE c.id = fix.id - 5) WHERE id < 15
UPDATE fix SET (t, dt) = (SELECT t, dt FROM c)
UPDATE fix SET t = (SELECT t FROM c)
UPDATE fix SET t = (SELECT t FROM c) WHERE false
SELECT * FROM fix
UPDATE fix SET t = b.t, f = b.f FROM b WHERE b.id = fix.id
UPDATE fix SET l = l + 100 FROM b, c WHERE b.k = fix.k AND c.k = b.k
UPDATE fix SET i = v.i FROM (VALUES (7, 70), (8, 80), (999, 1)) v(id, i) WHERE v.id = fix.id
UPDATE fix SET s = 10 / (id - 7) WHERE id <> 7
UPDATE fix SET s = 10 / (id - 7)
UPDATE fix SET id = NULL WHERE id = 7
UPDATE fix SET s = 100000
UPDATE fix SET i = 'seven'
UPDATE fix SET i = t
UPDATE fix SET i = 1, i = 2
UPDATE fix SET absent = 1
UPDATE fix SET (i, s) = (1, 2, 3)
UPDATE fix SET i = count(*)
UPDATE fix SET i = row_number() OVER ()
UPDATE fix f SET i = 1 WHERE fix.id = 1
UPDATE fix SET i = 1 FROM fix
UPDATE fix SET i = 1 FROM b WHERE id = 1
UPDATE absent SET i = 1
DELETE FROM absent
DELETE fix
SELECT * FROM fix
MERGE INTO fix USING b ON fix.id = b.id WHEN MATCHED AND b.p THEN DELETE WHEN MATCHED AND b.i > 0 THEN DO NOTHING WHEN MATCHED THEN UPDATE SET t = b.t, i = fix.i + b.i WHEN NOT MATCHED AND k > 0 THEN INSERT (id, k, t) VALUES (id, k, 'new') WHEN NOT MATCHED THEN INSERT VALUES (id, 9, DEFAULT, 1)
SELECT * FROM fix
MERGE INTO fix f USING (SELECT k, count(*) AS n FROM b GROUP BY k) s ON s.k = f.k WHEN MATCHED THEN UPDATE SET l = n WHEN NOT MATCHED THEN INSERT (id, k, l) VALUES (100 + k, k, n)
MERGE INTO fix USING b ON fix.k = b.k WHEN MATCHED THEN UPDATE SET i = 0
MERGE INTO fix USING b ON fix.k = b.k WHEN MATCHED THEN DELETE
MERGE INTO fix USING b ON fix.k = b.k WHEN MATCHED AND b.id = 1 THEN UPDATE SET i = 0
MERGE INTO fix USING b ON fix.k = b.k WHEN MATCHED THEN DO NOTHING
MERGE INTO fix USING (VALUES (500), (500)) v(id) ON fix.id = v.id WHEN NOT MATCHED THEN INSERT (id, k) VALUES (id, 0)
MERGE INTO fix USING (SELECT 501 AS id) v ON fix.id = v.id WHEN NOT MATCHED THEN INSERT DEFAULT VALUES
MERGE INTO fix USING (SELECT 501 AS id) v ON fix.id = v.id WHEN NOT MATCHED THEN INSERT (id, k) VALUES (v.id, fix.k)
MERGE INTO fix USING c ON fix.id = c.id WHEN MATCHED THEN DELETE WHEN MATCHED AND c.p THEN DELETE
MERGE INTO fix USING c ON fix.id = c.id + 490 WHEN MATCHED THEN UPDATE SET i = c.id / (c.id - c.id) WHEN NOT MATCHED AND false THEN DO NOTHING
MERGE INTO fix USING c ON fix.id = c.id WHEN MATCHED AND EXISTS (SELECT 1 FROM b WHERE b.i = c.i) THEN UPDATE SET l = (SELECT max(l) FROM b WHERE b.k = c.k) WHEN MATCHED AND c.id <> 2 THEN UPDATE SET l = 10 / (c.id - 2)
WITH s AS (SELECT id FROM c) MERGE INTO fix USING s JOIN b USING (id) ON fix.id = s.id + 10 WHEN MATCHED AND b.k > 0 THEN DELETE
MERGE INTO fix USING c ON false WHEN NOT MATCHED THEN INSERT (id, k) VALUES (c.id + 600, c.k)
SELECT * FROM fix
DELETE FROM fix WHERE id IN (601, 602) RETURNING *
DELETE FROM fix WHERE id = 601 RETURNING id
DELETE FROM fix f USING b WHERE f.id = 603 AND b.k < 2 RETURNING f.id + 1 AS next, (SELECT count(*) FROM c WHERE c.k = f.k)
UPDATE fix SET l = id * 2, k = k + 1 WHERE id > 100 RETURNING id, l, fix.k, l - id
UPDATE fix SET t = c.t FROM c WHERE c.id + 600 = fix.id RETURNING *
UPDATE fix SET i = 5 WHERE id > 100 RETURNING 1 / (i - 5)
UPDATE fix SET i = 5 RETURNING count(*)
CREATE TABLE given (id int, gone int, amount decimal(6,2), kind text DEFAULT 'plain')
ALTER TABLE given DROP gone
INSERT INTO given VALUES (1, 1.005), (2, NULL) RETURNING *
INSERT INTO given DEFAULT VALUES RETURNING given.*, 7
INSERT INTO given (amount, id) SELECT k, id FROM c RETURNING id + 1 AS next, public.given.amount, upper(kind), (SELECT count(*) FROM given g WHERE g.id = given.id)
INSERT INTO given (id) WITH few AS (SELECT id FROM a ORDER BY id LIMIT 3) SELECT max(id) FROM few RETURNING id, id
INSERT INTO given (id) SELECT id FROM a WHERE false RETURNING id
INSERT INTO given (id) VALUES (5), (0) RETURNING 1 / id
INSERT INTO given (id) VALUES (5) RETURNING count(*)
INSERT INTO given (id) SELECT id FROM c RETURNING c.k
INSERT INTO given (id) VALUES (5) RETURNING gone
SELECT * FROM given
DROP TABLE given
SELECT * FROM fix
BEGIN
DELETE FROM fix WHERE id < 10 RETURNING id, t
INSERT INTO fix (id, k) VALUES (1, 1), (2, 2), (2, 2)
UPDATE fix SET i = 42 WHERE id < 12
SAVEPOINT before
TRUNCATE fix
SELECT count(*) FROM fix
INSERT INTO fix (id, k) VALUES (1, 1)
ROLLBACK TO before
UPDATE fix SET i = i + 1 WHERE id < 12
DELETE FROM fix WHERE id = 1
SELECT * FROM fix
COMMIT
SELECT * FROM fix
BEGIN
DELETE FROM fix
ROLLBACK
BEGIN READ ONLY
DELETE FROM fix
ROLLBACK
SELECT count(*) FROM fix
CREATE TABLE other AS SELECT id FROM fix
TRUNCATE fix, absent
SELECT count(*) FROM fix
TRUNCATE TABLE ONLY fix, other, fix RESTART IDENTITY CASCADE
SELECT count(*), max(id) FROM fix
SELECT * FROM other
DELETE FROM fix
DROP TABLE fix, other

-- RETURNING sees a text as it is stored, without the spaces past its limit.
CREATE TABLE clipped (id integer, code varchar(3) DEFAULT 'def  ')
INSERT INTO clipped VALUES (1, 'abc  '), (2, 'é𝄞   '), (3, NULL), (4, DEFAULT) RETURNING code, length(code), to_json(clipped)
UPDATE clipped SET code = code || '  ' RETURNING *, (SELECT code || '.')
INSERT INTO clipped VALUES (5, 'abcd') RETURNING code
DROP TABLE clipped
