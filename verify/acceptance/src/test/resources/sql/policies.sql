-- One statement to a line, in order. The superuser runs them, under the roles that it sets.
CREATE ROLE ada
CREATE ROLE bob
CREATE ROLE north
CREATE ROLE keeper
GRANT north TO ada
CREATE SCHEMA firm AUTHORIZATION keeper
GRANT USAGE ON SCHEMA firm TO PUBLIC
SET search_path = firm
SET ROLE keeper
SELECT current_user, current_role, session_user = current_user AS same
SHOW role
CREATE TABLE loads (id int NOT NULL, region text, clerk text, price int DEFAULT 7)
CREATE TABLE entitled (who text, region text)
INSERT INTO loads VALUES (1, 'north', 'ada', 10), (2, 'south', 'ada', 20), (3, 'south', 'bob', 0), (4, 'east', NULL, 40), (5, 'north', 'bob', 50)
INSERT INTO entitled VALUES ('ada', 'east'), ('bob', 'south')
SELECT tableowner FROM pg_tables WHERE tablename = 'loads'
GRANT SELECT ON entitled TO PUBLIC

-- Columns
GRANT SELECT (id, region), UPDATE (price), INSERT (id, region) ON loads TO ada
GRANT DELETE (id) ON loads TO ada
GRANT SELECT (nothing) ON loads TO ada
GRANT SELECT (id) ON SCHEMA firm TO ada
SELECT has_table_privilege('ada', 'loads', 'SELECT'), has_any_column_privilege('ada', 'loads', 'SELECT'), has_column_privilege('ada', 'loads', 'id', 'SELECT'), has_column_privilege('ada', 'loads', 'price', 'SELECT')
SELECT attname, attacl::text FROM pg_attribute WHERE attrelid = 'loads'::regclass AND attnum > 0
SET ROLE ada
SELECT id, region FROM loads
SELECT count(*) FROM loads
SELECT * FROM loads
TABLE loads
SELECT id FROM loads WHERE price > 0
SELECT id FROM loads ORDER BY price
SELECT count(*) FROM loads GROUP BY clerk
SELECT row_number() OVER (ORDER BY price) FROM loads
SELECT to_json(loads) FROM loads
SELECT a FROM loads l (a, b, c)
SELECT c FROM loads l (a, b, c)
SELECT id FROM (SELECT * FROM loads) x
SELECT who FROM entitled JOIN loads USING (region)
SELECT 1 FROM (SELECT 10 AS price) x JOIN loads USING (price)
SELECT 1 FROM (SELECT 10 AS price) x NATURAL JOIN loads
SELECT id FROM loads l WHERE EXISTS (SELECT 1 FROM entitled WHERE who = l.clerk)
SELECT id FROM loads l, LATERAL (SELECT l.price) x
WITH w AS (SELECT price FROM loads) SELECT count(*) FROM w
UPDATE loads SET price = 11 WHERE id = 1
UPDATE loads SET price = price + 1
UPDATE loads SET region = 'west'
UPDATE loads SET price = 10 WHERE id = 1 RETURNING id
UPDATE loads SET price = 10 WHERE id = 1 RETURNING price
INSERT INTO loads (id, region) VALUES (6, 'west')
INSERT INTO loads VALUES (7, 'west')
INSERT INTO loads VALUES (8, 'west', 'ada')
INSERT INTO loads (id, price) VALUES (8, DEFAULT)
INSERT INTO loads (id) VALUES (8) RETURNING price
MERGE INTO loads USING (SELECT 9 AS n) s ON id = n WHEN NOT MATCHED THEN INSERT (id, clerk) VALUES (n, 'ada')
MERGE INTO loads USING (SELECT 9 AS n) s ON price = n WHEN NOT MATCHED THEN INSERT (id) VALUES (n)
MERGE INTO loads USING (SELECT 9 AS n) s ON id = n WHEN NOT MATCHED THEN INSERT (id) VALUES (n)
DELETE FROM loads WHERE id = 9
CREATE TEMPORARY TABLE copied (LIKE loads)
CREATE TEMPORARY VIEW mine AS SELECT id FROM loads
TABLE mine
DROP VIEW mine
SET ROLE keeper
DELETE FROM loads WHERE id > 5
CREATE VIEW priced AS SELECT id, price FROM loads
GRANT SELECT (id) ON priced TO bob
ALTER TABLE loads RENAME COLUMN region TO area
SET ROLE bob
SELECT id FROM priced
SELECT price FROM priced
SELECT id FROM loads
SET ROLE ada
SELECT area FROM loads
SET ROLE keeper
DROP VIEW priced
ALTER TABLE loads RENAME COLUMN area TO region
REVOKE SELECT (region) ON loads FROM ada
SELECT has_column_privilege('ada', 'loads', 'id', 'SELECT'), has_column_privilege('ada', 'loads', 'region', 'SELECT')
REVOKE ALL ON loads FROM ada
SELECT has_any_column_privilege('ada', 'loads', 'SELECT, INSERT, UPDATE')

