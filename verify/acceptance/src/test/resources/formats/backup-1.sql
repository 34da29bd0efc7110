CREATE SCHEMA yard
CREATE TABLE yard.loads PARTITION BY HASH (n) PARTITIONS 20 AS SELECT n, 'load ' || n AS note FROM generate_series(1, 1000) AS s(n)
DELETE FROM yard.loads WHERE n % 100 = 0
ALTER TABLE yard.loads ADD COLUMN weight BIGINT DEFAULT 7
CREATE INDEX by_note ON yard.loads (note)
CREATE VIEW totals AS SELECT count(*) AS loads, sum(weight) AS weight FROM yard.loads
CREATE USER ada PASSWORD 'lovelace'
GRANT SELECT ON totals TO ada
CREATE LOCATION lake 's3://lake/raw' OPTIONS (endpoint 'http://lake.invalid', region 'us-east-1', access_key 'LAKEKEY', secret_key 'lake-secret')
SET tideline.load_id = 'monday'
INSERT INTO yard.loads VALUES (1001, 'late', 70)
