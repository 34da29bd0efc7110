-- One statement to a line, in order. Enums.
CREATE TYPE stage AS ENUM ('booked', 'moving', 'delivered')
CREATE TYPE stage AS ENUM ('again')
CREATE TYPE regional_office AS ENUM ('west', 'east')
CREATE TYPE "Odd Kind" AS ENUM ('one')
SELECT '"public"."stage"'::regtype, 'Public.Stage[]'::regtype, '"Odd Kind"'::regtype, 'public."Odd Kind"[]'::regtype, to_regtype('"odd kind"')
DROP TYPE "Odd Kind"
CREATE TABLE parcels (id integer PRIMARY KEY, state stage NOT NULL DEFAULT 'booked'::stage, was public.stage[], area regional_office CHECK (area <> 'east'::regional_office OR id > 1))
INSERT INTO parcels VALUES (1, 'moving', '{booked}', 'west'), (2, 'delivered', '{booked,moving}', 'east'), (3, 'moving', NULL, NULL)
INSERT INTO parcels (id) VALUES (4)
INSERT INTO parcels VALUES (5, 'lost')
INSERT INTO parcels VALUES (0, 'booked', NULL, 'east')
INSERT INTO parcels VALUES (4, 'moving') ON CONFLICT (id) DO UPDATE SET state = excluded.state WHERE excluded.state > parcels.state
INSERT INTO parcels (id) VALUES (6)
SELECT * FROM parcels ORDER BY state, id
SELECT id FROM parcels ORDER BY state DESC, id LIMIT 2
SELECT id FROM parcels WHERE state > 'booked' AND state <= 'moving'
SELECT id FROM parcels WHERE state BETWEEN 'moving' AND 'delivered'
SELECT id FROM parcels WHERE state = 'moving' OR state IN ('delivered', 'booked') AND area IS NULL
SELECT id FROM parcels WHERE state = 'lost'
SELECT id FROM parcels WHERE state = area
SELECT id FROM parcels WHERE 'moving' = ANY (was) OR state IS NOT DISTINCT FROM 'booked'
SELECT state, count(*), min(area), max(area) FROM parcels GROUP BY state ORDER BY state
SELECT min(state), max(state), count(DISTINCT state), array_agg(state ORDER BY state), string_agg(state::text, ',' ORDER BY state::text) FROM parcels
SELECT DISTINCT state FROM parcels ORDER BY 1
SELECT state FROM parcels UNION SELECT 'delivered' ORDER BY 1
SELECT p.id, q.id FROM parcels p JOIN parcels q USING (state) WHERE p.id < q.id
SELECT p.id, q.id FROM parcels p JOIN parcels q ON p.state < q.state
SELECT id, rank() OVER (ORDER BY state), max(state) OVER (ORDER BY id), coalesce(area, 'east'), CASE state WHEN 'moving' THEN 1 END, state || '!', to_json(state) FROM parcels
SELECT 'moving'::stage < 'delivered', stage 'booked', CAST('west' AS regional_office), ('mov' || 'ing')::stage, ARRAY['moving', 'booked']::stage[]
SELECT enum_range(NULL::stage), enum_first(NULL::stage), enum_last(NULL::stage)
SELECT upper(state) FROM parcels
SELECT 1::stage
CREATE VIEW open_parcels AS SELECT id, state FROM parcels WHERE state < 'delivered'::stage
CREATE TABLE old_parcels AS SELECT id, state FROM parcels
ALTER TYPE stage ADD VALUE 'held' BEFORE 'moving'
ALTER TYPE stage ADD VALUE 'returned'
ALTER TYPE stage ADD VALUE IF NOT EXISTS 'held' AFTER 'delivered'
ALTER TYPE stage ADD VALUE 'held'
ALTER TYPE stage ADD VALUE 'other' AFTER 'lost'
UPDATE parcels SET state = 'held' WHERE id = 3
INSERT INTO old_parcels VALUES (7, 'returned')
SELECT * FROM open_parcels ORDER BY state, id
SELECT state FROM parcels UNION ALL SELECT state FROM old_parcels ORDER BY 1
SELECT enumlabel FROM pg_enum WHERE enumtypid = 'stage'::regtype ORDER BY enumsortorder
SELECT typname, typtype, typcategory, pg_type_is_visible(t.oid) FROM pg_type t WHERE typname IN ('stage', '_stage')
SELECT attname, format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'parcels'::regclass AND attnum > 0
SELECT column_name, data_type, udt_name FROM information_schema.columns WHERE table_name = 'parcels'
SELECT pg_typeof(state) FROM parcels WHERE id = 1
DROP TYPE stage
DROP VIEW open_parcels
ALTER TABLE parcels ALTER COLUMN state DROP DEFAULT
ALTER TYPE stage RENAME TO old_stage
CREATE TYPE stage AS ENUM ('returned', 'delivered', 'moving', 'booked')
ALTER TABLE old_parcels ALTER COLUMN state TYPE stage USING state::text::stage
ALTER TABLE old_parcels ADD COLUMN next stage DEFAULT 'moving'
SELECT * FROM old_parcels ORDER BY state, id
DROP TABLE parcels, old_parcels
DROP TYPE stage, old_stage, regional_office
DROP TYPE IF EXISTS stage
DROP TYPE stage
