-- Adding and subtracting decimals is exact. Long numbers are compared as text, so that no digit is excused.
SELECT (billed - paid)::text, (billed + paid)::text, billed - paid <> 0, billed + 0 = billed, (rate + n)::text, (n - rate)::text FROM amounts
SELECT (sum(billed) - sum(paid))::text, (sum(rate) + count(*))::text, (-rate + sum(n))::text FROM amounts GROUP BY rate
SELECT (billed * 1)::text, (billed * n - paid)::text, (2 * rate + n)::text, billed * 100.0 = 100.0000000000000004 FROM amounts
SELECT count(*) OVER (ORDER BY billed RANGE BETWEEN 1 PRECEDING AND 0 FOLLOWING), div(billed, 0.000000000000000001) FROM amounts
SELECT count(*) FROM amounts, generate_series(paid, billed, 0.000000000000000001)
SELECT (x + n)::text FROM (SELECT rate + rate AS x, n FROM amounts) a
-- A product of quotients still makes room for a large number.
SELECT round((1 / 3.0) * (1 / 7.0) + 1000000000 * n, 6), round(n - avg(0.25) * avg(0.5) + 123456789, 6) FROM amounts GROUP BY n
SELECT round(1000000000 - p, 6), round(coalesce(q, 0) + 1e12, 2) FROM (SELECT (1 / 3.0) * (1 / 7.0) AS p, avg(0.25) * avg(0.5) AS q FROM amounts) a
SELECT round(power(0.5, 40) + 1e15), round(sum(n / 1e15) + 1000000000) FROM amounts
SELECT round(200000000000000 * n - coalesce(avg(0.25) * 0.175 * 1.125 * 0.905, 0), 6) FROM amounts GROUP BY n
SELECT round(200000000000000 + CASE WHEN n > 0 THEN 1 / 3.0 * 0.175 * 1.125 * 0.905 WHEN n = 0 THEN 1.5 END, 6) FROM amounts
SELECT (coalesce(rate, 0) + n)::text, (CASE WHEN n > 1 THEN 1 / 3.0 * 0.175 ELSE 0.0000000000000000000012 END + n)::text FROM amounts
-- A recursion's column widens until it has all the digits that its step keeps.
WITH RECURSIVE r (n, b, c, d) AS (SELECT 0, 100.00, 1000000.00, 1.0 UNION ALL SELECT n + 1, b * 1.05, c + c * 0.05, d * 1.1 FROM r WHERE n < 300) SELECT round(max(b), 2), round(max(c), 2), round(max(d)) FROM r
