-- One query to a line. Tideline must give PostgreSQL's column names and rows, or its SQLSTATE.

-- Where other SQL engines silently give another answer.
SELECT 1 / 2::float8, 7 / 2::numeric, -2::int * 3, 1 + 2::text::int
SELECT id FROM a WHERE ts > '2026-01-01'::timestamp
SELECT 2147483647 + 1
SELECT -9223372036854775808 - 1
SELECT 32767::smallint + 1::smallint
SELECT 2.7::int, CAST(2.5 AS INTEGER), (-2.5)::int, 2.5::float8::int, 3.5::float8::int
SELECT 2.75::numeric, d::numeric, f::numeric, '1.005'::numeric FROM a
SELECT k, i FROM a GROUP BY k
SELECT var_samp(1000000000 + id), stddev_pop(1e9::float8 + id) > 11.5 FROM a
SELECT id FROM (SELECT * FROM a WHERE i <> 0) q WHERE 7 / i > 1
SELECT id FROM a WHERE i <> 0 AND 7 / i > 1
SELECT sum(a.i), sum(b.d) FROM a JOIN b ON a.k = b.k
SELECT sum(i), avg(i), sum(2147483647), avg(s) FROM a
SELECT CASE WHEN p THEN 'a' ELSE 'long' END || '.' FROM a
SELECT 12345678901234567890123456789012345678, TIMESTAMP '2026-01-01 00:00:00.123456', 'Zoë 𝄞'

-- Syntax
SELECT id AS value, k AS year, i AS select, s result, l position, d AS "Mixed ""Case""" FROM c
SELECT C.ID, c.* FROM C /* a /* nested */ comment */ -- and another
SELECT public.c.id, pg_catalog.length('abc') FROM public.c
SELECT 'it''s', E'tab\there\\', $$dollar's$$, $tag$ $$ $tag$, .5, 1., 1e3, 1.5e-2, - - 1, +2, -2147483648
SELECT 'n' || id + 1, id * 2 || 'x', 'a' || 'b' = 'ab', t LIKE 'a' || '%', t || 'b' LIKE 'a%', t BETWEEN 'a' AND 'a' || 'z' FROM c
SELECT (id & 1) + 2, id & 1 + 2, id | 8, id # 3, 'a' || id IN ('a1', 'a2'), t || 'x' IS NULL FROM c
SELECT t || 'b' LIKE 'a%', t || 'b' NOT LIKE 'a' || '%' || 'b' ESCAPE '!', t || 'x' BETWEEN '' || 'a' AND 'b' || 'c' FROM c
SELECT 'a' || t = ANY (SELECT t FROM a), 1 - 2 || '' || 3 - 4 * 5 + - 6, CASE WHEN p THEN 1 END - 1, NULL - id, 1. + 1 FROM c
SELECT id + 1 IN (2, 3), id * 2 BETWEEN 1 + 1 AND 2 * 3 - 1, id BETWEEN 1 AND 2::int, t::text LIKE 'a'::text, t LIKE 'a' = p, NOT t LIKE 'a' IS NULL FROM c
SELECT id = 1 IS NULL, NOT i IS NULL, i ISNULL, i NOTNULL, p IS UNKNOWN, p IS NOT UNKNOWN, id != 2, NOT id = 2 AND p FROM c
SELECT i + 1 IS DISTINCT FROM k, NOT i IS NOT DISTINCT FROM k, i BETWEEN 0 AND 1 = p, - id % 3, 2 - - id, 10 - 2 - 3, 8 / 2 * 2 FROM c
SELECT CASE i WHEN 0 THEN 'zero' WHEN 1 THEN 'one' END, CASE WHEN p THEN 1 ELSE id END, CASE WHEN p THEN 1 END::text FROM c
SELECT 1::int, 1::bigint, 1::double precision, 1::numeric(5,2), 'a'::character varying(3), 'abcd'::varchar(2), true, NULL
SELECT id::text, CAST(id AS text), (id + 1)::text, (SELECT max(id) FROM c), (SELECT 1 AS one)::text, EXISTS (SELECT 1), count(*) FROM c GROUP BY id
SELECT DATE '2026-01-01', TIMESTAMP WITHOUT TIME ZONE '2026-01-01 10:00', int '3', '2026-01-01'::timestamp without time zone::date
SELECT 1 +
SELECT (1
SELECT 1)
SELECT FROM FROM
SELEKT 1
SELECT 'open
SELECT nowhere FROM a
SELECT z.id FROM a
SELECT a.nowhere FROM a
SELECT id FROM a, b
SELECT 1 FROM a, a
SELECT 1 FROM missing
SELECT *

