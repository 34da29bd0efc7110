-- Each line runs in every zone of TimeZonesTest. A tick has a moment (at), a local time (t) and a date (d).

-- Conversions
SELECT at, at::timestamp, at::date, at::text, t::timestamptz, d::timestamptz, t::text::timestamptz FROM ticks
SELECT at || '', concat(at, '!'), date(at), at::varchar(13), at::text::timestamptz = at FROM ticks
SELECT at AT TIME ZONE 'America/New_York', t AT TIME ZONE 'Europe/London', d AT TIME ZONE 'Asia/Tokyo' FROM ticks
SELECT t AT TIME ZONE 'UTC' AT TIME ZONE 'america/santiago', timezone('Africa/Cairo', at), at AT TIME ZONE NULL FROM ticks
SELECT zone, at AT TIME ZONE zone, t AT TIME ZONE z.zone FROM ticks, zones z WHERE n % 7 = 0
SELECT at AT TIME ZONE INTERVAL '-03:30', t AT TIME ZONE INTERVAL '2 hours', at AT TIME ZONE ('UT' || 'C') FROM ticks
SELECT t AT TIME ZONE 'UTC' + INTERVAL '1 day', INTERVAL '1 hour' + at AT TIME ZONE 'UTC' FROM ticks
SELECT CASE WHEN n % 2 = 0 THEN at END AT TIME ZONE 'CET', (at AT TIME ZONE 'Asia/Tokyo')::date FROM ticks
SELECT max(at) AT TIME ZONE 'UTC', min(at), count(DISTINCT at::date) FROM ticks
SELECT at AT TIME ZONE 'Mars/Olympus' FROM ticks
SELECT n AT TIME ZONE 'UTC' FROM ticks
SELECT at::int FROM ticks
SELECT at + 1 FROM ticks
SELECT sum(at) FROM ticks

-- Texts
SELECT TIMESTAMPTZ '2026-06-01 12:00+02', TIMESTAMP WITH TIME ZONE '2026-06-01T12:00:00.25Z', CAST('2026-06-01' AS TIMESTAMP(6) WITH TIME ZONE)
SELECT v::timestamptz, v::timestamp FROM (VALUES ('2026-06-01 12:00 +0530'), ('2026-06-01 12:00-3'), ('2026-06-01 12:00-330'), ('2026-06-01 12:00+5:45'), ('2026-06-01 12:00:01+01:02:03'), ('2026-06-01 +02'), ('2026-06-01 24:00-15:59'), ('2026-06-01 12:00z'), ('2026-06-01 12:00 -00:00')) s (v)
SELECT v::timestamptz, v::timestamp FROM (VALUES ('2020-03-29 01:30 Europe/London'), ('2020-10-25 01:30 europe/london'), ('2026-06-01 12:00 CET'), ('2026-06-01 12:00 PDT'), ('2026-06-01 12:00 UTC'), ('2026-06-01 12:00 UTC+3'), ('2026-06-01 Asia/Tokyo')) s (v)
SELECT '0044-03-15 12:00+00 BC'::timestamptz, '0044-03-15 12:00 BC'::timestamptz, '1800-01-01'::timestamptz, '2499-12-31'::timestamptz, '2500-07-01'::timestamptz, '99999-07-01'::timestamptz
SELECT '2026-06-01 12:00+16'::timestamptz IS NULL
SELECT '2026-06-01 12:00 Mars/Olympus'::timestamptz
SELECT '2026-06-01 12:00 noon'::timestamptz
SELECT '2026-02-30'::timestamptz
SELECT '2026-06-01 12:00' AT TIME ZONE 'Asia/Tokyo'