-- Rows
GRANT SELECT, INSERT, UPDATE, DELETE ON loads TO ada, bob
ALTER TABLE loads ENABLE ROW LEVEL SECURITY
SELECT count(*), row_security_active('loads') FROM loads
SET ROLE ada
SELECT count(*), row_security_active('loads') FROM loads
INSERT INTO loads VALUES (6, 'north', 'ada')
DELETE FROM loads
CREATE POLICY mine ON loads USING (true)
ALTER TABLE loads DISABLE ROW LEVEL SECURITY
SET ROLE keeper
CREATE POLICY own ON loads USING (clerk = current_user)
CREATE POLICY own ON loads USING (true)
CREATE POLICY bad ON loads USING (nothing = 1)
CREATE POLICY bad ON loads USING (id)
CREATE POLICY bad ON loads USING (count(*) > 1)
CREATE POLICY bad ON loads FOR INSERT USING (true)
CREATE POLICY bad ON loads FOR SELECT WITH CHECK (true)
CREATE POLICY bad ON loads TO nobody USING (true)
CREATE POLICY northern ON loads FOR SELECT TO north USING (region = 'north')
CREATE POLICY listed ON loads FOR SELECT USING (EXISTS (SELECT 1 FROM entitled e WHERE who = current_user AND e.region = loads.region))
CREATE POLICY cheap ON loads AS RESTRICTIVE FOR UPDATE TO bob USING (price < 30) WITH CHECK (price < 100)
SELECT policyname, permissive, roles::text, cmd, qual IS NULL AS a, with_check IS NULL AS b FROM pg_policies
SELECT rowsecurity FROM pg_tables WHERE tablename = 'loads'
CREATE VIEW whole AS SELECT id FROM loads
GRANT SELECT ON whole TO PUBLIC
SET ROLE ada
TABLE loads
SELECT 100 / price FROM loads
SELECT id FROM loads WHERE 100 / price > 0
TABLE whole
INSERT INTO loads VALUES (6, 'west', 'bob')
INSERT INTO loads VALUES (6, 'west', NULL)
INSERT INTO loads SELECT 6, 'west', 'bob' WHERE false
INSERT INTO loads VALUES (6, 'west', 'ada') RETURNING id
UPDATE loads SET price = price + 1
UPDATE loads SET clerk = 'bob'
DELETE FROM loads WHERE id IN (4, 5, 6) RETURNING id
MERGE INTO loads USING (SELECT 5 AS n) s ON id = n WHEN MATCHED THEN DELETE
MERGE INTO loads USING (SELECT 3 AS n) s ON id = n WHEN MATCHED THEN DELETE
SET row_security = off
TABLE loads
TABLE whole
RESET row_security
SET ROLE bob
TABLE loads
UPDATE loads SET price = 99
UPDATE loads SET price = 100
SET ROLE keeper
ALTER TABLE loads FORCE ROW LEVEL SECURITY
TABLE loads
TABLE whole
SET ROLE ada
TABLE whole
RESET ROLE
TABLE loads
ALTER TABLE loads NO FORCE ROW LEVEL SECURITY