-- Types
SELECT 1 + '2', '1.005' > d, d + '0.001', p = 't', dt = '2026-01-01', ts < '2026-01-01 09:00', f = '0.25' FROM c
SELECT 1 + 'x'
SELECT 1 + true
SELECT t + 1 FROM a
SELECT t = 1 FROM a
SELECT 1 FROM a WHERE id
SELECT CASE WHEN p THEN 1 ELSE t END FROM a
SELECT dt::int FROM a
SELECT '2026-02-30'::date
SELECT 1000::numeric(4,2)
SELECT 99.995::numeric(4,2)
SELECT length(1)
SELECT 7 / 2, -7 / 2, -7 % 2, 7.5 % -2, 1 / 3.0, 10 / 4.0, 1e-3 * 1e-3, mod(7, 3), 1e300::float8
SELECT 1 / 0
SELECT 1.0 % 0
SELECT 1::float8 / 0
SELECT 1e308::float8 * 10
SELECT i / 0 FROM a WHERE i IS NULL
SELECT CASE WHEN i = 0 THEN 0 ELSE 7 / i END, coalesce(id, 7 / i), i = 0 OR 7 / i > 1 FROM a
SELECT t::int FROM x WHERE t = '12'
SELECT CASE WHEN t ~ '^\d+$' THEN t::int END FROM x
SELECT w * 2, w + d, w - l, d * d * d, w / 3, -w, abs(w), w > d, d / 7 * 7 FROM a
SELECT f::numeric(12,3), f::text FROM a
SELECT 0.1::float8::numeric(20,18), 2.675::float8::numeric(4,2), 9007199254740993::float8, 0.1::float8 + 0.2

-- Comparing a column with a constant of another type
SELECT id, i > 1.5, i >= 1.5, i < 1.5, i <= -0.5, i = 1.0, i = 1.5, i <> 1.5, 1.5 < i, i > -2.5::float8 FROM x
SELECT id, s < 100000, s > -100000, s = 32768, i < 3000000000, l > 1e30, l <= 9223372036854775807.5, s IN (2, 70000), s IN (0, 2) FROM x
SELECT id, d > 0.005, d >= 0.5, d < 1e10, d = 0.500, d <> 0.501, w < 1, w IN (0.5, 0), l = 9007199254740992::float8 FROM x
SELECT id, dt < TIMESTAMP '1970-01-01 00:00:01', dt >= TIMESTAMP '1969-12-31 12:00', dt = TIMESTAMP '1970-01-01' FROM x
SELECT id, ts::date = '1969-12-31', ts::date <> '1970-01-01', ts::date <= '1969-12-31', ts::date > '1969-12-31' FROM x
SELECT id, f > 1, f < 'Infinity', f = 'NaN', f >= 'NaN', f = 0, f <> 0, f IN (0, 'NaN'), i < 'NaN'::float8 FROM x
SELECT id FROM x WHERE f > 1e308
SELECT id FROM x WHERE t > '�'
SELECT id FROM x WHERE d::int = 1

