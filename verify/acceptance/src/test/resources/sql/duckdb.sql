-- Forms that PostgreSQL lacks. One statement to a line, in order.
CREATE TABLE sales AS SELECT n, nullif(n % 5, 4) AS currency, nullif(n * 37 % 101, 9) AS day, CASE WHEN n * n % 7 < 3 THEN 'v' || n END AS note FROM generate_series(1, 300) s (n)
CREATE TABLE rates AS SELECT nullif(n % 4, 3) AS currency, nullif(n * 3 + 5, 20) AS day, nullif(n, 7) AS rate FROM generate_series(1, 28) s (n)
SELECT n, r.day, rate FROM sales s ASOF JOIN rates r ON s.currency = r.currency AND s.day >= r.day
SELECT n, r.day, rate FROM sales s ASOF LEFT JOIN rates r ON r.day < s.day AND r.currency = s.currency WHERE s.day IS NOT NULL
SELECT n, r.day, rate FROM sales s ASOF LEFT JOIN rates r ON s.day + 1 <= r.day
SELECT n, r.day, rate FROM sales s ASOF JOIN rates r ON s.day < r.day AND s.currency = r.currency + 1
SELECT * FROM sales ASOF JOIN rates USING (currency, day)
SELECT count(*), sum(a.rate * b.rate) FROM sales s ASOF JOIN rates a ON s.day >= a.day ASOF LEFT JOIN rates b ON s.n >= b.day AND b.currency = a.currency WHERE a.rate > 3
SELECT n FROM sales QUALIFY row_number() OVER (PARTITION BY currency ORDER BY day DESC NULLS LAST, n) <= 2
SELECT currency, sum(n) AS total, rank() OVER (ORDER BY sum(n)) AS place FROM sales GROUP BY currency HAVING count(*) > 1 QUALIFY place > 2 AND total > 0
SELECT n, sum(n) OVER w AS day FROM sales WHERE n < 50 WINDOW w AS (ORDER BY n) QUALIFY (day > 50 OR lag(note) OVER w IS NULL) ORDER BY n LIMIT 9
SELECT n, lag(note IGNORE NULLS) OVER w, lead(note, 2, 'none' IGNORE NULLS) OVER w, lag(day, 3 IGNORE NULLS) OVER w, lag(note RESPECT NULLS) OVER w FROM sales WINDOW w AS (PARTITION BY currency ORDER BY n)
SELECT n, last_value(note IGNORE NULLS) OVER w, first_value(note IGNORE NULLS) OVER w FROM sales WINDOW w AS (PARTITION BY currency ORDER BY n DESC)
SELECT n, last_value(note IGNORE NULLS) OVER w, first_value(note IGNORE NULLS) OVER w, nth_value(note, 2 IGNORE NULLS) OVER w FROM sales WINDOW w AS (ORDER BY n ROWS BETWEEN 1 FOLLOWING AND 2 FOLLOWING)
SELECT n, last_value(note IGNORE NULLS) OVER w, first_value(note IGNORE NULLS) OVER w FROM sales WINDOW w AS (PARTITION BY currency ORDER BY n RANGE BETWEEN 12 PRECEDING AND 6 PRECEDING)
SELECT t, TRY_CAST(t AS smallint), TRY_CAST(t AS decimal(5,1)), TRY_CAST(t || '' AS date) FROM (VALUES ('12'), (' -7 '), ('n/a'), (''), ('99999'), ('2026-02-28'), ('2026-02-30'), (NULL)) v (t)
SELECT TRY_CAST('x' AS int), count(TRY_CAST(n * 200 AS smallint)), sum(TRY_CAST(substring(note, 2) AS int)) FROM sales
DROP TABLE sales
DROP TABLE rates
