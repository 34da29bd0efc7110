CREATE NAMESPACE db;
CREATE TEMPORARY VIEW source AS SELECT id, CAST(id % 7 AS INT) AS depot, IF(id % 11 = 0, NULL, concat('é', id % 5)) AS carrier,
  CAST(id / 8 AS DECIMAL(9, 2)) AS charge, timestamp_seconds(1767225600 + id * 2) AS at, CAST(id % 100 AS INT) AS pieces FROM range(0, 150000, 1, 1);
CREATE TABLE db.v2 USING iceberg PARTITIONED BY (days(at)) TBLPROPERTIES ('format-version' = '2', 'write.delete.mode' = 'merge-on-read',
  'write.update.mode' = 'merge-on-read', 'write.delete.granularity' = 'partition', 'write.parquet.row-group-size-bytes' = '100000') AS SELECT * FROM source WHERE id % 2 = 0;
INSERT INTO db.v2 SELECT * FROM source WHERE id % 2 = 1;
CREATE TABLE db.v3 USING iceberg TBLPROPERTIES ('format-version' = '3', 'write.delete.mode' = 'merge-on-read',
  'write.update.mode' = 'merge-on-read', 'write.parquet.row-group-size-bytes' = '500000') AS SELECT * FROM source;
DELETE FROM db.v? WHERE id % 13 = 0;
DELETE FROM db.v? WHERE id BETWEEN 65000 AND 67000;
ALTER TABLE db.v? RENAME COLUMN pieces TO old_pieces;
ALTER TABLE db.v? ADD COLUMN pieces INT;
ALTER TABLE db.v? ALTER COLUMN depot TYPE BIGINT;
ALTER TABLE db.v? ALTER COLUMN charge TYPE DECIMAL(14, 2);
UPDATE db.v? SET pieces = 7, depot = 5000000000 WHERE id % 1000 = 1;
CREATE TABLE db.kinds USING iceberg PARTITIONED BY (region, bucket(2, id)) AS SELECT id, IF(id % 3 = 0, NULL, concat('a/b ', id % 3)) AS region, id % 2 = 0 AS even,
  CAST(id / 4 AS FLOAT) AS small, IF(id = 5, double('NaN'), id / 4) AS weight, CAST(id / 4 - 3 AS DECIMAL(30, 4)) AS wide, date_add(DATE '1969-12-25', CAST(id AS INT)) AS day,
  CAST(timestamp_micros(id * 1000001) AS TIMESTAMP_NTZ) AS clock, unhex(concat('00ff', hex(id + 16))) AS raw, IF(id = 2, NULL, array(id, NULL)) AS stops,
  named_struct('x', id, 'name', 'n') AS place, map('k', id) AS tags FROM range(0, 12, 1, 1);
CREATE TABLE db.renamed_member USING iceberg AS SELECT id, named_struct('x', id) AS place FROM range(0, 3, 1, 1);
ALTER TABLE db.renamed_member RENAME COLUMN place.x TO y;
CREATE TABLE db.in_orc USING iceberg TBLPROPERTIES ('write.format.default' = 'orc') AS SELECT id FROM range(0, 3, 1, 1);
CREATE TABLE db.no_metrics USING iceberg TBLPROPERTIES ('write.metadata.metrics.default' = 'none') AS SELECT nullif(id, 1) AS id FROM range(0, 3, 1, 1);
CREATE TABLE db.no_rows (id BIGINT) USING iceberg;
SELECT count(*), sum(id), sum(depot), count(carrier), sum(charge), sum(old_pieces), sum(pieces) FROM db.v?;
SELECT carrier, count(*), sum(id), max(charge) FROM db.v? WHERE at >= TIMESTAMP '2026-01-02 00:00:00' AND carrier IS NOT NULL GROUP BY carrier ORDER BY carrier;
SELECT id FROM db.v? WHERE id BETWEEN 64990 AND 67010 ORDER BY id;
SELECT count(*), sum(id) FROM db.v? WHERE pieces IS NULL AND charge > 9000.5 AND depot < 3;
SELECT count(*), sum(id) FROM db.v? WHERE depot > 7;
SELECT id, region, wide, day FROM db.kinds WHERE weight > 2 OR region IS NULL ORDER BY id;
SELECT id FROM db.kinds WHERE wide < -2 AND region = 'a/b 1';
SELECT count(*) FROM db.no_metrics WHERE id IS NULL;
SELECT count(*) FROM db.no_rows;
