-- One statement to a line, in order.
CREATE TABLE base AS SELECT id, k, t, ts FROM a
CREATE VIEW first (number) AS SELECT id, k, t FROM base WHERE k > 0;
SELECT * FROM first
CREATE VIEW second AS WITH base AS (SELECT * FROM first) SELECT k, count(*) AS n FROM base GROUP BY k ORDER BY k LIMIT 3
SELECT f.number, second.n FROM public.first f LEFT JOIN second USING (k) WHERE f.k IN (SELECT k FROM second)
WITH base AS (SELECT 1 AS id) SELECT count(*) FROM first
WITH first AS (SELECT 1 AS number) SELECT * FROM first
INSERT INTO base VALUES (99, 1, 'new')
SELECT * FROM second
CREATE VIEW first AS SELECT 1
CREATE VIEW base AS SELECT 1
CREATE OR REPLACE VIEW base AS SELECT 1
CREATE TABLE first (x INTEGER)
CREATE TABLE first AS SELECT 1
CREATE TABLE IF NOT EXISTS first (x INTEGER)
CREATE VIEW bad AS SELECT * FROM missing
CREATE VIEW bad AS SELECT missing FROM base
CREATE VIEW bad AS SELECT id, id FROM base
CREATE VIEW bad (x, y) AS SELECT 1
CREATE OR REPLACE VIEW first AS SELECT id AS number FROM base
CREATE OR REPLACE VIEW first AS SELECT id, k, t FROM base
CREATE OR REPLACE VIEW first (number) AS SELECT id::bigint, k, t FROM base
CREATE OR REPLACE VIEW first (number) AS SELECT -id, k + 1 AS k, t FROM base
SELECT * FROM second
CREATE OR REPLACE VIEW second AS SELECT k, count(*) AS n, max(t) FROM first GROUP BY k
SELECT * FROM second
CREATE OR REPLACE VIEW drawn AS SELECT id, random() AS r FROM base
SELECT count(*) FROM drawn x JOIN drawn y USING (r)
WITH once AS (SELECT * FROM drawn) SELECT count(*) FROM once x JOIN once y USING (r)
DROP TABLE base
DROP VIEW first
DROP VIEW base
DROP TABLE first
DROP TABLE IF EXISTS first
DROP VIEW missing
DROP VIEW drawn, missing
DROP VIEW IF EXISTS drawn, missing
SELECT * FROM drawn
DROP VIEW first, second
CREATE VIEW first AS SELECT * FROM base
CREATE VIEW second AS SELECT (SELECT max(id) FROM first)
CREATE VIEW third AS VALUES (1)
DROP TABLE base CASCADE
SELECT * FROM second
SELECT * FROM third
DROP VIEW third RESTRICT
