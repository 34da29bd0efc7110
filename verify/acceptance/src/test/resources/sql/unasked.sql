-- A subquery does not fail on rows that nobody asks for. k is 0 in many rows, and never over 50.
SELECT CASE WHEN k > 50 THEN (SELECT max(1 / k) FROM a) END FROM c
SELECT coalesce(id, (SELECT max(1 / k) FROM a)) FROM c
SELECT id FROM c WHERE id > 0 OR id IN (SELECT 1 / k FROM a)
SELECT id < 0 AND i NOT IN (SELECT i / k FROM a) FROM c
SELECT id < 0 AND EXISTS (SELECT 1 FROM a WHERE 1 / k > 5) FROM c
SELECT CASE WHEN k > 50 THEN (SELECT count(1 / k) FROM a) ELSE (SELECT count(*) FROM a) END FROM c
SELECT CASE WHEN k > 50 THEN (SELECT 1 / n FROM (SELECT count(*) AS n FROM nothing) q WHERE 1 / n > 0) END FROM c
SELECT CASE WHEN k > 50 THEN (SELECT max(t::int) FROM a) END FROM c
SELECT CASE WHEN k > 50 THEN (SELECT sum(f) FROM x WHERE f = 1e308) END FROM c
SELECT CASE WHEN k > 50 THEN (SELECT max(r) FROM (SELECT 1 / k AS r FROM a UNION SELECT 2 / k FROM b) u) END FROM c
SELECT CASE WHEN k > 50 THEN (WITH RECURSIVE r (n) AS (SELECT 3 UNION ALL SELECT n - 1 FROM r WHERE 6 / n > 0) SELECT min(n) FROM r) END FROM c
SELECT CASE WHEN k = 0 THEN 0 WHEN 10 / k > 50 THEN (SELECT max(1 / k) FROM a) END FROM c
SELECT sum((SELECT max(1 / k) FROM a)) FILTER (WHERE k > 50) FROM c
SELECT k, CASE WHEN count(*) > 50 THEN (SELECT max(1 / k) FROM a) END FROM c GROUP BY k
SELECT k FROM a GROUP BY k HAVING k > 0 AND count(*) > (SELECT min(10 / b.k) FROM b WHERE b.k = a.k)
SELECT id, rank() OVER (ORDER BY CASE WHEN k > 0 THEN (SELECT max(10 / b.k) FROM b WHERE b.k = a.k) END) FROM a
SELECT CASE WHEN k > 50 THEN v END FROM (SELECT k, (SELECT max(1 / k) FROM a) AS v FROM c) q
SELECT (SELECT max(1 / k) FROM a) FROM nothing
SELECT id FROM c WHERE k > 50 AND id > (SELECT max(1 / k) FROM a)
SELECT (SELECT max(10 / b.k) FROM b WHERE b.k = a.k) FROM a WHERE k > 0
SELECT (SELECT max(10 / b.k) FROM b WHERE b.k::text::int = a.k) FROM a WHERE k > 0
SELECT (SELECT max(10 / b.k) FROM b WHERE b.k = a.k::text::int) FROM a WHERE k > 0
SELECT (SELECT max(10 / b.k) FROM b WHERE b.k = a.k) FROM a WHERE k::text::int > 0
SELECT * FROM (SELECT k, (SELECT max(10 / b.k) FROM b WHERE b.k = a.k) FROM a) v WHERE k = 2
SELECT id, (SELECT count(*) FROM a WHERE a.k = o.id AND 10 / a.k > 1) FROM c o
SELECT id, (SELECT count(*) FROM a WHERE a.k > o.k AND 10 / a.k > 1) FROM c o
SELECT id, (SELECT count(*) FROM a WHERE a.id = o.id AND 10 / a.k = o.k) FROM a o WHERE k > 0
SELECT id, (SELECT count(*) FROM a JOIN b ON a.id = b.id WHERE a.k = o.id AND a.id > (SELECT min(id) FROM c) AND 10 / a.k > 1) FROM c o
SELECT id, (SELECT max((SELECT max(10 / z.k) FROM a z WHERE z.id = y.id)) FROM a y WHERE y.k = o.id) FROM c o
SELECT id, (SELECT 10 / b.k FROM b WHERE b.k = o.id ORDER BY 1 LIMIT 1) FROM c o
SELECT id, r FROM c o, LATERAL (SELECT 10 / b.k AS r FROM b WHERE b.k = o.id) l
SELECT id, r FROM c o, LATERAL (SELECT sum(10 / b.k) AS r FROM b WHERE b.k = o.k) l WHERE k > 0
SELECT id, (SELECT max(10 / b.k) FROM b WHERE b.k = o.k) FROM (SELECT * FROM a ORDER BY k DESC, id LIMIT 3) o
SELECT id, (SELECT max(10 / b.k) FROM b WHERE b.k = o.k) FROM a o ORDER BY k DESC, id LIMIT 3
SELECT id FROM c o WHERE EXISTS (SELECT 1 FROM b WHERE b.k = o.id AND 10 / b.k > 2 OFFSET 0)
SELECT id FROM c o WHERE id NOT IN (SELECT 4 / b.k FROM b WHERE b.k = o.id)
SELECT 1 FROM c o WHERE id IN (SELECT b.k FROM b WHERE b.k = o.id AND 10 / b.k > 0) LIMIT 2
SELECT * FROM (SELECT id, k, (SELECT max(10 / b.k) FROM b WHERE b.k = o.k) FROM a o) v JOIN (VALUES (1), (2)) w (x) ON v.k = x
SELECT * FROM (SELECT id, k, (SELECT max(10 / b.k) FROM b WHERE b.k = o.k) FROM a o) v WHERE k IN (SELECT id FROM c)
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < (SELECT max(10 / b.k) FROM b WHERE b.k = n)) SELECT * FROM r
WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT n + 1 FROM r WHERE EXISTS (SELECT 1 FROM a WHERE a.k = n AND 10 / a.k > 2 OFFSET 0)) SELECT * FROM r
WITH RECURSIVE r (n, v) AS (SELECT 1, 0 UNION ALL SELECT n + 1, CASE WHEN n > 9 THEN (SELECT max(1 / k) FROM a) END FROM r WHERE n < 4) SELECT * FROM r
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT n, (SELECT max(10 / b.k) FROM b WHERE b.k = n) FROM r LIMIT 7
WITH RECURSIVE r (n, v) AS (SELECT 1, 0 UNION ALL SELECT n + 1, w FROM r JOIN (SELECT k, 10 / k AS w FROM b) e ON e.k = n WHERE n < 3) SELECT * FROM r
WITH RECURSIVE r (n, v) AS (SELECT 1, 0 UNION SELECT n + 1, w FROM (SELECT k, 10 / k AS w FROM b) e JOIN r ON e.k = n) SELECT * FROM r
WITH RECURSIVE r (n, v) AS (SELECT 1, 0 UNION SELECT n + 1, w FROM r LEFT JOIN (SELECT k, 10 / k AS w FROM b) e ON e.k = n WHERE n < 9) SELECT * FROM r
WITH RECURSIVE r (n, v) AS (SELECT 1, 0 UNION ALL SELECT n + 1, w FROM r, LATERAL (SELECT 10 / k AS w FROM b WHERE k = n ORDER BY id LIMIT 1) e) SELECT * FROM r
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 3) SELECT * FROM r, LATERAL (SELECT 10 / k FROM b WHERE k = n) e
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < (SELECT count(b.id) FROM a LEFT JOIN b ON a.id = b.id AND b.id / a.k > 0 WHERE a.k = n)) SELECT * FROM r
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < (SELECT max(w) FROM (SELECT k, 10 / k AS w FROM a UNION ALL SELECT k, 9 / k FROM b) u WHERE k = n)) SELECT * FROM r
SELECT id FROM c o WHERE 1 < (SELECT max(10 / b.k) FROM b WHERE b.k = o.id::text::int)
WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT n + 1 FROM r WHERE EXISTS (SELECT 1 FROM b WHERE b.k = n + 1 GROUP BY k HAVING max(10 / k) > 1 OFFSET 0)) SELECT * FROM r
WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT n + 1 FROM r WHERE n < (SELECT max(10 / k) FROM b WHERE k::text::int = n)) SELECT * FROM r
-- A full join guards its inputs once the correlation has made a left join of it.
SELECT id, (SELECT max(w) FROM c FULL JOIN (SELECT id, k, 10 / k AS w FROM b) e ON e.k = c.id WHERE c.id = o.id) FROM c o
SELECT id, (SELECT max(w) FROM c FULL JOIN (SELECT id, k, 10 / k AS w FROM b) e ON e.id = c.id WHERE e.k = o.id) FROM c o
SELECT id, (SELECT w FROM (SELECT id, k, 10 / k AS w FROM b) e FULL JOIN c ON e.k = c.id WHERE c.id = o.id ORDER BY 1 LIMIT 1) FROM c o
SELECT id, (SELECT count(*) FROM c FULL JOIN (SELECT k, 10 / id AS w FROM a) e ON e.k = c.id WHERE nullif(c.id, 1) IS NOT DISTINCT FROM nullif(o.id, 1) AND w > 0) FROM c o
-- A correlation that can fail on the subquery's side guards what is worked out before it.
SELECT id, (SELECT 10 / k FROM b WHERE k::text::int = o.id ORDER BY 1 LIMIT 1) FROM c o
SELECT id, (SELECT 10 / k FROM b WHERE nullif(k, 0)::text::int = nullif(o.id, 1) ORDER BY 1 LIMIT 1) FROM c o
SELECT id, (SELECT 10 / k FROM b WHERE nullif(k, 1)::text::int IS NOT DISTINCT FROM nullif(o.id, 1) ORDER BY 1 LIMIT 1) FROM c o
SELECT id, (SELECT max((SELECT max(10 / z.k) FROM a z WHERE z.id = y.id)) FROM a y WHERE y.k::text::int = o.id) FROM c o
WITH RECURSIVE r (n, v) AS (SELECT 1, 0 UNION ALL SELECT n + 1, (SELECT 10 / k FROM b WHERE k::text::int = n ORDER BY 1 LIMIT 1) FROM r WHERE n < 4) SELECT * FROM r
-- In a recursion, a subquery may be compared with a constant.
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE 3 < (SELECT max(10 / k) FROM b WHERE k = n)) SELECT * FROM r
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE 3 < (SELECT 10 / max(k) FROM b WHERE k = n)) SELECT * FROM r
-- A view's outputs are worked out after the joins that drop its rows.
SELECT c.id, w FROM (SELECT k, 10 / k AS w FROM b) e JOIN c ON e.k = c.id ORDER BY 1, 2 LIMIT 5
SELECT e.w, f.w FROM (SELECT k, 10 / k AS w FROM b) e JOIN (SELECT k, 20 / k AS w FROM a) f ON f.k = e.k + 1 JOIN c ON c.id = e.k
SELECT w, a.id FROM (SELECT id, k, 10 / k AS w FROM b) e LEFT JOIN a ON a.id = e.id + 20 JOIN c ON c.id = e.k
SELECT w FROM (SELECT k, 10 / k AS w FROM b) e WHERE k IN (SELECT id FROM c)
SELECT w FROM (SELECT k, 10 / k AS w FROM b) e WHERE k NOT IN (SELECT k FROM a WHERE k < 2)
-- Nor does a subquery have too many rows for outer rows that do not ask.
SELECT (SELECT id FROM c) FROM nothing
SELECT id FROM c WHERE k > 50 AND id = (SELECT id FROM a)
SELECT CASE WHEN k > 50 THEN (SELECT max(id) FROM a WHERE k = (SELECT k FROM b)) END FROM c
SELECT id, (SELECT max((SELECT z.id FROM a z WHERE z.id = y.id OR y.k = 0)) FROM a y WHERE y.k = o.id) FROM c o
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n > 5 AND n < (SELECT id FROM c)) SELECT * FROM r
-- What is asked for still fails.
SELECT CASE WHEN id = 3 THEN (SELECT max(1 / k) FROM a) END FROM c
SELECT (SELECT max(10 / b.k) FROM b WHERE b.k = a.k) FROM a
SELECT id, (SELECT count(*) FROM a WHERE a.k >= o.k AND 10 / a.k > 1) FROM a o
SELECT CASE WHEN 10 / k > 50 THEN (SELECT max(1 / k) FROM a) END FROM a
SELECT (SELECT max(10 / b.id) FROM b WHERE b.t::int = a.k) FROM a
SELECT (SELECT id FROM c) FROM a
WITH RECURSIVE r (n) AS (SELECT 2 UNION ALL SELECT n - 1 FROM r WHERE n > -2 AND (SELECT count(*) FROM a WHERE a.k = n AND 10 / a.k > 0) >= 0) SELECT * FROM r
WITH RECURSIVE r (n, v) AS (SELECT 1, 0 UNION ALL SELECT n + 1, CASE WHEN n > 2 THEN (SELECT max(1 / k) FROM a) END FROM r WHERE n < 4) SELECT * FROM r
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < (SELECT id FROM c)) SELECT * FROM r
WITH RECURSIVE r (n, v) AS (SELECT 2, 0 UNION SELECT n - 1, w FROM r LEFT JOIN (SELECT k, 10 / k AS w FROM a) e ON e.k = n WHERE n > -2) SELECT * FROM r
WITH RECURSIVE r (n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM r WHERE n < 3) SELECT count(*) FROM (SELECT n FROM r ORDER BY n LIMIT 2) q JOIN a ON a.id > n WHERE EXISTS (SELECT 1 FROM b WHERE b.k = n AND 10 / b.k > 1 OFFSET 0)
SELECT id FROM a o WHERE 1 < (SELECT max(10 / (7 - b.id::text::int % 7)) FROM b WHERE b.id = o.t::int)
SELECT id, (SELECT 10 / k FROM b WHERE k::text::int = o.id - 1 ORDER BY 1 LIMIT 1) FROM c o
SELECT id, (SELECT 10 / id FROM b WHERE (k || CASE k WHEN 0 THEN 'x' ELSE '' END)::int = o.id ORDER BY 1 LIMIT 1) FROM c o
SELECT id, (SELECT 10 / k FROM b WHERE (k || CASE k WHEN 0 THEN 'x' ELSE '' END)::int = o.id + 50 ORDER BY id LIMIT 1) FROM c o
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n - 1 FROM r WHERE 3 < (SELECT 10 / max(k) FROM b WHERE k = n)) SELECT * FROM r
SELECT w FROM (SELECT k, 10 / k AS w FROM b) e JOIN c ON e.k = c.id - 1
-- A LIMIT still ends a recursion beside a subquery that could fail.
SELECT id FROM a WHERE id IN (WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT n * 2 FROM r LIMIT 5)
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n > 0) SELECT n FROM r WHERE n > (SELECT max(10 / b.k) FROM b WHERE b.k = n) LIMIT 1
SELECT id, (SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY 10 / a.k) FROM a WHERE a.k = c.k) FROM c WHERE k > 0
SELECT id, (SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY 10 / a.k) FROM a WHERE a.k = c.k - c.k) FROM c
SELECT id, (SELECT sum(v) FROM a, unnest(ARRAY[1, 10 / a.k]) v WHERE a.k = c.k) FROM c WHERE k > 0
SELECT id, (SELECT sum(v) FROM a, unnest(ARRAY[1, 10 / a.k]) v WHERE a.k = c.k - c.k) FROM c
SELECT id, (SELECT max(s) FROM (SELECT sum(10 / a.k) OVER (ORDER BY a.id) AS s FROM a WHERE a.k = c.k) q) FROM c WHERE k > 0
SELECT CASE WHEN k > 50 THEN (SELECT max(s) FROM (SELECT sum(1e308::float8 + k) OVER (ROWS 1 PRECEDING) AS s FROM a) q) END FROM c
SELECT CASE WHEN k > 50 THEN (SELECT 1 / k FROM a ORDER BY 1 LIMIT 1 OFFSET 2) END FROM c
SELECT CASE WHEN k < 50 THEN (SELECT 1 / k FROM a ORDER BY 1 LIMIT 1 OFFSET 2) END FROM c
SELECT o.id FROM c o WHERE NOT (o.k > 0) OR o.id NOT IN (SELECT 10 / s.k FROM b s WHERE s.k::text::int = o.k ORDER BY 1)
SELECT (SELECT max((s.id > 2 AND s.id IN (SELECT 10 / b.k FROM b WHERE b.k >= s.k ORDER BY 1))::int) FROM a s WHERE s.k = o.k) FROM c o WHERE o.k > 0
WITH RECURSIVE r (id, k) AS (SELECT 1, 2 UNION SELECT o.id + 1, o.k FROM r o WHERE o.id < 6 AND o.id > (SELECT max(10 / (k - 1)) FROM a WHERE k = o.k::text::int)) SELECT * FROM r
SELECT o.id FROM a o WHERE o.k > 0 AND o.id = (SELECT max(10 / k) FROM b WHERE k = o.k::text::int)
-- Nor does a column that nothing reads, though the ties of a LIMIT that is read twice are settled.
WITH w AS NOT MATERIALIZED (SELECT c.id, q.r FROM c LEFT JOIN (SELECT id, 10 / k AS r FROM a) q ON q.id % 2 = c.id % 2 ORDER BY 1 LIMIT 2) SELECT l.id FROM w l, w r
WITH w AS NOT MATERIALIZED (SELECT c.id, q.r FROM c FULL JOIN (SELECT id, 10 / k AS r FROM a) q ON q.id = c.id ORDER BY 1 LIMIT 2) SELECT id FROM w UNION ALL SELECT id FROM w
SELECT id, (SELECT count(*) FROM b WHERE b.id < w.id) FROM (SELECT c.id, q.r FROM c LEFT JOIN (SELECT id, coalesce(10 / k, 1) AS r FROM a) q ON q.id % 2 = c.id % 2 ORDER BY 1 LIMIT 2) w
SELECT id, (SELECT count(*) FROM b WHERE b.id < w.id), (SELECT max(k) FROM b WHERE b.id > w.id) FROM (SELECT c.id, q.r FROM c FULL JOIN (SELECT id, 10 / k AS r FROM a) q ON q.id = c.id ORDER BY 1 LIMIT 2) w
SELECT id, (SELECT count(*) FROM b WHERE b.id < w.id) FROM (SELECT id, r, u FROM (SELECT id, 10 / k AS r FROM a) q, unnest(ARRAY[id, 1]) u ORDER BY 1 LIMIT 3) w
SELECT r, (SELECT count(*) FROM b WHERE b.id < w.id) FROM (SELECT c.id, q.r FROM c LEFT JOIN (SELECT id, 10 / (id - id) AS r FROM a) q ON q.id % 2 = c.id % 2 ORDER BY 1 LIMIT 2) w
WITH w AS (SELECT c.id, q.r FROM c LEFT JOIN (SELECT id, 1000 / (id + 1) AS r FROM a) q ON q.id % 2 = c.id % 2 ORDER BY 1 LIMIT 3) SELECT count(*) FROM (TABLE w EXCEPT ALL TABLE w) d
