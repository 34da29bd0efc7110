-- One statement to a line, in order. VARCHAR(n), REAL and INTERVAL as stored columns.
CREATE TABLE limited (code VARCHAR(3), weight REAL, took INTERVAL)
INSERT INTO limited VALUES ('abc', 0.1, '1 day'), ('é𝄞é', '1e10', '24 hours'), ('ab    ', 7, '-1 mon 5 s'), (NULL, NULL, NULL)
INSERT INTO limited VALUES ('ok'), ('abcd')
INSERT INTO limited SELECT t FROM a
INSERT INTO limited VALUES (1234)
INSERT INTO limited (weight) VALUES (1e39::float8)
INSERT INTO limited (took) VALUES (1)
INSERT INTO limited SELECT left(t, 3), d, ts - dt FROM a
SELECT code || '.', weight, took FROM limited
SELECT count(*) FROM limited WHERE took = '1 day'
SELECT count(*) FROM limited WHERE took > '24 hours' AND weight >= 0.1
SELECT weight FROM limited WHERE weight = '0.1' OR weight > 99.99 ORDER BY weight
SELECT count(*) FROM limited WHERE weight = '0.1'
SELECT weight, count(*), sum(took) FROM limited GROUP BY weight HAVING max(weight) > 1 AND max(took) > '1 hour'
SELECT min(weight), max(weight), min(took), max(took) FROM limited
SELECT count(*) FROM limited x JOIN limited y ON x.took = y.took AND x.weight = y.weight
SELECT took FROM limited ORDER BY took LIMIT 3
CREATE TABLE empty (code VARCHAR(0))
DROP TABLE limited
CREATE TABLE whole_c AS TABLE c
SELECT * FROM whole_c
