-- Sums of BIGINTs and averages of exact numbers are decimals, so they divide and round as decimals do.
SELECT n, n / sum(n) OVER () FROM (VALUES (1::bigint), (3)) v (n)
SELECT n, n / sum(n) OVER () FROM (VALUES (1), (3)) v (n)
SELECT n, count(*) / sum(count(*)) OVER () FROM (VALUES (1), (3), (3), (3)) v (n) GROUP BY n
SELECT sum(n) / 2, sum(DISTINCT n) / 2, sum(n) FILTER (WHERE n > 2) / 4, sum(n) / sum(m), sum(n) % 2, sum(n) + 1 FROM (VALUES (2::bigint, 2::bigint), (3, 5), (3, 5), (1, 0)) v (n, m)
SELECT round(avg(x)), round(avg(-x)), round(avg(DISTINCT x)), avg(x)::int, avg(x) * 100, avg(x) + 1 = 3.5, round(avg(x / 3.0), 2) FROM (VALUES (2), (3)) v (x)
SELECT x, round(avg(x) OVER (ORDER BY x)), x - avg(x) OVER (), x + avg(x) OVER (), x > avg(x) OVER () FROM (VALUES (20), (-3), (NULL), (4000000)) v (x)
SELECT round(variance(x)), round(var_pop(x), 1), round(stddev(x), 12), variance(x) / 2 FROM generate_series(1, 5) v (x)
SELECT round(stddev_pop(x)), stddev_pop(x)::int FROM (VALUES (0), (5)) v (x)
SELECT sum(c) / 4 FROM (SELECT count(*) AS c FROM a GROUP BY id % 2, id % 3) g
SELECT k, sum(c) / 4 FROM (SELECT id % 2 AS k, count(*) AS c FROM a GROUP BY id % 2, id % 3) g GROUP BY k HAVING sum(c) > 0.5
SELECT sum(s) / 4 FROM (SELECT sum(id::int) AS s FROM a GROUP BY id % 3) g

-- Past a BIGINT, only a cast fails.
SELECT sum(x), sum(x) + 1, sum(x) - 0.5, sum(x) * 100, sum(x) / 2, -sum(x) FROM (VALUES (9223372036854775807), (9223372036854775807)) v (x)
SELECT sum(x)::bigint FROM (VALUES (9223372036854775807), (1)) v (x)
SELECT sum(x)::bigint FROM (VALUES (9223372036854775807), (1), (-1)) v (x)
SELECT round(avg(x)), round(avg(x) * 100), round(avg(x) + avg(x)), round(avg(x) * count(*)) FROM (VALUES (9223372036854775807), (9223372036854775805)) v (x)

-- A comparison never overflows, though no decimal of 38 digits holds both its sides.
SELECT x > avg(y), -x < avg(y), x = avg(y), x IS DISTINCT FROM avg(y), avg(y) < 1e30, avg(y) BETWEEN -x AND x, avg(y) IN (1e30, 2.5) FROM (VALUES (1e37, 2), (1e37, 3), (2, 2), (NULL, 1)) v (x, y) GROUP BY x
SELECT x IN (0.25, 1e37), x IN (0.25, 2e37), x > 0.25, x = 0.25 FROM (VALUES (1e37), (-1e37), (0)) v (x)
SELECT x FROM (VALUES (1e37), (2), (3)) v (x) WHERE x IN (SELECT avg(y) FROM (VALUES (1), (3)) w (y))
SELECT x FROM (VALUES (1e37), (2), (-1e37)) v (x) WHERE x >= ALL (SELECT avg(y) FROM (VALUES (1), (3)) w (y) GROUP BY y)
SELECT k, sum(x)::text, sum(x::real)::text, avg(x)::text FROM (VALUES (1, '-0'::float8), (1, NULL), (1, '-0'), (2, '-0'), (2, 0), (3, NULL), (4, '-0'), (4, 1e300 / 1e280), (4, -1e20), (5, '-0'), (5, 2)) v (k, x) GROUP BY k
SELECT id, (sum(x) OVER (ORDER BY id ROWS 1 PRECEDING))::text FROM (VALUES (1, '-0'::float8), (2, '-0'), (3, 0), (4, '-0'), (5, NULL)) v (id, x)
SELECT sum(-(0 * abs(id)::float8))::text FROM a
SELECT k, sum(d / 2), sum(id / 1000.0), sum(d / 0.5), sum(id / 0.001), sum(d / 8) FILTER (WHERE p) FROM a GROUP BY k
SELECT sum(d / 2), count(*) FROM a WHERE id < 0
SELECT k FROM a GROUP BY k HAVING sum(id / 4.0) > 10
SELECT count(*) FROM (SELECT DISTINCT f FROM x) d
SELECT f, sum(1 / f) FROM a GROUP BY f HAVING f > 0 AND f <= 2

-- Sums of one column, shifted by constants, share its sum and count.
SELECT sum(x + 1), sum(x - 20), sum(x + 5000000000), sum(x), count(*), count(x), max(x + 1), sum(x + 1) / 2 FROM (VALUES (3), (NULL), (-8), (40)) v (x)
SELECT sum(x + 1), sum(x - 2), sum(x + NULL), avg(x + 1) > 0 FROM generate_series(1, 1000) v (x) WHERE x % 7 = 0
SELECT sum(x + 1), sum(x + 2), count(*) FROM generate_series(1, 1000) v (x) WHERE x % 7 = 9
SELECT sum(id + 1), sum(id - 2), sum(id % 3 + 4) FROM a
SELECT sum(x + 1), sum(x + 2) FROM (VALUES (2147483646), (-5)) v (x)
SELECT sum(x + 9223372036854775000), sum(x - 9223372036854775000) FROM generate_series(1::bigint, 100) v (x)
