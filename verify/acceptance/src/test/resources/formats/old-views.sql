SELECT sum(n) / 4 AS a FROM t
SELECT sum(n) - sum(n) / 4 * 4 AS a FROM t;
SELECT q & 7 AS a FROM (SELECT sum(n) / 4 AS q FROM t) s
SELECT count(*) FROM t HAVING sum(n) / 4 = 2
SELECT sum / 4 AS a FROM (SELECT sum(n) FROM t) s -- named after its function
SELECT DISTINCT sum(DISTINCT n) FILTER (WHERE i > 0) / 4 AS a FROM t ORDER BY sum(DISTINCT n) FILTER (WHERE i > 0) / 4
SELECT sum(sum(n)) OVER w / 4 AS a, sum(count(*)) OVER (ORDER BY sum(n) / 8) / 4 AS b FROM t GROUP BY i WINDOW w AS ()
SELECT sum(q) / 3 AS a FROM (SELECT sum(n) / 2 AS q FROM t GROUP BY i) s
SELECT (SELECT sum(n) / 2 FROM t u WHERE u.i <= t.i) AS a FROM t
SELECT sum(i) / 2 AS a, sum(price) AS b, sum(f) / 4 AS c, sum(ts - d::timestamp) AS e, sum(n::numeric(20,0)) / 4 AS g FROM t
SELECT repeat('x', pg_catalog.sum(n) / 4) AS a, max(d) + sum(n) AS b, gcd(sum(n), 4) AS c, coalesce(sum(n) / 4, 0) & 7 AS e FROM t
SELECT a / 4 AS a FROM v1
SELECT avg(n) / 3 AS a, round(avg(i) + 1) AS b, avg(price)::text AS c, variance(n) AS e, stddev_pop(i) AS g FROM t
SELECT avg(n) / 3 AS a, avg(price) AS b, var_samp(n) AS c, stddev(i) AS e, avg(ts - d::timestamp) AS g FROM t
SELECT price / 3 AS a, sqrt(price) AS b, ln(price) AS c, power(price, 0.5) AS e, power(price, 2) AS g, f::numeric AS h FROM t
SELECT median(n) AS a, percentile_cont(0.25) WITHIN GROUP (ORDER BY price) AS b, round(sum(price) / 7, 2) AS c FROM t
SELECT sum(n) AS a FROM t UNION ALL SELECT count(*) FROM t
SELECT date_trunc('month', d) AS a, date_trunc('month', ts) AS b, count(*) FROM t GROUP BY date_trunc('month', d), 2
SELECT date_trunc('month', d)::text AS a, 'at ' || date_trunc('year', d) AS b, date_trunc('day', ts - d::timestamp) AS c FROM t
SELECT date_trunc FROM (SELECT date_trunc('week', max(d)) FROM t) s
SELECT date_trunc('day', d) + INTERVAL '12 hours' AS a FROM t
SELECT date_trunc('month', d) + INTERVAL '1 month' - INTERVAL '1 day' AS a FROM t
SELECT ts - date_trunc('month', d) AS a FROM t
SELECT g, g::text AS b FROM generate_series(DATE '2020-03-28', '2020-03-30', '1 day') g
SELECT g FROM generate_series(DATE '2020-03-29', DATE '2020-03-30', '6 hours') g
SELECT count(*) FROM t, generate_series(1, i) a, generate_series(d, d + 2, INTERVAL '1 day') b
SELECT to_timestamp(n) AS a, to_timestamp(n)::text AS b, to_timestamp('2020-06-01 10', 'YYYY-MM-DD HH24') AS c FROM t
SELECT extract(epoch FROM date_trunc('month', d)) AS a FROM t
SELECT date_bin('7 days', d, DATE '2020-01-01') AS a, age(d, DATE '2019-01-31') AS b FROM t
SELECT now() = localtimestamp AS a, current_timestamp::date = current_date AS b, now()::text LIKE '%+%' AS c, age(current_date) AS e
SELECT count(*) FROM t WHERE ts BETWEEN '2020-03-29 11:00+02' AND now() AND d < current_date
SELECT years FROM (VALUES (1)) age (years)
WITH sum (n) AS (SELECT sum(n) FROM t) SELECT n / 4 AS a FROM sum
SELECT count(*) >= 0 AS a FROM (SELECT * FROM system.queries) q
SELECT (price / 3)::text AS lost_before_revision_4 FROM t
SELECT (date_trunc('day', d) + INTERVAL '12 hours')::text AS lost_at_revision_4 FROM t