-- What a policy depends on
DROP TABLE entitled
ALTER TABLE loads DROP COLUMN clerk
ALTER TABLE loads ALTER COLUMN price TYPE bigint
ALTER TABLE entitled DROP COLUMN who
DROP ROLE north
ALTER TABLE entitled RENAME TO rights
ALTER TABLE loads RENAME COLUMN clerk TO person
ALTER TABLE loads ADD COLUMN clerk text DEFAULT 'ada'
ALTER TABLE loads RENAME TO cargo
SET ROLE ada
TABLE cargo
RESET ROLE
REVOKE SELECT ON rights FROM PUBLIC
SET ROLE ada
TABLE cargo
RESET ROLE
DROP TABLE rights CASCADE
ALTER POLICY northern ON cargo RENAME TO upper
ALTER POLICY upper ON cargo RENAME TO own
ALTER POLICY upper ON cargo TO bob USING (id IN (SELECT id FROM cargo))
ALTER POLICY missing ON cargo TO bob
SELECT policyname, roles::text FROM pg_policies
SET ROLE bob
TABLE cargo
RESET ROLE
DROP POLICY upper ON cargo
DROP POLICY upper ON cargo
DROP POLICY IF EXISTS upper ON cargo
DROP POLICY IF EXISTS upper ON nowhere
CREATE POLICY bad ON whole USING (true)
ALTER ROLE bob BYPASSRLS
SET ROLE bob
TABLE cargo
RESET ROLE
ALTER ROLE bob NOBYPASSRLS

-- Settings of a client's own
ALTER POLICY own ON cargo USING (region = current_setting('app.region', true))
SHOW app.region
SET ROLE ada
TABLE cargo
SET app.region = 'south'
TABLE cargo
BEGIN
SET LOCAL App.Region = 'east'
SET LOCAL ROLE bob
SELECT id, current_user FROM cargo
COMMIT
SELECT current_user, current_setting('app.region')
BEGIN
SELECT set_config('app.other', 'x', false), set_config('role', 'bob', false)
SELECT current_user, current_setting('app.other')
ROLLBACK
SELECT current_user, current_setting('app.other')
RESET ALL
SELECT current_user, current_setting('app.region')
SET ROLE nobody
SET ROLE NONE
SHOW role
SET search_path = firm

-- Upserts
CREATE TABLE keyed (id int PRIMARY KEY, clerk text, n int, note text)
INSERT INTO keyed VALUES (1, 'ada', 1), (2, 'bob', 0), (3, 'all', 1)
GRANT SELECT (id, clerk, n), INSERT, UPDATE (clerk, n) ON keyed TO ada
ALTER TABLE keyed ENABLE ROW LEVEL SECURITY
CREATE POLICY own ON keyed USING (clerk = current_user)
CREATE POLICY shared ON keyed FOR SELECT USING (clerk = 'all')
CREATE POLICY gifts ON keyed FOR INSERT WITH CHECK (clerk = 'bob')
SET ROLE ada
INSERT INTO keyed VALUES (1, 'ada', 5), (4, 'ada', 5) ON CONFLICT (id) DO UPDATE SET n = keyed.n + excluded.n RETURNING id, n
INSERT INTO keyed VALUES (1, 'ada') ON CONFLICT (id) DO UPDATE SET clerk = 'bob'
INSERT INTO keyed VALUES (1, 'ada') ON CONFLICT (id) DO UPDATE SET clerk = 'bob' WHERE keyed.n < 0
INSERT INTO keyed VALUES (2, 'ada') ON CONFLICT (id) DO UPDATE SET n = 1 / keyed.n
INSERT INTO keyed VALUES (5, 'ada'), (3, 'ada') ON CONFLICT (id) DO UPDATE SET clerk = 'ada'
INSERT INTO keyed VALUES (1, 'cy') ON CONFLICT (id) DO UPDATE SET n = 0
INSERT INTO keyed VALUES (1, 'ada') ON CONFLICT (id) DO UPDATE SET note = 'x'
INSERT INTO keyed VALUES (1, 'ada') ON CONFLICT (id) DO UPDATE SET n = length(keyed.note)
INSERT INTO keyed VALUES (1, 'ada') ON CONFLICT (id) DO UPDATE SET n = 0 RETURNING note
INSERT INTO keyed VALUES (2, 'ada'), (6, 'ada') ON CONFLICT DO NOTHING RETURNING id
INSERT INTO keyed VALUES (7, 'bob') ON CONFLICT DO NOTHING
INSERT INTO keyed VALUES (8, 'bob') ON CONFLICT (id) DO NOTHING
INSERT INTO keyed VALUES (9, 'bob') ON CONFLICT DO NOTHING RETURNING id
INSERT INTO keyed VALUES (2, 'ada')
RESET ROLE
TABLE keyed

