-- One statement to a line, in order.
CREATE SCHEMA north
CREATE SCHEMA north
CREATE SCHEMA IF NOT EXISTS north
CREATE SCHEMA "South"
CREATE SCHEMA pg_mine
CREATE SCHEMA information_schema
CREATE TABLE north.depots AS SELECT id, k FROM a WHERE id < 5
CREATE TABLE "South".depots AS SELECT id, t FROM a WHERE id < 9
CREATE TABLE nowhere.depots (id int)
CREATE TABLE pg_catalog.depots (id int)
SELECT * FROM depots
SELECT * FROM nowhere.depots
DROP TABLE nowhere.depots
DROP TABLE IF EXISTS nowhere.depots
SELECT north.depots.id, depots.k FROM north.depots
SELECT north.depots.*, "South".depots.t FROM north.depots JOIN "South".depots ON north.depots.id = "South".depots.id
SELECT depots.id FROM north.depots, "South".depots
SELECT count(*) FROM north.depots, north.depots
SELECT count(*) FROM north.depots, a depots
SELECT "South".depots.id FROM north.depots
SET search_path = nowhere, "South", north
SHOW search_path
SELECT current_schema(), count(*) FROM depots
SELECT count(*) FROM a
SELECT count(*) FROM public.a
CREATE VIEW listed AS SELECT * FROM depots
SET search_path = north, public
SELECT count(*) FROM depots
SELECT * FROM "South".listed
INSERT INTO depots VALUES (50, 50)
SELECT max(id) FROM north.depots
SET search_path = ''
SELECT current_schema()
CREATE TABLE homeless (id int)
DROP TABLE a
DROP TABLE IF EXISTS a
SET SCHEMA 'north'
SELECT count(*) FROM depots
RESET search_path
SELECT count(*) FROM a
-- A view follows what it reads.
ALTER SCHEMA "South" RENAME TO north
ALTER SCHEMA "South" RENAME TO south
SELECT * FROM south.listed
ALTER TABLE south.depots SET SCHEMA north
ALTER TABLE south.depots SET SCHEMA nowhere
ALTER TABLE south.depots SET SCHEMA public
CREATE TABLE south.depots AS SELECT 'impostor' AS id
SELECT * FROM south.listed
SELECT count(*) FROM depots
DROP TABLE depots
SELECT table_schema, table_name, table_type FROM information_schema.tables WHERE table_name IN ('depots', 'listed')
SELECT schemaname, viewname FROM pg_views WHERE viewname = 'listed'
SELECT has_table_privilege('north.depots', 'SELECT, insert'), has_schema_privilege('north', 'CREATE'), has_table_privilege('public', 'north.depots', 'SELECT')
SELECT has_table_privilege('north.nothing', 'SELECT')
SELECT has_table_privilege('a', 'FLY')
GRANT SELECT, INSERT ON ALL TABLES IN SCHEMA north TO PUBLIC
REVOKE INSERT ON TABLE north.depots FROM PUBLIC
SELECT has_table_privilege('public', 'north.depots', 'SELECT'), has_table_privilege('public', 'north.depots', 'INSERT')
GRANT USAGE ON north.depots TO PUBLIC
GRANT SELECT ON SCHEMA north TO PUBLIC
GRANT SELECT ON north.depots TO nobody
-- Temporary tables come first, and what reads them is temporary.
CREATE TEMP TABLE depots AS SELECT 7 AS id
SELECT * FROM depots
SELECT count(*) FROM public.depots
INSERT INTO pg_temp.depots VALUES (8)
CREATE VIEW fleeting AS SELECT sum(id) FROM depots
CREATE VIEW public.lasting AS SELECT * FROM depots
SELECT * FROM pg_temp.fleeting
CREATE TEMPORARY TABLE north.fleeting (id int)
CREATE LOCAL TEMPORARY TABLE scratch (id int DEFAULT 3) ON COMMIT PRESERVE ROWS
ALTER TABLE scratch RENAME TO scribble
ALTER TABLE scribble SET SCHEMA public
SELECT id, k INTO TEMP picked FROM a WHERE id < 4 UNION ALL SELECT 0, 0
SELECT * FROM picked
SELECT table_type FROM information_schema.tables WHERE table_name = 'picked'
SET search_path = public, pg_temp
SELECT count(*) FROM depots
RESET search_path
BEGIN
CREATE TEMP TABLE undone (id int)
CREATE SCHEMA undone
ROLLBACK
SELECT * FROM undone
DROP SCHEMA undone
DISCARD TEMP
SELECT * FROM picked
SELECT count(*) FROM depots
CREATE VIEW outside AS SELECT * FROM north.depots
DROP SCHEMA north
DROP SCHEMA IF EXISTS nowhere, north, south CASCADE
SELECT * FROM outside
DROP TABLE depots
