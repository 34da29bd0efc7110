-- Tiny quotients, powers and casts keep their digits. A cast to a double shows the first of them, whatever the size.
SELECT round(sum(n) / sum(n * 3000000000000000) * 1e20), (sum(n) * 1e-20::float8)::numeric > 0 FROM amounts
SELECT (n / (n * 7e30))::float8, (rate / 3 / 3)::float8, (rate * rate * rate)::float8, power(0.5, n * 100.5)::float8 FROM amounts
SELECT (n || 'e-40')::numeric::float8, (n * 1e-200::float8)::numeric::text, (n || '.000000000000000000000000000007')::numeric / 1 - 1 > 0 FROM amounts
SELECT avg(x)::float8, variance(x)::float8, stddev_pop(x)::float8, sum(x / 7)::float8 FROM (VALUES (1e-30), (0), (0)) v (x)
SELECT (1 / 3.0)::text, (n / 30000.0)::text, (2 * n / 3e17)::text, (SELECT avg(late)::text FROM parcels) FROM amounts
-- Huge ones have an answer.
SELECT variance(x) > 0, avg(x) * avg(x) > 0 FROM (VALUES (0), (400000000000)) v (x)
SELECT variance(x), stddev(x), avg(x), avg(x) * avg(x) * avg(x) FROM (VALUES (1e37), (9e37), (0)) v (x)
SELECT n * 1e25 / 0.001, n / rate / rate, round(power(2.0, n * 200))::text, power(charge * 1000, 8), (n * 1e100::float8)::numeric::text FROM amounts, loans
SELECT (rate + n * 1000000000000000)::text, (billed * 1e19 + paid * 1e20) > 1e20, coalesce(n * 1e30, rate) FROM amounts
-- So do long literals.
SELECT sum(1e40) + 1 > sum(1e40), mod(1e40, 7), div(1e40, 7)::text, (1e40 + 0.5)::text, round(2.5 + 1e-50), coalesce(NULL::float8, 1e300), 1e-320::float8 > 0
SELECT 0.1234567890123456789012345678901234567890123::text, '1e50'::numeric - 1 < 1e50, 1e40 IN (1e40 + 1, 2), 1e39::real
SELECT 100000000000000000000000000000000000000001 - 100000000000000000000000000000000000000000
SELECT 1e50 + 1 > 1e50
SELECT (n || 'e-20000')::numeric FROM amounts
SELECT 0.1234567890123456789012345678901234567890123 = 0.1234567890123456789012345678901234567890124
SELECT 1e400::float8
SELECT (1e-400 * n)::float8 FROM amounts
-- The exponential of a decimal is one.
SELECT round(2.5 * exp(0.0))::int, exp(1.0) = 2.7182818284590452, exp(-50.0)::text, exp(50.0 * n)::text, round(1 / (1 + exp(100.0 * n)), 3), exp(n) FROM amounts
SELECT round(e)::text, round(p, 2)::text FROM (SELECT exp(100.0 * n) AS e, power(3.0, 99 * n) AS p FROM amounts) v
-- They are values like any other.
SELECT x / 3.0 AS third, count(*), min(x / 7.0), max(-x / 7.0), sum(x / 7.0) FROM (SELECT n % 9 - 4 AS x FROM generate_series(1, 50) n) v GROUP BY 1 ORDER BY 1
SELECT n FROM generate_series(-30, 30) n WHERE n <> 0 ORDER BY power(-10.0, n % 7) / n, n
SELECT count(DISTINCT n / 4.0), count(*) FILTER (WHERE n / 4.0 IN (1, 0.25, -2.50)), count(*) FILTER (WHERE n / 4.0 BETWEEN -1 / 3.0 AND 2) FROM generate_series(-20, 20) n
SELECT a, b FROM generate_series(-9, 9) a JOIN generate_series(-9, 9) b ON a / 2.0 = b
SELECT n, sum(n / 8.0) OVER w, avg(n / 8.0) OVER w, max(n / 8.0) OVER w, lag(n / 8.0, 1, 0) OVER w FROM generate_series(-9, 9) n WINDOW w AS (ORDER BY n / 4.0 RANGE BETWEEN 0.5 PRECEDING AND 1 / 4.0 FOLLOWING)
SELECT percentile_disc(0.3) WITHIN GROUP (ORDER BY n / 3.0), percentile_cont(1 / 4.0) WITHIN GROUP (ORDER BY n / 3.0), string_agg(n::text, ',' ORDER BY n / -3.0) FROM generate_series(-9, 9) n
SELECT * FROM generate_series(0, 5 / 4.0, 1 / 4.0) a, generate_series(1, ceil(7 / 4.0)) b
SELECT div(n / 2.0, 1 / 4.0), n / 3.0 % 0.5 > 0.2, width_bucket(n / 3.0, -1, 7 / 2.0, 9), sign(n / 3.0), abs(n / 4.0), trunc(n / 3.0, 25) = n / 3.0, interval '1 day' * (n / 4.0), (n / 2.0)::int FROM generate_series(-5, 5) n
SELECT count(*) FROM (SELECT x, avg(x) OVER () AS mean FROM (SELECT 1 + 2 / 3.0 * (n / n) AS x FROM generate_series(1, 1000) n) v) w WHERE x = mean
SELECT count(*) FROM (SELECT (n / 30000)::int AS late FROM generate_series(1, 30000) n) v HAVING avg(late) = 1 / 30000.0 AND avg(late) = sum(late)::numeric / count(*)
WITH RECURSIVE r (n, x) AS (SELECT 1, 1000::numeric UNION ALL SELECT n + 1, x * 1.05 FROM r WHERE n < 40) SELECT n, round(x, 2) FROM r
WITH RECURSIVE r (n, x) AS (SELECT 1, 1::numeric UNION ALL SELECT n + 1, x / 7 FROM r WHERE n < 60) SELECT n, x::float8 FROM r
-- A table keeps them.
CREATE TABLE shares AS SELECT n, (n - 3) / 3e20 AS tiny, power(10.0, n * 20) / 4 AS huge FROM generate_series(1, 5) n
INSERT INTO shares VALUES (6, '1e-60', 1e60), (7, NULL, 0.125)
INSERT INTO shares SELECT n + 10, tiny / 3, n::float8 / 8 FROM shares
SELECT n, tiny::float8, huge FROM shares ORDER BY tiny, n
SELECT n FROM shares WHERE tiny = 1 / 3e20 OR tiny < 0 AND huge > 1
SELECT n % 2, sum(tiny)::float8, min(huge), max(huge) FROM shares WHERE tiny > -1 GROUP BY 1 HAVING sum(tiny) < 1
SELECT data_type, numeric_precision, numeric_scale FROM information_schema.columns WHERE table_name = 'shares' AND column_name = 'tiny'
CREATE VIEW rates AS SELECT charge / 3 AS rate FROM loans
CREATE OR REPLACE VIEW rates AS SELECT power(charge, years) AS rate FROM loans
SELECT * FROM rates
-- An offset without a type takes that of its key.
SELECT n, count(*) OVER (ORDER BY n::float8 RANGE 'Infinity' PRECEDING), count(*) OVER (ORDER BY n::real RANGE '1.5' PRECEDING), count(*) OVER (ORDER BY n * 0.5 RANGE '0.5' PRECEDING) FROM generate_series(1, 5) n