-- Functions
SELECT round(d), round(d, 1), round(d, 3), round(w, -2), trunc(d), floor(d), ceiling(d), sign(d), sign(f), round(id, 1), round(id) FROM a
SELECT round(avg(d), 2), round(avg(f)::numeric, 3), round(sum(d) / count(*), 4), round(100.0 * count(i) / count(*), 1) FROM a
SELECT sqrt(id), cbrt(id), power(id, 2), exp(k), ln(id), log(id), log(2, id), sin(id), atan2(id, k), degrees(pi()), radians(id) FROM c
SELECT sqrt(-1)
SELECT ln(0)
SELECT abs(-2147483648)
SELECT greatest(i, s, NULL), least(d, f), nullif(i, 0), nullif(i, 1.0), coalesce(NULL, t, 'none') FROM a
SELECT length(t), octet_length(t), upper(t), initcap(t), reverse(t), ascii(t), md5(t), repeat(t, s), chr(233) FROM a
SELECT substring(t, s), substring(t, i, 2), substr(t, 2), substring(t FROM 2), substring(t FOR 1), left(t, i), right(t, i) FROM a
SELECT substring('abc', 1, -1)
SELECT trim(t), trim(BOTH 'a' FROM t), trim(LEADING FROM t), trim(TRAILING 'b ' FROM t), trim('a' FROM t), ltrim(t), btrim(t, 'ab') FROM a
SELECT position('b' IN t), strpos(t, ''), starts_with(t, 'a'), split_part(t, '_', -1), lpad(t, i, 'xy'), rpad(t, 3), replace(t, '', 'x') FROM a
SELECT concat(t, NULL, id, p, dt), concat_ws(', ', t, i, ts), concat_ws(NULL, t), t || p, t || dt FROM a
SELECT t LIKE '%', t LIKE '_', t LIKE 'a\_b', t LIKE '%0!%' ESCAPE '!', t LIKE '%ë _', t ILIKE 'É', t LIKE t, t LIKE '%a%b', t LIKE NULL FROM a
SELECT t ~ '^a', t ~* '^A.?$', t !~ '[[:digit:]]', t !~* 'z', regexp_replace(t, '(a|ab)', '<\1>'), regexp_replace(t, '.', '\&\&', 'g') FROM a
SELECT 'a' ~ '('
SELECT ts + INTERVAL '1' MONTH, ts - INTERVAL '1 year 2 mons', dt + INTERVAL '36 hours', dt + 1, 1 + dt, dt - dt, ts + '90 min' FROM a
SELECT ts + i * INTERVAL '1 day', ts + INTERVAL '1 hour' / 2, ts + '-01:30:15.5'::interval, INTERVAL '1.5 weeks' + ts, ts + - INTERVAL '1 mon' * s FROM a
SELECT ts - dt > INTERVAL '8 hours', ts - dt <= '1 day', extract(epoch FROM ts - dt), ts - dt IS NULL, dt + (ts - dt) * 0.5 FROM a
SELECT extract(year FROM ts), extract(quarter FROM dt), extract(week FROM dt), extract(isoyear FROM dt), extract(doy FROM ts), extract(century FROM dt) FROM x
SELECT extract(hour FROM ts), extract(minute FROM ts), extract(second FROM ts), extract(milliseconds FROM ts), extract(epoch FROM ts), date_part('isodow', dt) FROM x
SELECT date_trunc('Year', ts), date_trunc('days', ts), date_trunc('second', ts), date_trunc('week', dt), date(ts), make_date(2026, id % 12 + 1, 28) FROM a
SELECT to_char(ts, 'YYYY-MM-DD"T"HH24:MI:SS.MS'), to_char(dt, 'Mon Month Dy Day DDD IYYY-IW Q'), to_char(ts, 'HH12 AM yy') FROM a
SELECT make_date(2026, 2, 30)
SELECT now() = current_timestamp, current_date = now()::date, now() - INTERVAL '1 day' < now(), current_schema(), current_schema
