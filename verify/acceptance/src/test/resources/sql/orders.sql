-- What stands above a sorted subquery follows its order. id * 17 % 41 is different in each row of a.
CREATE VIEW best AS SELECT id, k, i, t, id * 17 % 41 AS score FROM a ORDER BY score DESC
CREATE VIEW unseen AS SELECT id, k FROM a ORDER BY i DESC NULLS LAST, -id
-- LIMIT and OFFSET
SELECT score, (SELECT max(id) FROM b) - score FROM best LIMIT 3
SELECT score, (SELECT count(*) FROM b WHERE b.id < best.score) FROM best LIMIT 3 OFFSET 2
SELECT id FROM unseen WHERE id > (SELECT min(id) FROM b) LIMIT 5
SELECT id FROM unseen WHERE k NOT IN (SELECT i + 5 FROM b WHERE i > 0) OFFSET 30
SELECT id, k IN (SELECT i FROM b) FROM unseen LIMIT 4
WITH w AS (SELECT id FROM a ORDER BY id DESC) SELECT id FROM w WHERE NOT EXISTS (SELECT 1 FROM c WHERE c.id + 33 = w.id AND c.id > 5) LIMIT 3
SELECT * FROM (SELECT * FROM (SELECT id FROM best WHERE id > (SELECT 3)) p WHERE id < (SELECT 39)) q LIMIT 3
SELECT score, c.id FROM best LEFT JOIN c ON c.id = best.k LIMIT 4
SELECT score, m FROM (SELECT max(id) AS m FROM b) q, best LIMIT 4
SELECT score, n FROM best, LATERAL (SELECT count(*) AS n FROM b WHERE b.k = best.k) q LIMIT 4
SELECT id, random() < 2 FROM (SELECT id FROM a UNION ALL SELECT id + 100 FROM c ORDER BY 1 DESC) q LIMIT 3
SELECT score, count(*) OVER () FROM best LIMIT 3
SELECT score, rank() OVER (ORDER BY score DESC) FROM best LIMIT 3
SELECT id FROM (SELECT id, k FROM a ORDER BY k, id DESC) q WHERE id > (SELECT 1) ORDER BY k LIMIT 1
-- Correlated
SELECT id, (SELECT score FROM best WHERE best.k = c.k LIMIT 1) FROM c
SELECT id, (SELECT id FROM unseen WHERE unseen.k > c.k LIMIT 1 OFFSET 1) FROM c
SELECT id, (SELECT id FROM (SELECT id FROM a WHERE a.k = c.k ORDER BY id DESC) q LIMIT 1) FROM c
SELECT id, (SELECT id FROM (SELECT id FROM a ORDER BY abs(a.id - c.id * 3), id) q LIMIT 1) FROM c
SELECT id, (SELECT id FROM (SELECT id FROM a WHERE a.k = c.k ORDER BY id DESC LIMIT 3) q LIMIT 1 OFFSET 1) FROM c
SELECT c.id, q.id FROM c, LATERAL (SELECT id FROM best WHERE best.k = c.k LIMIT 2) q
SELECT id FROM c WHERE id + 20 IN (SELECT score FROM best WHERE best.k <> c.k LIMIT 14)
-- DISTINCT ON
SELECT DISTINCT ON (k) k, id FROM (SELECT * FROM a ORDER BY k, id DESC) q
SELECT DISTINCT ON (k) k, id FROM (SELECT * FROM a ORDER BY k, id DESC) q WHERE id <> (SELECT 40) ORDER BY k
SELECT DISTINCT ON (k) k, id FROM (SELECT * FROM a ORDER BY k, id DESC) q LIMIT 2
-- Windows
SELECT id, row_number() OVER (), rank() OVER (), sum(id) OVER (), lag(id) OVER (), last_value(id) OVER (), ntile(3) OVER () FROM best WHERE id > (SELECT 2)
SELECT id, sum(id) OVER (ROWS 2 PRECEDING), first_value(id) OVER () FROM unseen WHERE id > (SELECT 2) LIMIT 7
SELECT id, row_number() OVER (PARTITION BY k), lead(id) OVER (PARTITION BY k) FROM (SELECT * FROM a ORDER BY k, id DESC) q
SELECT id, row_number() OVER (ORDER BY k), rank() OVER (ORDER BY k) FROM (SELECT * FROM a ORDER BY k, id DESC) q
SELECT id, row_number() OVER (), rank() OVER (ORDER BY id) FROM best
SELECT n FROM (SELECT row_number() OVER () AS n, lag(l) OVER () AS before, t FROM (SELECT * FROM a ORDER BY k) q) p WHERE before IS NULL OR t IS NULL OR n > 0 LIMIT 5
SELECT id, (SELECT sum(id * n) FROM (SELECT id, row_number() OVER () AS n FROM best WHERE best.k = c.k) q) FROM c
-- Read twice
SELECT sum(score), count(DISTINCT id) FROM (SELECT * FROM best WHERE id > 0 LIMIT 3) q
WITH w AS (SELECT * FROM best WHERE id % 2 = 0 LIMIT 3) SELECT score FROM w UNION SELECT -score FROM w
WITH w AS (SELECT * FROM (SELECT * FROM best LIMIT 9) q WHERE id % 2 = 0 LIMIT 3 OFFSET 1) SELECT x.id, y.id FROM w x, w y
WITH w AS (SELECT row_number() OVER () AS n, id FROM unseen) SELECT x.n, x.id, y.id FROM w x JOIN w y ON y.n = x.n + 1
SELECT n, id, (SELECT count(*) FROM b WHERE b.id > q.id) FROM (SELECT row_number() OVER () AS n, id FROM best) q
SELECT k, sum(score) FROM (SELECT * FROM best WHERE id > 1 LIMIT 5) q GROUP BY ROLLUP (k)
-- string_agg
SELECT string_agg(t, ',') FROM (SELECT t FROM a ORDER BY id) q
SELECT string_agg(id::text, ',') FILTER (WHERE k > 0), string_agg(k::text, ',') FROM unseen WHERE id > (SELECT min(id) FROM b)
SELECT k, string_agg(id::text, ',') FROM (SELECT * FROM a ORDER BY k, id DESC) q WHERE EXISTS (SELECT 1 FROM c) GROUP BY k
SELECT id, (SELECT string_agg(id::text, '>') FROM (SELECT id FROM a WHERE a.k = c.k ORDER BY ts DESC, id) q) FROM c
SELECT id, string_agg(id::text, ',') OVER (), string_agg(t, ',') OVER (ROWS 1 PRECEDING) FROM best
SELECT string_agg(DISTINCT t, ',') FROM best
-- Lists side by side line up, whatever order the rows have. 117 goes with 882.
SELECT translate(string_agg((100 + id)::text, ','), '0123456789', '9876543210') = string_agg((899 - id)::text, ',') FROM a
SELECT k, translate(string_agg((100 + id)::text, ',' ORDER BY p), '0123456789', '9876543210') = string_agg((899 - id)::text, ',' ORDER BY p) FROM a GROUP BY ROLLUP (k)
SELECT translate(string_agg((100 + id)::text, ',') FILTER (WHERE k > 0), '0123456789', '9876543210') = string_agg((899 - id)::text, ',') FILTER (WHERE k > 0) FROM a
SELECT length(string_agg(repeat('x', 40), '')), translate(string_agg((100 + id)::text, ','), '0123456789', '9876543210') = string_agg((899 - id)::text, ',') FROM a
SELECT id, translate(string_agg((100 + id)::text, ',') OVER w, '0123456789', '9876543210') = string_agg((899 - id)::text, ',') OVER w FROM a WINDOW w AS (ORDER BY k)
-- The last subquery fails on rows that nobody asks for. The careful plan then asks whether anyone needs the others.
SELECT (SELECT n FROM (SELECT id::text::int AS n FROM best) q LIMIT 1 OFFSET 2), (SELECT max(10 / b.k) FROM b WHERE b.k = c.id) FROM c
SELECT id * 5 IN (SELECT n FROM (SELECT id::text::int AS n FROM best) q LIMIT 15), (SELECT max(10 / b.k) FROM b WHERE b.k = c.id) FROM c
SELECT (SELECT sum(n) FROM (SELECT n FROM (SELECT id::text::int AS n FROM (SELECT * FROM best LIMIT 20) o) q LIMIT 6 OFFSET 1) p), (SELECT max(10 / b.k) FROM b WHERE b.k = c.id) FROM c
SELECT (SELECT x::text::int FROM (VALUES (5), (1), (9), (2)) v (x) LIMIT 1), (SELECT max(10 / b.k) FROM b WHERE b.k = c.id) FROM c
SELECT (SELECT n::text::int FROM generate_series(40, 1, -1) g (n) LIMIT 1 OFFSET 3), (SELECT max(10 / b.k) FROM b WHERE b.k = c.id) FROM c
SELECT CASE WHEN k > 50 THEN (SELECT 1 / x FROM (VALUES (0), (1)) v (x) LIMIT 1) END, (SELECT 1 / k FROM a WHERE id = -1) FROM c
SELECT x, (SELECT max(10 / b.k) FROM b WHERE b.k = x) FROM (SELECT * FROM (VALUES (5), (3), (1), (2)) v (x) LIMIT 2) q
SELECT x, (SELECT max(10 / b.k) FROM b WHERE b.k = x) FROM (SELECT * FROM generate_series(9, 1, -1) g (x) WHERE x <> 8 LIMIT 2 OFFSET 4) q
-- A row, or else a default.
SELECT id FROM a WHERE id = 7 UNION ALL SELECT -1 LIMIT 1
SELECT id FROM a WHERE id = 77 UNION ALL SELECT -1 LIMIT 1
SELECT id FROM a WHERE id = 77 UNION ALL SELECT id FROM nothing LIMIT 1
SELECT id FROM a WHERE id = 77 UNION ALL SELECT max(id) FROM b UNION ALL SELECT id FROM c UNION ALL SELECT NULL FETCH FIRST ROW ONLY
SELECT id + 1 FROM (SELECT id FROM a UNION ALL SELECT 99) u WHERE id > 39 LIMIT 1
SELECT id, (SELECT id FROM a WHERE id = 7 UNION ALL SELECT -1 LIMIT 1) FROM c
SELECT id, (SELECT v FROM (SELECT id AS n, id * 10 AS v FROM a WHERE id % 2 = 0 UNION ALL SELECT id, -1 FROM b) u WHERE n = c.id LIMIT 1) FROM c
SELECT id, v FROM c LEFT JOIN LATERAL (SELECT v + c.id AS v FROM (SELECT id AS n, 100 AS v FROM a WHERE id > 2 UNION ALL VALUES (1, 0), (3, 0)) u WHERE n = c.id LIMIT 1) l ON TRUE
WITH w AS (SELECT id FROM a WHERE id = 7 UNION ALL SELECT -1 LIMIT 1) SELECT * FROM w, w v
SELECT count(*) FROM (SELECT 1 FROM a UNION ALL SELECT 2 FROM b LIMIT 1) u
DROP VIEW best, unseen
