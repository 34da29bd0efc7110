-- One statement to a line, in order.
CREATE SCHEMA yard
CREATE TABLE yard."Bays" (id bigint NOT NULL, code varchar(7), fee numeric(9,2), tags text[], seen timestamptz, n int DEFAULT 3)
CREATE INDEX by_code ON yard."Bays" (code, id)
CREATE VIEW yard.open_bays AS SELECT id FROM yard."Bays"
COMMENT ON COLUMN yard."Bays".fee IS 'a day'
SELECT relname, relkind, relnatts, relhasindex, oid::regclass, relnamespace::regnamespace, tableoid FROM pg_class WHERE relnamespace = 'yard'::regnamespace
SELECT attname, attnum, format_type(atttypid, atttypmod), atttypid::regtype, attnotnull, atthasdef, attlen, col_description(attrelid, attnum) FROM pg_attribute WHERE attrelid = 'yard."Bays"'::regclass AND attnum > 0
SELECT column_name, ordinal_position, column_default, is_nullable, data_type, character_maximum_length, character_octet_length, numeric_precision, numeric_scale, datetime_precision, udt_name FROM information_schema.columns WHERE table_schema = 'yard' AND table_name = 'Bays'
SELECT table_name, table_type FROM information_schema.tables WHERE table_schema = 'yard'
SELECT view_name, table_name FROM information_schema.view_table_usage WHERE view_schema = 'yard'
SELECT indkey, indkey[0], array_upper(indkey, 1), 2 = ANY (indkey), pg_get_indexdef(indexrelid), pg_get_indexdef(indexrelid, 2, true) FROM pg_index WHERE indrelid = 'yard."Bays"'::regclass
SELECT unnest(indkey), generate_subscripts(indkey, 1), (information_schema._pg_expandarray(indkey)).n FROM pg_index WHERE indexrelid = 'yard.by_code'::regclass
SELECT (indkey::int2[])[0], (indkey::int[])[1], (indkey::int2[])[0:0], (indkey::int2[])[:], array_lower(indkey::int2[], 1), array_upper(indkey::int2[], 1), array_position(indkey::int2[], 2::int2), unnest(indkey::int2[]), generate_subscripts(indkey::int2[], 1) FROM pg_index WHERE indexrelid = 'yard.by_code'::regclass
SELECT has_table_privilege FROM (SELECT has_table_privilege(c.oid, 'SELECT') FROM pg_class c WHERE relname = 'Bays') named
SELECT c.tableoid, n.tableoid FROM pg_class c LEFT JOIN pg_namespace n ON false WHERE relname = 'by_code'
SELECT * FROM pg_inherits WHERE false
SELECT 'yard.bays'::regclass
SELECT to_regclass('yard.bays'), to_regclass(' YARD . "Bays"'), 'pg_catalog.pg_type'::regclass, 1259::regclass, 0::regclass, 7::regclass, NULL::regclass
SELECT pg_table_is_visible('yard.open_bays'::regclass), pg_table_is_visible(1259), pg_table_is_visible(7)
SELECT 'int'::regtype, 'character varying(3)[]'::regtype, to_regtype('no_such_type'), 'double precision'::regtype::oid, '{23,25}'::oid[]::regtype[], pg_typeof(1.5)
SELECT (-1)::oid, 4294967295::oid::int, '7'::oid < 8, 'abc'::"char", 'a'::"char" = 'a'::text, max(oid) > 0 FROM pg_type
SELECT 4294967296::oid
SELECT typname, typinput, typreceive, typelem, typarray, typlen, typcategory FROM pg_type WHERE oid IN (16, 20, 25, 26, 1007, 1043, 1114, 1700, 2950, 3802)
SELECT has_table_privilege(oid, 'select, insert'), has_schema_privilege(relnamespace, 'USAGE'), has_column_privilege(oid, 'id', 'SELECT') FROM pg_class WHERE relname = 'Bays'
SELECT has_table_privilege(oid, 'fly') FROM pg_class WHERE relname = 'Bays'
SELECT pg_size_pretty(n) FROM unnest(ARRAY[0, 10239, 10240, -20000, 10485248, 999999999999]) n
SELECT name, to_regtype(name) FROM unnest(ARRAY['"pg_catalog"."int4"', 'PG_CATALOG . "varchar"(3)[]', '"pg_catalog".text []', '"char"', 'pg_catalog.char', '"INT4"', '"public"."int4"', 'timestamp(3) with time zone', 'pg_catalog._int4']) name
SELECT parse_ident('A."b.C"'), 'b' COLLATE "C" < 'a', 'ab' ~~ 'a%', 'ab' !~~* 'A%'
SELECT * FROM pg_options_to_table(ARRAY['a=1', 'b=x=y'])
SELECT set_config('application_name', 'yard', false), current_setting('nothing.here', true)
SELECT current_setting('application_name'), setting FROM pg_settings WHERE name = 'application_name'
SELECT current_setting('nothing')
SELECT * FROM current_schemas(false), lower('A') AS small
PREPARE add_bay (bigint) AS INSERT INTO yard."Bays" (id, fee) VALUES ($1, $2)
PREPARE add_bay AS SELECT 1
PREPARE broken AS SELECT nothing
EXECUTE broken
PREPARE doubled (int) AS SELECT 2 * $1
EXECUTE doubled (true)
EXECUTE doubled ('4'::text)
EXECUTE doubled (current_date)
EXECUTE doubled (2.5)
EXECUTE doubled ('4')
DEALLOCATE doubled
EXECUTE add_bay (1 + 1, '2.555')
EXECUTE add_bay (3)
PREPARE bays AS SELECT id, fee FROM yard."Bays" WHERE id = ANY ($1)
EXECUTE bays (ARRAY[1, 2])
EXECUTE bays (NULL)
DEALLOCATE bays
EXECUTE bays (NULL)
ANALYZE yard."Bays" (fee)
ANALYZE yard.nothing
DROP SCHEMA yard CASCADE
SELECT 'a' ~~ 'a'
SELECT 'a' !~~ 'a', 'a' ~~* 'A'
SELECT * FROM abs(1)
SELECT * FROM current_date
SELECT 'a'::name
ANALYSE nothing
SELECT 'abc'::"char"
SELECT x, (WITH RECURSIVE r (n) AS (SELECT y FROM generate_series(1, 3) y WHERE y <= x UNION SELECT n + 2 FROM r WHERE n < 6) SELECT sum(n) FROM r) FROM generate_series(0, 4) x
SELECT 'no_such_type'::regtype
-- A constant of regclass or regnamespace keeps its object. A text that is cast is looked up each time.
CREATE SCHEMA quay
CREATE TABLE quay.crane (genuine int)
CREATE INDEX crane_index ON quay.crane (genuine)
CREATE TABLE hoist (genuine int)
CREATE VIEW tied AS SELECT 'hoist'::regclass::text AS a, CAST(' Quay."crane"' AS pg_catalog.regclass)::text AS b, (regclass $$quay.crane_index$$)::text AS c, 'quay'::regnamespace::text AS d, 'hoist' AS e, 'hoist'::text::regclass::text AS f, ('pg_class')::regclass::text AS g, pg_relation_size('quay.crane') AS h, regclass('hoist')::text AS i, '1259'::regclass::text AS j
CREATE TABLE stamped (n int, origin text DEFAULT 'hoist'::regclass::text, own text DEFAULT 'stamped'::regclass::text)
CREATE TABLE stamped_too (LIKE stamped INCLUDING DEFAULTS)
TABLE tied
ALTER TABLE hoist RENAME TO "the hoist's"
ALTER SCHEMA quay RENAME TO pier
CREATE TABLE hoist (impostor int)
CREATE SCHEMA quay
TABLE tied
INSERT INTO stamped (n) VALUES (1) RETURNING *
ALTER TABLE stamped RENAME TO restamped
INSERT INTO stamped_too (n) VALUES (1) RETURNING *
CREATE TABLE pier.hoist (other int)
CREATE VIEW hoist_columns AS SELECT attname FROM pg_attribute WHERE attrelid = 'hoist'::regclass AND attnum > 0
SET search_path = pier, public
TABLE hoist_columns
RESET search_path
ALTER TABLE hoist ADD COLUMN later int
ALTER TABLE hoist DROP COLUMN impostor
DROP TABLE hoist
DROP TABLE hoist CASCADE
TABLE hoist_columns
CREATE VIEW untied AS SELECT CASE WHEN false THEN 'hoist'::regclass::text END AS a
CREATE VIEW of_nothing AS SELECT '-'::regclass::text AS a, '-'::regnamespace::oid AS b, '-'::regtype::oid AS d, '-'::regproc::oid AS e
TABLE of_nothing
CREATE VIEW ping AS SELECT ''::text AS a
CREATE VIEW pong AS SELECT 'ping'::regclass::text AS a
CREATE OR REPLACE VIEW ping AS SELECT 'pong'::regclass::text AS a
SELECT ping.a, pong.a FROM ping, pong
CREATE OR REPLACE VIEW ping AS SELECT a, 1 AS b FROM pong
TABLE ping
DROP VIEW ping
DROP VIEW ping, pong
