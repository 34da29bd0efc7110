-- One statement to a line, in order.
CREATE TABLE scans AS SELECT n::bigint AS id, 'T' || n * 7919 % 20011 AS tracking, (n % 5000)::int AS customer, n / 4.0::float8 AS weight FROM generate_series(1, 40000) s(n)
CREATE INDEX ON scans (tracking)
CREATE INDEX ON scans (tracking)
CREATE INDEX by_customer ON scans USING btree (customer DESC NULLS LAST, weight)
CREATE INDEX by_customer ON scans (id)
CREATE INDEX IF NOT EXISTS by_customer ON scans (id)
CREATE INDEX scans ON scans (id)
CREATE INDEX ON scans (nothing)
CREATE INDEX ON nowhere (id)
CREATE VIEW some_scans AS SELECT id FROM scans
CREATE INDEX ON some_scans (id)
INSERT INTO scans SELECT n, 'T' || n % 30011, NULLIF(n % 7000, 3), -0.0::float8 * n FROM generate_series(40001, 240000) s(n)
SELECT * FROM scans WHERE tracking = 'T77'
SELECT * FROM scans WHERE tracking IN ('T1', 'T30010', 'none') AND id > 100
SELECT count(*) FROM scans WHERE customer = 6999 OR customer IS NULL
SELECT count(*) FROM scans WHERE customer = 17 AND weight = 0
SELECT count(*) FROM scans WHERE customer <> 17
DELETE FROM scans WHERE tracking = 'T77' AND id > 100000
SELECT * FROM scans WHERE tracking = 'T77'
DROP INDEX scans_tracking_idx1
DROP INDEX scans_tracking_idx1
DROP INDEX IF EXISTS scans_tracking_idx1
DROP INDEX scans
ALTER TABLE scans ALTER customer TYPE decimal(30,2)
SELECT id FROM scans WHERE customer = 17
ALTER TABLE scans DROP COLUMN weight
DROP INDEX by_customer
ALTER TABLE scans RENAME TO scanned
DROP INDEX public.scans_tracking_idx CASCADE
SELECT id FROM scanned WHERE tracking = 'T77'
DROP TABLE scanned CASCADE
