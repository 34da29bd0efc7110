-- One statement to a line, in order.
CREATE TABLE trips AS SELECT n, n % 4 AS lane, nullif(n * 7 % 13, 5) AS km, date '2026-01-01' + n % 9 AS day FROM generate_series(1, 120) n
SELECT n, km FROM trips WHERE n IN (SELECT n FROM trips ORDER BY km FETCH FIRST 12 ROWS WITH TIES)
SELECT km FROM trips ORDER BY km DESC FETCH FIRST ROW WITH TIES
SELECT km, lane FROM trips ORDER BY km NULLS FIRST, lane DESC OFFSET 10 FETCH NEXT 7 ROWS WITH TIES
SELECT km FROM trips ORDER BY km OFFSET 3 FETCH FIRST 0 ROWS WITH TIES
SELECT km FROM trips ORDER BY km OFFSET 120 FETCH FIRST 5 ROWS WITH TIES
SELECT count(*) FROM trips GROUP BY km ORDER BY count(*) DESC FETCH FIRST 1 ROW WITH TIES
SELECT count(*) FROM (SELECT DISTINCT lane, km FROM trips ORDER BY lane FETCH FIRST 2 ROWS WITH TIES) t
SELECT lane FROM trips UNION ALL SELECT km FROM trips ORDER BY 1 FETCH FIRST 2 ROWS WITH TIES
SELECT x, t.n FROM generate_series(0, 4) x LEFT JOIN LATERAL (SELECT n FROM trips WHERE lane = x ORDER BY km / 2 FETCH FIRST 2 ROWS WITH TIES) t ON true
SELECT count(*) FROM (SELECT km, unnest(ARRAY[1, 2, 3]) FROM trips ORDER BY km FETCH FIRST 2 ROWS WITH TIES) t
SELECT n FROM trips FETCH FIRST 2 ROWS WITH TIES
SELECT n, sum(n) OVER (ORDER BY km GROUPS 1 PRECEDING), count(*) OVER (ORDER BY km GROUPS CURRENT ROW), rank() OVER (ORDER BY km) FROM trips
SELECT n, sum(n) OVER w, first_value(km) OVER w, last_value(day) OVER w, dense_rank() OVER w FROM trips WINDOW w AS (PARTITION BY lane ORDER BY km DESC, day GROUPS BETWEEN 2 PRECEDING AND 1 FOLLOWING)
SELECT n, max(n) OVER (ORDER BY day::text GROUPS BETWEEN 1 FOLLOWING AND 3 FOLLOWING), min(n) OVER (ORDER BY km NULLS FIRST GROUPS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING) FROM trips
SELECT n, count(*) OVER (ORDER BY km GROUPS BETWEEN 9223372036854775807 PRECEDING AND 0 FOLLOWING), count(*) OVER (ORDER BY km GROUPS BETWEEN 1 PRECEDING AND 2 PRECEDING) FROM trips
SELECT x, (SELECT max(s) FROM (SELECT sum(n) OVER (ORDER BY km GROUPS 1 PRECEDING) s FROM trips WHERE lane = x) t) FROM generate_series(0, 4) x
SELECT sum(n) OVER (GROUPS 1 PRECEDING) FROM trips
SELECT sum(n) OVER (ORDER BY km GROUPS -1 PRECEDING) FROM trips
SELECT lane, percentile_cont(ARRAY[0.25, 0.5, 1]) WITHIN GROUP (ORDER BY km), percentile_disc(ARRAY[0.9, 0, 0.9]) WITHIN GROUP (ORDER BY day DESC) FROM trips GROUP BY ROLLUP (lane)
SELECT lane, percentile_disc('{0.5,0.75}'::float8[]) WITHIN GROUP (ORDER BY km) FILTER (WHERE n > 117) FROM trips GROUP BY lane
SELECT percentile_cont(ARRAY[0.5]) WITHIN GROUP (ORDER BY km) FROM trips WHERE n < 0
SELECT unnest(percentile_cont(ARRAY[0.5, 0.75]) WITHIN GROUP (ORDER BY n * interval '1 hour')) FROM trips
SELECT percentile_cont(ARRAY[0.5, 1.5]) WITHIN GROUP (ORDER BY km) FROM trips
SELECT generate_series(date '2026-01-29', date '2026-02-02', '1 day')::date AS day
SELECT string_agg(d::text, ',') FROM (SELECT generate_series(timestamp '2026-05-31', '2026-01-01', '-1 month') d) t
SELECT generate_series(timestamp '2026-01-01', '2026-03-01', '1 day') LIMIT 3
SELECT lane, generate_series(min(day), max(day), interval '3 days') FROM trips GROUP BY lane ORDER BY lane
SELECT n, generate_series(km / 4.0, 1, -0.5)::float8 FROM trips WHERE n < 12 ORDER BY n DESC
SELECT generate_series(day, day + 2, interval '1 day')::date AS d, count(*) FROM trips GROUP BY 1
SELECT x, (SELECT count(*) FROM (SELECT generate_series(min(day), max(day), interval '1 day') FROM trips WHERE lane = x) t) FROM generate_series(2, 5) x
SELECT n, (SELECT max(d) FROM (SELECT generate_series(day, day + lane, interval '1 day') d) t) FROM trips WHERE n < 9
WITH days AS (SELECT generate_series(date '2025-12-30', date '2026-01-03', '1 day')::date AS day) SELECT day, count(n) FROM days LEFT JOIN trips USING (day) GROUP BY day ORDER BY day
WITH far AS (SELECT * FROM trips WHERE km > 10) INSERT INTO trips (n, km, day) SELECT n + 1000, km, '2027-01-01' FROM far
WITH RECURSIVE r(n) AS (SELECT 2000 UNION ALL SELECT n + 1 FROM r WHERE n < 2003) INSERT INTO trips (n) WITH s AS (SELECT n FROM r) SELECT n FROM s RETURNING n, km
WITH trips AS (SELECT 3000 AS n) INSERT INTO trips VALUES ((SELECT n FROM trips), DEFAULT, NULL, '2027-02-02'), (3001, 1, 1, NULL)
WITH trips AS (SELECT 3002 AS n) INSERT INTO trips (n) SELECT n FROM trips RETURNING n, (SELECT min(n) FROM trips)
INSERT INTO trips (n) WITH trips AS (SELECT 3003 AS n) SELECT n FROM trips RETURNING n, (SELECT min(n) FROM trips)
SELECT * FROM trips WHERE n > 120
DROP TABLE trips