-- Fields
SELECT date_trunc('second', at), date_trunc('minute', at), date_trunc('hour', at), date_trunc('day', at), date_trunc('week', at), date_trunc('month', at), date_trunc('year', at) FROM ticks
SELECT date_trunc('day', d), date_trunc('hour', d), date_trunc('month', d), date_trunc('day', t), date_trunc(NULL, at) FROM ticks
SELECT date_trunc('day', at, 'America/Santiago'), date_trunc('hour', t, 'Asia/Kathmandu'), date_trunc('month', d, 'UTC') FROM ticks
SELECT extract(epoch FROM at), extract(hour FROM at), extract(minute FROM at), extract(dow FROM at), extract(year FROM at), extract(epoch FROM d), date_part('day', at) FROM ticks
SELECT extract(timezone FROM at), extract(timezone_hour FROM at), extract(timezone_minute FROM at) FROM ticks
SELECT extract(timezone FROM t) FROM ticks
SELECT to_char(at, 'YYYY-MM-DD HH24:MI'), to_char(d, 'YYYY-MM-DD HH24:MI'), to_char(d, 'YYYY-MM') FROM ticks
SELECT to_timestamp(extract(epoch FROM at)), to_timestamp(to_char(t, 'YYYY-MM-DD HH24:MI'), 'YYYY-MM-DD HH24:MI') FROM ticks
SELECT make_timestamptz(2020, 3, 29, 1, 30, 0), make_timestamptz(2020, 10, 25, 1, 30, 0.5, 'Europe/London'), make_timestamptz(2020, 1, 1, 0, 0, 0, '+02'), make_timestamptz(2020, 1, 1, 0, 0, 0, '-03:30')
SELECT now()::date = current_date, now()::timestamp = localtimestamp, now() = current_timestamp, age(current_date)

-- Arithmetic
SELECT at + INTERVAL '1 day', at + INTERVAL '24 hours', at - INTERVAL '1 day 1 hour', at + INTERVAL '1 month -30 days', at - INTERVAL '7 months', at + '90 minutes', at + INTERVAL '0' FROM ticks
SELECT at + n % 5 * INTERVAL '1 day', at + n % 50 * INTERVAL '1 hour', at + (t - TIMESTAMP '2020-03-28'), at + NULL::interval FROM ticks
SELECT at - t, d - at, at - '2020-03-29 12:00', at - '2020-03-29 12:00+09' FROM ticks
SELECT age(at, t), age(d, at), age(at, at + INTERVAL '20 minutes'), age(at + INTERVAL '50 minutes', at), age(d, DATE '2020-01-31') FROM ticks
SELECT date_bin('45 minutes', at, '2020-01-01'), date_bin('1 day', d, DATE '2020-01-01'), date_bin('1 day', t, DATE '2020-01-01') FROM ticks
SELECT g FROM generate_series(DATE '2023-08-30', DATE '2023-09-06', '1 day') g
SELECT g FROM generate_series(TIMESTAMPTZ '2020-10-26', '2020-10-24 00:00+02', '-90 minutes') g
SELECT n, count(*) OVER (ORDER BY at RANGE '2 hours' PRECEDING), lag(at) OVER (ORDER BY at) FROM ticks

-- Comparisons, which are moved to the bare column only where no change of the clocks forbids it
SELECT at = t, at < d, greatest(at, t), coalesce(NULL, d, at), nullif(at, t) FROM ticks
SELECT n FROM ticks WHERE at::timestamp >= '2020-10-25 01:30' AND at::timestamp < '2020-10-25 02:00'
SELECT n FROM ticks WHERE at::timestamp = '2020-10-25 01:00'
SELECT n FROM ticks WHERE at::timestamp < '2020-10-25 01:00'
SELECT n FROM ticks WHERE at::timestamp <= '2020-03-29 01:20'
SELECT n FROM ticks WHERE t >= TIMESTAMPTZ '2020-03-29 02:20'
SELECT n FROM ticks WHERE t = TIMESTAMPTZ '2020-03-29 02:00'
SELECT n FROM ticks WHERE t < TIMESTAMPTZ '2020-10-25 00:40+00'
SELECT n FROM ticks WHERE at::date = '2023-09-03'
SELECT n FROM ticks WHERE at::date = '2023-04-01'
SELECT n FROM ticks WHERE at::date = '2010-11-06'
SELECT n FROM ticks WHERE at::date > '2010-11-06'
SELECT n FROM ticks WHERE at::date <> '2020-10-25' AND at::date IN ('2020-10-24', '2020-10-25', '2023-09-03')
SELECT n FROM ticks WHERE d >= TIMESTAMPTZ '2023-09-03 01:00'
SELECT n FROM ticks WHERE at IN ('2020-10-25 01:00', '2020-10-25 01:00+01', DATE '2023-09-03')
SELECT n FROM ticks WHERE d IN (TIMESTAMPTZ '2020-10-25', TIMESTAMPTZ '2023-09-03')
SELECT n FROM ticks WHERE at BETWEEN DATE '2020-10-25' AND TIMESTAMP '2020-10-25 01:30'
-- Without the cast, PostgreSQL merges the two as if the conversion kept order, and fails or loses rows.
SELECT a.n, b.n FROM ticks a JOIN ticks b ON a.at = b.t::timestamptz
SELECT at FROM ticks UNION SELECT t FROM ticks UNION SELECT d FROM ticks

