-- One statement to a line, in order.
CREATE TABLE legs AS SELECT n, n % 4 AS lane, nullif(n * 7 % 13, 5) AS km, nullif(n * n % 17, 2)::float8 / 4 AS hours, 'c' || n * n % 5 AS carrier FROM generate_series(1, 200) n
SELECT lane, corr(hours, km)::numeric(20,9), covar_pop(hours, km)::numeric(20,9), covar_samp(hours, km)::numeric(20,9), regr_count(hours, km), regr_r2(hours, km)::numeric(20,9) FROM legs GROUP BY ROLLUP (lane)
SELECT regr_avgx(hours, km)::numeric(20,9), regr_avgy(hours, km)::numeric(20,9), regr_sxx(hours, km)::numeric(20,6), regr_syy(hours, km)::numeric(20,6), regr_sxy(hours, km)::numeric(20,6) FROM legs
SELECT n, (regr_slope(hours, km) OVER w)::numeric(20,7), (regr_intercept(hours, km) FILTER (WHERE lane > 0) OVER w)::numeric(20,7) FROM legs WINDOW w AS (ORDER BY n ROWS 9 PRECEDING)
SELECT corr(1, km), corr(km, 1), regr_r2(1, km), regr_slope(km, 1), covar_pop('NaN', km), regr_sxx('Infinity', 1) FROM legs
SELECT corr(hours, km), regr_count(hours, km), mode() WITHIN GROUP (ORDER BY km) FROM legs WHERE n < 0
SELECT covar_pop(hours, km), covar_samp(hours, km) FROM legs WHERE n = 1
SELECT corr(carrier, km) FROM legs
SELECT lane, mode() WITHIN GROUP (ORDER BY carrier), mode() WITHIN GROUP (ORDER BY km DESC), mode() WITHIN GROUP (ORDER BY km), count(DISTINCT km), sum(km) FROM legs GROUP BY lane
SELECT lane, mode() WITHIN GROUP (ORDER BY hours) FILTER (WHERE n > 90) FROM legs GROUP BY ROLLUP (lane)
SELECT mode() WITHIN GROUP (ORDER BY hours * interval '1 hour'), mode() WITHIN GROUP (ORDER BY to_jsonb(km)) FROM legs
SELECT x, (SELECT mode() WITHIN GROUP (ORDER BY km) FROM legs WHERE lane = x), (SELECT regr_count(km, n) FROM legs WHERE lane = x) FROM generate_series(2, 5) x
SELECT lane, count(DISTINCT (km, hours)), count(DISTINCT (km, carrier)) FILTER (WHERE n > 50), count(DISTINCT (km, km)), count(*) FROM legs GROUP BY ROLLUP (lane)
CREATE VIEW days AS SELECT date '2026-01-01' + n AS d FROM unnest(ARRAY[0, 1, 2, NULL]) n
SELECT a.d, b.d, c.d, e.d, (a.d, b.d) OVERLAPS (c.d, e.d), (a.d, interval '1 day') OVERLAPS (c.d, e.d) FROM days a, days b, days c, days e
SELECT (time '08:00', interval '2 hours') OVERLAPS (time '09:00', time '11:00')
SELECT (date '2026-01-01', date '2026-01-02') OVERLAPS ('2025-12-31 22:00', '2026-01-01 10:00'), (time '08:00', time '10:00') OVERLAPS ('09:00', time '11:00')
SELECT (1, 2) OVERLAPS (2, 3)
SELECT count(*) FROM legs TABLESAMPLE BERNOULLI (100) UNION ALL SELECT count(*) FROM legs l TABLESAMPLE SYSTEM (0) REPEATABLE (1)
SELECT count(*) BETWEEN 50 AND 150 FROM legs TABLESAMPLE BERNOULLI (50)
SELECT n FROM legs TABLESAMPLE BERNOULLI (50) REPEATABLE (7) EXCEPT SELECT n FROM legs TABLESAMPLE BERNOULLI (50) REPEATABLE (7)
SELECT n FROM legs TABLESAMPLE BERNOULLI (101)
SELECT n FROM legs TABLESAMPLE BERNOULLI (1) REPEATABLE (NULL)
SELECT n FROM legs TABLESAMPLE nothing (1)
SELECT qualify.n, asof.d FROM legs qualify, days asof WHERE n = 1
SELECT n, generate_series(1, n), unnest(ARRAY['a', 'b']) FROM legs WHERE n < 4
DROP VIEW days
DROP TABLE legs
CREATE TABLE tariffs (n int, d date, t timestamp, z timestamptz)
INSERT INTO tariffs VALUES (1, 'infinity', 'Infinity', 'infinity'), (2, '-infinity', '-infinity', '-INFINITY'), (3, '2026-01-05', '2026-01-05 10:00', '2026-01-05 10:00Z'), (4, NULL, NULL, NULL)
SET TIME ZONE 'Europe/Berlin'
SELECT *, isfinite(d), isfinite(z), d::timestamp, t::date, z::date, d::timestamptz, z::text, z AT TIME ZONE 'Asia/Tokyo', ARRAY[t]::date[], to_json(z), d = t, t <= z FROM tariffs
SELECT n, date_trunc('month', t), date_trunc('hour', t), date_trunc('day', z), date_trunc('minute', z), rank() OVER (ORDER BY t), rank() OVER (ORDER BY d DESC) FROM tariffs
SET TIME ZONE 'UTC'
SELECT min(d), max(d), min(t), max(z), count(DISTINCT t), count(DISTINCT (d, z)) FROM tariffs
SELECT n, (d + 1)::text, (d - n)::text, (d + nullif(n, 1))::text, (d + time '10:00')::text, (d - interval '1 month')::text, (t + interval '1 day')::text, (t - n * interval '1 year')::text, (z + interval '1 month 1 day 1 hour')::text FROM tariffs
SELECT n, extract(month FROM d), extract(hour FROM t), date_part('dow', z), to_char(d, 'YYYY-MM'), to_char(z, 'HH24 TZ'), t::time FROM tariffs
SELECT n FROM tariffs WHERE to_char(t, 'YYYY') IS NULL AND extract(day FROM t) IS NULL
SELECT n FROM tariffs WHERE d - 1 = d AND t + interval '1 hour' = t
SELECT count(to_char(t, 'YYYY')), count(extract(month FROM t)), count(t::time) FROM tariffs WHERE t IS NOT NULL
SELECT n, count(*) OVER (ORDER BY t RANGE BETWEEN interval '1 day' PRECEDING AND interval '1 month' FOLLOWING) FROM tariffs
SELECT d - date '2026-01-01' FROM tariffs
SELECT n FROM tariffs WHERE t::date = 'infinity'
SELECT n FROM tariffs WHERE d = timestamp '-infinity'
SELECT n FROM tariffs WHERE d < timestamp 'infinity' AND date_trunc('day', t) < '2000-01-01'
SELECT n FROM tariffs WHERE z > '2030-01-01' AND (d, d) OVERLAPS ('infinity', 'infinity')
SELECT a.n, b.n FROM tariffs a JOIN tariffs b ON a.d = b.t
SELECT n, CASE WHEN isfinite(d) THEN d + 1 ELSE d END FROM tariffs
SELECT n, (SELECT max(extract(year FROM b.t)) FROM tariffs b WHERE b.n = a.n) FROM tariffs a WHERE d = '2026-01-05'
SELECT n, (SELECT max(extract(decade FROM b.t)) FROM tariffs b WHERE b.n = a.n) FROM tariffs a WHERE d = '2026-01-05'
SELECT d - d FROM tariffs
DROP TABLE tariffs
