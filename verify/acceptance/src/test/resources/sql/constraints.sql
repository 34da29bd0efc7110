-- One statement to a line, in order.
CREATE TABLE weighed (id int NOT NULL, kg int CHECK (kg > 0), tag varchar(3), CONSTRAINT short CHECK (length(tag) < 4 AND tag <> 'bad' OR weighed.id < 0), CHECK (id <> kg))
INSERT INTO weighed VALUES (1, 5, 'a'), (2, NULL, NULL), (-1, 3, 'bad')
INSERT INTO weighed VALUES (3, 0, 'a')
INSERT INTO weighed VALUES (3, 3, 'a')
INSERT INTO weighed VALUES (3, 1, 'bad')
INSERT INTO weighed VALUES (3, 1, 'abc   ')
INSERT INTO weighed SELECT 4, 1, 'abc  ' || left(tag, 0) FROM weighed WHERE id = 1
INSERT INTO weighed SELECT id + 10, kg - 4, tag FROM weighed
INSERT INTO weighed SELECT id + 10, kg - 4, tag FROM weighed WHERE kg > 4
INSERT INTO weighed SELECT id + 20, kg - 4, 'x' FROM weighed ORDER BY kg DESC NULLS LAST LIMIT 1
INSERT INTO weighed SELECT 30, -1, 'x' FROM weighed WHERE false
INSERT INTO weighed SELECT 30, -1, 'x' FROM weighed WHERE id + kg = 777
INSERT INTO weighed SELECT -g, 600000 - g, 'x' FROM generate_series(1, 600000) g
INSERT INTO weighed VALUES (5, -1) RETURNING *
UPDATE weighed SET kg = kg - 1
UPDATE weighed SET kg = -1 WHERE id = 999
UPDATE weighed SET kg = kg + 100 RETURNING id, kg
UPDATE weighed SET tag = 'bad' RETURNING id
MERGE INTO weighed w USING (VALUES (1), (50)) s (id) ON s.id = w.id WHEN NOT MATCHED THEN INSERT VALUES (s.id, 0)
MERGE INTO weighed w USING (VALUES (1), (50)) s (id) ON s.id = w.id WHEN MATCHED THEN UPDATE SET kg = 0
ALTER TABLE weighed ADD CONSTRAINT light CHECK (kg < 102)
ALTER TABLE weighed ADD CONSTRAINT light CHECK (kg < 102) NOT VALID
ALTER TABLE weighed ADD CONSTRAINT light CHECK (true)
INSERT INTO weighed VALUES (6, 200)
ALTER TABLE weighed VALIDATE CONSTRAINT light
SELECT conname, contype, convalidated FROM pg_constraint WHERE conrelid = 'weighed'::regclass AND contype <> 'n'
MERGE INTO weighed w USING (VALUES (1), (-1), (50)) s (id) ON s.id = w.id WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (s.id, 1)
ALTER TABLE weighed VALIDATE CONSTRAINT light
ALTER TABLE weighed RENAME kg TO "Kilo grams"
ALTER TABLE weighed RENAME CONSTRAINT light TO lighter
SELECT pg_get_constraintdef(oid), conkey, convalidated FROM pg_constraint WHERE conname IN ('lighter', 'weighed_kg_check')
ALTER TABLE weighed ALTER "Kilo grams" TYPE numeric(12,2)
INSERT INTO weighed VALUES (7, 102.5)
INSERT INTO weighed VALUES (7, 0.25)
CREATE TABLE unweighed (LIKE weighed)
CREATE TABLE reweighed (first int, LIKE weighed INCLUDING CONSTRAINTS)
INSERT INTO unweighed VALUES (7, 0)
INSERT INTO reweighed VALUES (1, 7, 0)
INSERT INTO reweighed VALUES (0, 7, 1)
ALTER TABLE weighed DROP CONSTRAINT lighter
ALTER TABLE weighed DROP CONSTRAINT lighter
ALTER TABLE weighed DROP CONSTRAINT IF EXISTS lighter
INSERT INTO weighed VALUES (8, 500)
ALTER TABLE weighed ALTER tag SET NOT NULL
DELETE FROM weighed WHERE tag IS NULL
ALTER TABLE weighed ALTER tag SET NOT NULL, ALTER "Kilo grams" SET NOT NULL
INSERT INTO weighed VALUES (9, 1)
INSERT INTO weighed VALUES (9, 1, 'x')
SELECT count(*), count(tag), count(*) FILTER (WHERE tag IS NULL) FROM weighed
ALTER TABLE weighed DROP "Kilo grams"
ALTER TABLE weighed ADD volume int DEFAULT 0 CHECK (volume > 0)
ALTER TABLE weighed ADD volume int NOT NULL DEFAULT 1 CHECK (volume > 0)
SELECT conname FROM pg_constraint WHERE conrelid = 'weighed'::regclass AND contype <> 'n'
SELECT * FROM weighed
ALTER TABLE weighed ADD CHECK (missing > 0)
ALTER TABLE weighed ADD CHECK (id)
ALTER TABLE weighed ADD CHECK (sum(id) > 0)
ALTER TABLE weighed ADD CHECK (id IN (SELECT 1))
CREATE TABLE doubtful (a int NULL NOT NULL)
BEGIN
INSERT INTO unweighed VALUES (8, NULL)
ALTER TABLE unweighed ALTER "Kilo grams" SET NOT NULL
ROLLBACK
-- Foreign keys, as far as they are only declared.
CREATE TABLE depot (id int, zone text, code int UNIQUE, PRIMARY KEY (id, zone))
CREATE TABLE dock (id int PRIMARY KEY, depot int, zone text, code int REFERENCES depot (code) ON DELETE RESTRICT ON UPDATE RESTRICT, beside int REFERENCES dock DEFERRABLE INITIALLY DEFERRED, FOREIGN KEY (zone, depot) REFERENCES depot (zone, id) MATCH FULL)
ALTER TABLE dock ADD FOREIGN KEY (depot) REFERENCES depot
ALTER TABLE dock ADD FOREIGN KEY (depot) REFERENCES weighed
ALTER TABLE dock ADD FOREIGN KEY (depot) REFERENCES missing
SELECT conname, conkey, confkey, confrelid::regclass::text, conindid::regclass::text, confupdtype, confdeltype, confmatchtype, condeferrable, condeferred, pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'dock'::regclass AND contype <> 'n'
SELECT constraint_name, table_name, constraint_type, is_deferrable FROM information_schema.table_constraints WHERE table_name IN ('dock', 'depot') AND constraint_type <> 'CHECK'
SELECT constraint_name, column_name, ordinal_position, position_in_unique_constraint FROM information_schema.key_column_usage WHERE table_name IN ('dock', 'depot')
SELECT constraint_name, table_name, column_name FROM information_schema.constraint_column_usage WHERE table_name IN ('dock', 'depot') AND constraint_name NOT LIKE '%not_null'
SELECT constraint_name, unique_constraint_name, match_option, update_rule, delete_rule FROM information_schema.referential_constraints WHERE constraint_name LIKE 'dock%'
SELECT constraint_name, btrim(check_clause, '()') FROM information_schema.check_constraints WHERE constraint_name = 'weighed_volume_check'
DROP TABLE depot CASCADE
SELECT conname FROM pg_constraint WHERE conrelid = 'dock'::regclass AND contype <> 'n'
DROP TABLE dock, weighed, unweighed, reweighed
-- What refers to a table follows it.
CREATE TABLE invoice (id int PRIMARY KEY, code varchar(9) UNIQUE, ref int)
CREATE UNIQUE INDEX by_ref ON invoice (ref)
CREATE TABLE invoice_line (id serial PRIMARY KEY, invoice int REFERENCES invoice, code varchar(9) REFERENCES invoice (code), ref int)
CREATE TABLE line_note (line int REFERENCES invoice_line)
ALTER TABLE invoice_line ADD FOREIGN KEY (ref) REFERENCES invoice (ref) NOT VALID
INSERT INTO invoice VALUES (1, 'a', 1)
INSERT INTO invoice_line (invoice) VALUES (1)
INSERT INTO line_note VALUES (1)
TRUNCATE invoice RESTART IDENTITY CASCADE
SELECT (SELECT count(*) FROM invoice_line), (SELECT count(*) FROM line_note)
INSERT INTO invoice_line (invoice) VALUES (NULL) RETURNING id
ALTER TABLE invoice ALTER code TYPE varchar(5)
SELECT conname, convalidated, pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'invoice_line'::regclass AND contype = 'f'
ALTER TABLE invoice DROP CONSTRAINT invoice_code_key
ALTER TABLE invoice DROP CONSTRAINT invoice_pkey RESTRICT
ALTER TABLE invoice DROP code RESTRICT
DROP INDEX by_ref
DROP TABLE invoice RESTRICT
ALTER TABLE invoice DROP CONSTRAINT invoice_code_key CASCADE
DROP INDEX by_ref CASCADE
SELECT conname FROM pg_constraint WHERE conrelid = 'invoice_line'::regclass AND contype = 'f'
-- A statement takes only the kind of relation that it names.
CREATE VIEW invoices AS SELECT 1 AS one
DROP FOREIGN TABLE IF EXISTS invoice
ALTER FOREIGN TABLE invoice DROP ref
COMMENT ON FOREIGN TABLE invoice IS 'x'
ALTER MATERIALIZED VIEW invoices RENAME TO bills
COMMENT ON MATERIALIZED VIEW invoices IS 'x'
DROP VIEW invoices
DROP TABLE invoice, invoice_line, line_note RESTRICT
-- Long names are cut as in PostgreSQL.
CREATE TABLE shipment_status_history_events_of_the_northern_ports_and_depots (carrier_reference text CHECK (carrier_reference > '') CHECK (carrier_reference > ' '), "größe_der_überführung_für_die_häfen_im_süden" int PRIMARY KEY, UNIQUE (carrier_reference, "größe_der_überführung_für_die_häfen_im_süden"), again int REFERENCES shipment_status_history_events_of_the_northern_ports_and_depots)
CREATE TABLE shipment_status_history_events_of_the_northern_ports_and_quays (carrier_reference text CHECK (carrier_reference > ''), id int PRIMARY KEY)
CREATE INDEX ON shipment_status_history_events_of_the_northern_ports_and_depots ("größe_der_überführung_für_die_häfen_im_süden")
SELECT conname FROM pg_constraint WHERE conname LIKE 'shipment_status%'
SELECT indexname FROM pg_indexes WHERE tablename LIKE 'shipment_status%'
DROP TABLE shipment_status_history_events_of_the_northern_ports_and_depots, shipment_status_history_events_of_the_northern_ports_and_quays