-- Groups and orders that may leave early
SELECT at::date, count(*), min(at), max(at::timestamp) FROM ticks GROUP BY 1
SELECT date_trunc('day', at), count(*) FROM ticks GROUP BY 1 ORDER BY 1
SELECT date_trunc('month', d)::date, to_char(date_trunc('day', at), 'DD'), date_trunc('day', at) + INTERVAL '1 day' FROM ticks GROUP BY date_trunc('month', d), date_trunc('day', at)
SELECT date_trunc('hour', at), count(*) FROM ticks GROUP BY 1
SELECT date_trunc('hour', at::timestamp), count(*) FROM ticks GROUP BY 1
SELECT at::timestamp, n FROM ticks ORDER BY 1, 2
SELECT t::timestamptz, n FROM ticks ORDER BY 1 DESC, 2

-- Dates that functions turn into moments
SELECT extract(epoch FROM g) FROM generate_series(DATE '2020-06-01', DATE '2020-06-01', '1 day') g
SELECT count(*) FROM generate_series(DATE '2020-03-29', DATE '2020-03-30', INTERVAL '1 hour')
SELECT count(*) FROM generate_series(date_trunc('week', DATE '2020-03-29'), DATE '2020-03-30', '1 hour')
SELECT count(*) FROM (VALUES (DATE '2020-03-29')) v (d), generate_series(d, d + 1, '1 hour')
SELECT count(*) FROM generate_series(DATE '2020-03-29', DATE '2020-03-29', '1 day') d, generate_series(d, d + INTERVAL '1 day', '1 hour') h
SELECT count(*) FROM (SELECT date_trunc('month', min(d)), date_trunc('month', max(d)) FROM (VALUES (DATE '2020-03-09'), (DATE '2020-06-09')) v (d)) m (a, b), generate_series(a, b, '1 hour')
SELECT count(*) FROM generate_series(DATE '2020-10-25', DATE '2020-10-26', '1 hour')
SELECT count(*) FROM generate_series(DATE '2023-09-03', DATE '2023-09-04', '1 hour')
SELECT extract(epoch FROM date_bin('1 day', DATE '2020-06-03', DATE '2020-06-01'))
SELECT date_trunc('day', DATE '2020-10-25') + h * INTERVAL '1 hour' FROM generate_series(0, 23) h
SELECT date_trunc('day', DATE '2020-03-29') + h * INTERVAL '1 hour' FROM generate_series(0, 23) h
SELECT t - TIMESTAMP '2020-10-25' FROM (SELECT date_trunc('day', DATE '2020-10-25') + INTERVAL '1 hour') v (t)
SELECT t - TIMESTAMP '2020-10-25' FROM (SELECT date_trunc('day', DATE '2020-10-24') + INTERVAL '25 hours') v (t)
SELECT t - TIMESTAMP '1975-10-26' FROM (SELECT date_trunc('day', DATE '1975-10-26') + INTERVAL '150 minutes') v (t)
SELECT t - TIMESTAMP '2020-10-25' FROM (SELECT g + INTERVAL '7 hours' FROM generate_series(DATE '2020-10-24', DATE '2020-10-25', '18 hours') g) v (t)
SELECT (WITH RECURSIVE back(t) AS (SELECT date_trunc('day', DATE '2020-10-26') UNION ALL SELECT t - INTERVAL '1 hour' FROM back WHERE t > '2020-10-25') SELECT count(*) FROM back)
SELECT g FROM generate_series('2020-06-01 00:00+02', '2020-06-02', INTERVAL '1 day') g
SELECT g FROM generate_series(DATE '2020-06-01', DATE '2020-06-02', '1 day') g WHERE g > '2020-06-01 01:00+02'
SELECT count(*) FROM generate_series(DATE '2020-01-01', DATE '2020-12-31', '1 day')
SELECT count(*) FROM generate_series(DATE '2020-06-01', DATE '2020-06-02', '1 hour')
SELECT count(*) FROM generate_series(TIMESTAMP '2020-03-29', DATE '2020-03-30', '1 hour')
SELECT count(*) FROM generate_series(DATE '2020-10-24', DATE '2020-10-25', '1 hour')
SELECT count(*) FROM generate_series(DATE '2020-03-30', DATE '2020-03-31', '1 hour')
SELECT count(*) FROM generate_series(DATE '2020-01-31', NULL, INTERVAL '1 hour')
SELECT count(*) FROM generate_series(DATE '2020-10-01', DATE '2020-11-01', '1 hour')
SELECT count(*) FROM (VALUES (TIMESTAMP '2020-03-29')) v (t), generate_series(t, t + INTERVAL '1 day', '1 hour')
SELECT count(*) FROM generate_series(DATE '2020-03-29', DATE '2020-03-29', '1 day') d, generate_series(d::date::timestamp, d::date + 1, '1 hour') h
SELECT count(*) FROM generate_series('2020-03-29 00:00+00', DATE '2020-03-30', INTERVAL '1 hour')
SELECT date_bin('7 days', DATE '2020-06-03', TIMESTAMP '2020-01-01')::text
SELECT count(*) FROM days WHERE date_trunc('month', d) = '2023-10-01'
SELECT count(*) FROM days WHERE d >= date_trunc('month', DATE '2023-10-15')
SELECT count(*) FROM days WHERE date_trunc('day', d) = '2023-04-28'
SELECT count(*) FROM days WHERE date_trunc('day', d) BETWEEN '2023-09-01' AND '2023-09-03'
SELECT count(*) FROM days WHERE d IN (SELECT date_trunc('day', d) FROM days)
SELECT count(*) FROM days WHERE EXISTS (SELECT 1 FROM generate_series(d, d, '1 day') g WHERE g = d)
SELECT count(*) FROM days WHERE t BETWEEN date_trunc('day', d) AND date_trunc('day', d) + INTERVAL '23:59:59'
SELECT count(*) FROM days WHERE d <> '2023-09-03' OR date_trunc('day', d) + INTERVAL '7 days' - date_trunc('day', d) = '7 days'
SELECT count(*) FROM days WHERE t > date_trunc('day', d) + INTERVAL '1 hour'
SELECT count(*) FROM days WHERE d < '2023-07-01' AND date_trunc('day', d) + INTERVAL '1 hour' = d + INTERVAL '1 hour'
SELECT count(*) FROM days WHERE date_trunc('day', d) + (t - date_trunc('day', d)) = t
SELECT count(*) FROM days WHERE date_trunc('day', d) + INTERVAL '1 hour' - date_trunc('day', d) = INTERVAL '1 hour'
SELECT count(*) FROM days WHERE t > date_trunc('day', d) + (t - d::timestamp) / 10
SELECT count(*) FROM days WHERE EXISTS (SELECT 1 FROM generate_series(0, 23) h WHERE h > 8 AND d + h * INTERVAL '1 hour' = date_trunc('day', d) + h * INTERVAL '1 hour')
SELECT count(*) FROM days WHERE d + INTERVAL '1 hour' = date_trunc('day', d) + (t - d::timestamp) / 10
SELECT count(*) FROM days WHERE t > greatest(d + INTERVAL '90 minutes', date_trunc('day', d) + INTERVAL '1 hour') + INTERVAL '4 hours'
SELECT count(*) FROM days WHERE 1 = ALL (SELECT count(*) OVER (ORDER BY date_trunc('day', d) RANGE BETWEEN CURRENT ROW AND '1 hour' FOLLOWING) FROM days)
SELECT (date_trunc('day', DATE '2020-03-29') + INTERVAL '12 hours')::timestamp::text
SELECT (date_trunc('day', DATE '2020-03-29')::timestamp + INTERVAL '12 hours')::text
SELECT (date_trunc('day', DATE '2020-03-29'::timestamp) + INTERVAL '12 hours')::text
SELECT (date_trunc('day', DATE '2020-03-29') + INTERVAL '1 day 12 hours')::timestamp::text
SELECT (date_trunc('day', DATE '2020-10-25') + INTERVAL '2 hours')::timestamp::text
SELECT (date_trunc('day', DATE '2020-10-25') + INTERVAL '1 hour' + INTERVAL '2 hours')::timestamp::text
SELECT max(date_trunc('day', DATE '2020-10-25') + m * INTERVAL '1 minute')::timestamp::text FROM generate_series(1, 70) m
SELECT (date_trunc('day', DATE '2020-10-25') + (h || ' hours')::interval)::timestamp::text FROM (VALUES (12)) v (h)
SELECT (date_trunc('day', DATE '2020-03-30') - date_trunc('day', DATE '2020-03-29'))::text
SELECT (date_trunc('day', DATE '2020-03-29') + (date_trunc('day', DATE '2020-10-25') + INTERVAL '1 hour' - date_trunc('day', DATE '2020-10-25')) - INTERVAL '1 hour')::timestamp::text
SELECT (TIMESTAMP '2020-10-25 10:00' - date_trunc('day', DATE '2020-10-25'))::text
SELECT (least(TIMESTAMP '2020-10-25 01:30', date_trunc('day', DATE '2020-10-25') + INTERVAL '1 hour') - date_trunc('day', DATE '2020-10-25'))::text
SELECT (TIMESTAMP '2020-10-25 09:00' - CASE WHEN late THEN date_trunc('day', DATE '2020-10-25') + INTERVAL '1 hour' ELSE t END)::text FROM (VALUES (false, TIMESTAMP '2020-10-25 01:30')) v (late, t)
SELECT (TIMESTAMP '2020-10-25 09:00' - CASE WHEN late THEN date_trunc('day', DATE '2020-10-25') + INTERVAL '1 hour' ELSE t END)::text FROM (VALUES (true, TIMESTAMP '2020-10-25 01:30')) v (late, t)
SELECT (TIMESTAMP '2020-10-25 09:00' - t)::text FROM (SELECT least(TIMESTAMP '2020-10-25 01:30', date_trunc('day', DATE '2020-10-25') + INTERVAL '1 day' - INTERVAL '1 second')) v (t)
SELECT (TIMESTAMP '2020-10-25 09:00' - t)::text FROM (SELECT greatest(TIMESTAMP '2020-10-25 01:30', g + INTERVAL '6 hours') FROM generate_series(DATE '2020-10-01', DATE '2020-10-02', '1 month') g) v (t)
SELECT min(gap)::text FROM (SELECT g - lag(g) OVER (ORDER BY g) FROM generate_series(DATE '2020-03-01', DATE '2020-04-01', '1 day') g) v (gap)
SELECT (g + INTERVAL '6 hours' - min(g))::text FROM (SELECT date_trunc('day', DATE '2020-03-29')) v (g) GROUP BY g + INTERVAL '6 hours'
SELECT (DATE '2020-03-30' - d)::text FROM (SELECT DATE '2020-03-29') a (d) JOIN (SELECT date_trunc('day', DATE '2020-03-29')) b (d) USING (d)
SELECT (DATE '2020-03-30' - d)::text FROM (SELECT NULL UNION ALL SELECT date_trunc('day', DATE '2020-03-29')) v (d) GROUP BY ROLLUP (d) HAVING d IS NOT NULL
SELECT max(n) FROM (SELECT count(*) OVER (ORDER BY g RANGE '23 hours' PRECEDING) FROM generate_series(DATE '2020-03-01', DATE '2020-04-01', '1 day') g) v (n)
SELECT date_bin('7 days', DATE '2020-06-03', DATE '2020-01-01')::timestamp::text
SELECT date_bin('6 hours', TIMESTAMP '2020-03-29 10:00', g)::timestamp::text FROM (SELECT date_trunc('day', DATE '2020-03-29')) v (g)
SELECT count(*) FROM generate_series('2020-03-30', '2020-03-29', INTERVAL '-24 hours')
SELECT count(*) FROM generate_series(DATE '2020-03-29', DATE '2020-03-30', '2 hours')
SELECT count(*) FROM (VALUES (DATE '2020-06-01')) v (d), generate_series(d, d + 1, '1 hour')
SELECT count(*) FROM (SELECT date_trunc('day', DATE '2020-03-29')::timestamp) v (t), generate_series(t, t + INTERVAL '1 day', '1 hour')
