-- One query to a line. Tideline must give PostgreSQL's column names and rows, or its SQLSTATE.

SELECT id, row_number() OVER (PARTITION BY i ORDER BY t DESC, id), rank() OVER (ORDER BY d), dense_rank() OVER (ORDER BY t NULLS FIRST) FROM a
SELECT id, percent_rank() OVER w, cume_dist() OVER w, ntile(3) OVER (w2 ORDER BY id), ntile(50) OVER (ORDER BY id) FROM a WINDOW w2 AS (PARTITION BY k), w AS (w2 ORDER BY s)
SELECT id, lag(t) OVER w, lead(i, 2) OVER w, lag(i, 1, -1) OVER w, lead(d, -1, id) OVER w, lag(id, 0) OVER w FROM a WINDOW w AS (PARTITION BY p ORDER BY id)
SELECT id, first_value(t) OVER w, last_value(t) OVER w, nth_value(w, 2) OVER w FROM a WINDOW w AS (ORDER BY id ROWS BETWEEN 1 PRECEDING AND 2 FOLLOWING)
SELECT id, sum(d) OVER (), count(*) OVER (PARTITION BY t), avg(i) OVER (ORDER BY s), min(t) OVER (ORDER BY id DESC), stddev(f) OVER (ORDER BY id ROWS 5 PRECEDING) FROM a
SELECT id, sum(f) OVER (ORDER BY id ROWS BETWEEN 3 FOLLOWING AND 1 FOLLOWING), count(i) OVER (ORDER BY id ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING) FROM a
SELECT id, count(*) OVER (ORDER BY i RANGE 1 PRECEDING), sum(id) OVER (ORDER BY d DESC RANGE BETWEEN 0.5 PRECEDING AND 1 FOLLOWING) FROM a
SELECT id, count(*) OVER (ORDER BY ts RANGE BETWEEN INTERVAL '1 day' PRECEDING AND CURRENT ROW), count(*) OVER (ORDER BY dt RANGE BETWEEN '1 day' FOLLOWING AND '1 month' FOLLOWING) FROM a
SELECT id, count(*) OVER (ORDER BY i RANGE BETWEEN 5 PRECEDING AND 5 FOLLOWING), count(*) OVER (ORDER BY f RANGE 1 PRECEDING), rank() OVER (ORDER BY f DESC) FROM x
SELECT id, count(*) OVER (ORDER BY f RANGE BETWEEN 'Infinity'::float8 PRECEDING AND 'Infinity'::float8 FOLLOWING), count(*) OVER (ORDER BY f RANGE BETWEEN 'Infinity'::float8 PRECEDING AND 'Infinity'::float8 PRECEDING), count(*) OVER (ORDER BY f RANGE BETWEEN 'Infinity'::float8 FOLLOWING AND 'Infinity'::float8 FOLLOWING) FROM x
SELECT id, count(*) OVER (ORDER BY f DESC RANGE BETWEEN 'Infinity'::float8 PRECEDING AND 'Infinity'::float8 FOLLOWING), count(*) OVER (ORDER BY f DESC RANGE BETWEEN 'Infinity'::float8 PRECEDING AND 'Infinity'::float8 PRECEDING), count(*) OVER (ORDER BY f DESC RANGE BETWEEN 'Infinity'::float8 FOLLOWING AND 'Infinity'::float8 FOLLOWING) FROM x
SELECT id, count(*) OVER (ORDER BY f::real RANGE 'Infinity'::real PRECEDING) FROM x WHERE f NOT IN (1e308, 5e-324)
SELECT p.id, q.id, sum(p.d) OVER (ORDER BY p.id, q.id), max(q.t) OVER (PARTITION BY p.p ORDER BY p.id, q.id ROWS 70 PRECEDING) FROM x p, x q
SELECT k, sum(sum(d)) OVER (ORDER BY k), 100.0 * count(*) / sum(count(*)) OVER (), rank() OVER (ORDER BY count(*)) FROM a GROUP BY k HAVING count(*) > 1
SELECT id, count(*) FILTER (WHERE p) OVER (ORDER BY id), count(*) OVER (RANGE BETWEEN CURRENT ROW AND CURRENT ROW), count(*) OVER ()::text FROM a
SELECT id FROM a ORDER BY rank() OVER (PARTITION BY k ORDER BY id), id
SELECT DISTINCT k, max(id) OVER (PARTITION BY k) FROM a
SELECT * FROM (SELECT id, k, i, row_number() OVER (PARTITION BY k ORDER BY id) AS n FROM a) q WHERE n <= 2 AND k < 3 AND i = 0
SELECT id FROM (SELECT id, rank() OVER (ORDER BY i) FROM a) q
SELECT row_number() OVER (), count(*) OVER () FROM c
SELECT rank() OVER (ORDER BY id) FROM nothing
SELECT rank() OVER (ORDER BY range), count(*) OVER (PARTITION BY rows ORDER BY range DESC) FROM (SELECT id AS range, k AS rows FROM c) q
WITH n AS (SELECT id, row_number() OVER (ORDER BY k) AS r FROM a) SELECT count(*) FROM n p JOIN n q USING (id, r)
SELECT id, (SELECT max(n) FROM (SELECT row_number() OVER () AS n FROM b WHERE b.i < a.i) q) FROM a
SELECT id FROM a WHERE rank() OVER () = 1
SELECT sum(rank() OVER ()) OVER () FROM a
SELECT rank() OVER missing FROM a
SELECT count(*) OVER (ORDER BY id, k RANGE 1 PRECEDING) FROM a
SELECT count(*) OVER (ORDER BY id ROWS BETWEEN 1 FOLLOWING AND CURRENT ROW) FROM a
SELECT count(*) OVER (ORDER BY id ROWS -1 PRECEDING) FROM a
SELECT k, rank() OVER (ORDER BY i) FROM a GROUP BY k