-- Each statement of a block has its own role.
GRANT CREATE ON SCHEMA firm TO ada, bob
BEGIN
SET ROLE ada
CREATE TABLE of_ada (n int)
INSERT INTO of_ada VALUES (1)
SET ROLE bob
CREATE TABLE of_bob (n int)
SET ROLE ada
GRANT SELECT ON of_ada TO bob
SET ROLE bob
INSERT INTO of_bob TABLE of_ada
COMMIT
SELECT tablename, tableowner FROM pg_tables WHERE tablename LIKE 'of\_%'
TABLE of_bob
DISCARD ALL
SHOW role

-- What reads no column needs no sight of the row, and several subqueries on ranges do not swell a MERGE
CREATE TABLE public.inbox (id int PRIMARY KEY, who text)
CREATE TABLE public.ranged (id int, d int, e int)
CREATE TABLE public.bounds AS SELECT 0 AS lo, 10 AS hi
GRANT ALL ON public.inbox, public.ranged, public.bounds TO ada
ALTER TABLE public.inbox ENABLE ROW LEVEL SECURITY
ALTER TABLE public.ranged ENABLE ROW LEVEL SECURITY
CREATE POLICY sends ON public.inbox FOR INSERT WITH CHECK (true)
CREATE POLICY reads ON public.inbox FOR SELECT USING (who = current_user)
CREATE POLICY first ON public.ranged USING (EXISTS (SELECT 1 FROM public.bounds WHERE d > lo AND d < hi) AND EXISTS (SELECT 1 FROM public.bounds WHERE e > lo AND e < hi))
CREATE POLICY second ON public.ranged USING (EXISTS (SELECT 1 FROM public.bounds WHERE d > lo AND d < hi + 1) OR NOT EXISTS (SELECT 1 FROM public.bounds WHERE e > lo AND e < hi - 1))
SET ROLE ada
INSERT INTO public.inbox VALUES (1, 'bob') ON CONFLICT DO NOTHING RETURNING 1 AS saved
INSERT INTO public.inbox VALUES (2, 'bob') ON CONFLICT DO NOTHING RETURNING id
INSERT INTO public.inbox VALUES (2, 'bob') ON CONFLICT DO NOTHING RETURNING *
INSERT INTO public.inbox VALUES (2, 'bob') ON CONFLICT (id) DO NOTHING RETURNING 1 AS saved
INSERT INTO public.ranged VALUES (1, 1, 1), (2, 1, 1)
MERGE INTO public.ranged t USING (VALUES (1, 2), (2, 3), (3, 4)) AS s (id, d) ON s.id = t.id WHEN MATCHED AND s.d = 3 THEN DELETE WHEN MATCHED THEN UPDATE SET d = s.d WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.d, 1)
MERGE INTO public.ranged t USING (VALUES (1, 20), (4, 4)) AS s (id, d) ON s.id = t.id WHEN MATCHED AND s.d = 3 THEN DELETE WHEN MATCHED THEN UPDATE SET d = s.d WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.d, 1)
TABLE public.ranged
RESET ROLE
TABLE public.inbox

-- A subquery takes over no name of the policy's own row
CREATE TABLE public.sent_parcels AS SELECT 'north' AS region UNION SELECT 'south'
CREATE VIEW public.own_areas AS SELECT 'north' AS area
GRANT SELECT ON public.sent_parcels, public.own_areas TO ada
ALTER TABLE public.sent_parcels ENABLE ROW LEVEL SECURITY
CREATE POLICY listed ON public.sent_parcels USING (EXISTS (SELECT 1 FROM public.own_areas WHERE area = region))
CREATE OR REPLACE VIEW public.own_areas AS SELECT 'north' AS area, 'north' AS region
SET ROLE ada
TABLE public.sent_parcels
RESET ROLE
ALTER POLICY listed ON public.sent_parcels USING (EXISTS (SELECT 1 FROM public.own_areas sent_parcels WHERE sent_parcels.region = public.sent_parcels.region))
SET ROLE ada
TABLE public.sent_parcels
RESET ROLE