-- What is built from windows
SELECT DISTINCT ON (k) k, id, t FROM a ORDER BY k, ts DESC, id
SELECT DISTINCT ON (1, p) i + 1, id FROM a ORDER BY 1, p, id DESC LIMIT 5
SELECT id, (SELECT t FROM b WHERE b.k = a.k ORDER BY ts DESC, id LIMIT 1), (SELECT id FROM b WHERE b.i > a.i ORDER BY id LIMIT 1 OFFSET 2) FROM a
SELECT c.id, q.id FROM c LEFT JOIN LATERAL (SELECT id FROM a WHERE a.k = c.k ORDER BY abs(a.id - c.id), id LIMIT 2) q ON true
SELECT c.id, (SELECT id FROM a ORDER BY abs(a.id - c.id * 3), id LIMIT 1) FROM c
SELECT k, percentile_cont(0.5) WITHIN GROUP (ORDER BY d), percentile_cont(0.9) WITHIN GROUP (ORDER BY d), percentile_disc(0.3) WITHIN GROUP (ORDER BY t DESC), count(*) FROM a GROUP BY k
SELECT percentile_cont(0) WITHIN GROUP (ORDER BY id), percentile_disc(0) WITHIN GROUP (ORDER BY i), percentile_disc(1) WITHIN GROUP (ORDER BY ts), percentile_cont(0.37) WITHIN GROUP (ORDER BY id DESC) FILTER (WHERE p) FROM a
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY i), count(*) FROM nothing
SELECT id, (SELECT percentile_cont(0.25) WITHIN GROUP (ORDER BY b.id) FROM b WHERE b.i = a.i) FROM a
SELECT percentile_cont(1.5) WITHIN GROUP (ORDER BY i) FROM a
SELECT id, rank() OVER (PARTITION BY k ORDER BY d), sum(l) OVER (PARTITION BY k ORDER BY id) FROM a WHERE id > 3
SELECT id, lag(t) OVER (PARTITION BY p, i ORDER BY id) FROM b ORDER BY id
SELECT n, count(*) FROM (SELECT row_number() OVER (PARTITION BY k ORDER BY id) AS n FROM a) w JOIN c ON c.id = n GROUP BY n

-- A month before a later time can be earlier. An edge then stays where it was.
SELECT t, count(*) OVER (ORDER BY t RANGE INTERVAL '1 month' PRECEDING) FROM generate_series(TIMESTAMP '2026-01-25', '2026-04-03', '7 hours') t
SELECT t, count(*) OVER w, first_value(t) OVER w, last_value(t) OVER w FROM generate_series(TIMESTAMP '2026-01-25', '2026-06-03', '7 hours') t WINDOW w AS (PARTITION BY extract(hour FROM t) % 2 ORDER BY t DESC RANGE BETWEEN '1 month' PRECEDING AND '1 month 2 hours' FOLLOWING)
SELECT t, count(*) OVER (ORDER BY t NULLS FIRST RANGE BETWEEN '1 month' FOLLOWING AND '3 months' FOLLOWING), count(*) OVER (ORDER BY t RANGE BETWEEN '2 months' PRECEDING AND '1 month' PRECEDING) FROM (SELECT generate_series(TIMESTAMP '2026-01-25', '2026-06-03', '7 hours') UNION ALL SELECT NULL) q (t)
SET TIME ZONE 'Europe/Berlin'
SELECT t::text, count(*) OVER (ORDER BY t RANGE '1 day' PRECEDING), count(*) OVER (ORDER BY t DESC RANGE BETWEEN '1 day' PRECEDING AND '1 day' FOLLOWING) FROM (VALUES (TIMESTAMPTZ '2026-03-27'), ('2026-10-23')) v (start), generate_series(start, start + INTERVAL '5 days', '17 minutes') t
SET TIME ZONE 'UTC'
SELECT id, (SELECT sum(n) FROM (SELECT count(*) OVER (ORDER BY a.ts RANGE '1 month' PRECEDING) AS n FROM a WHERE a.k = c.k) q) FROM c
SELECT ts, sum(count(*)) OVER (ORDER BY ts RANGE '1 month' PRECEDING) FROM a GROUP BY ts
