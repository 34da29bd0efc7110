-- A condition guards those after it, whether or not either holds a subquery. k is 0 in many rows.
SELECT id FROM a WHERE k > (SELECT min(k) FROM a) AND 10 / k > 2
SELECT id FROM a GROUP BY id HAVING sum(k) > (SELECT min(k) FROM a) AND 10 / sum(k) > 2
SELECT a.id, c.id FROM a JOIN c ON a.k > (SELECT min(k) FROM a) AND 10 / a.k > c.id
SELECT a.id, c.id FROM a, c WHERE a.k > (SELECT min(k) FROM a) AND 10 / a.k = c.id
SELECT id FROM a WHERE k = 0 OR 10 / k IN (SELECT id FROM c)
SELECT id FROM a WHERE id < 3 OR k <> 0 AND 10 / k NOT IN (SELECT i FROM b WHERE i > 2)
SELECT id FROM a WHERE k = 0 OR (10 / k, 1) IN (SELECT id, 1 FROM c)
SELECT id FROM a WHERE k = 0 OR 10 / k > ALL (SELECT id FROM c)
SELECT id, CASE WHEN k <> 0 THEN 10 / k IN (SELECT i FROM b) END FROM a
SELECT id, CASE k WHEN 0 THEN NULL WHEN 1 THEN TRUE ELSE 10 / k IN (SELECT id FROM c) END FROM a
SELECT id, CASE WHEN k = (SELECT min(k) FROM a) THEN 0 WHEN 10 / k IN (SELECT id FROM c) THEN 1 END FROM a
SELECT id, coalesce(nullif(k = 0, FALSE), 10 / k IN (SELECT id FROM c)) FROM a
SELECT k, k = 0 OR sum(id) / k IN (SELECT id FROM b) FROM a GROUP BY ROLLUP (k)
SELECT id, CASE WHEN k <> 0 THEN EXISTS (SELECT 1 FROM c WHERE c.id = 10 / a.k) END FROM a
SELECT id, CASE WHEN k <> 0 THEN (SELECT max(c.k) FROM c WHERE c.id = 10 / a.k) END FROM a
SELECT id, (SELECT count(*) FROM c WHERE a.k = 0 OR c.id / a.k IN (SELECT i FROM b)) FROM a
SELECT count(10 / k IN (SELECT id FROM c)) FILTER (WHERE k <> 0) FROM a
SELECT id, CASE WHEN k <> 0 THEN (SELECT max(c.id / a.k) FROM c WHERE c.id < 10 / a.k) END FROM a
SELECT k, CASE WHEN k <> 0 THEN (SELECT max(c.id / a.k) FROM c) END FROM a GROUP BY ROLLUP (k)
SELECT id, (SELECT max(c.id / a.k) FROM c) FROM a WHERE EXISTS (SELECT 1 FROM c WHERE c.id > a.k) AND k * id > 0
SELECT CASE WHEN (SELECT count(*) FROM c) = 1 THEN (SELECT id FROM c) ELSE (SELECT t = 'a' FROM c WHERE id = 1)::int END
SELECT a.id, c.id FROM a JOIN c ON a.k > (SELECT min(k) FROM a) AND 10 / a.k = c.id AND a.id > c.id
SELECT a.id, b.id, c.id FROM a, b, c WHERE a.k > (SELECT min(k) FROM a) AND b.k > (SELECT min(k) FROM b) AND 10 / a.k = c.id AND 10 / b.k = c.id
SELECT a.id, b.id, c.id FROM c, b, a WHERE a.k > (SELECT min(k) FROM a) AND 10 / a.k = c.id AND b.id = a.id
SELECT a.id, c.id FROM a, c WHERE a.k <> 0 AND EXISTS (SELECT 1 FROM b WHERE b.id = a.id + c.id) AND 10 / a.k = c.id
SELECT a.id, c.id FROM a, c WHERE EXISTS (SELECT 1 FROM nothing) AND 10 / a.k = 10 / c.k
SELECT id, (SELECT count(*) FROM a, c WHERE a.id > b.id AND a.k > (SELECT min(k) FROM a z WHERE z.id <> b.id) AND 10 / nullif(a.k, 0) = c.id AND c.k <> b.k) FROM b
SELECT a.id, c.id FROM a LEFT JOIN c ON c.id IN (SELECT k FROM b) AND a.id::text::int = c.id
SELECT a.id, c.id FROM a LEFT JOIN c ON a.id > (SELECT min(k) FROM b WHERE b.id > a.id) AND a.id::text::int = c.id
SELECT * FROM a, c WHERE c.id NOT IN (SELECT k FROM b WHERE k > 3) AND a.id::text::int = c.id
-- And what is not guarded still fails.
SELECT id FROM a WHERE k < 0 OR 10 / k IN (SELECT id FROM c)
SELECT id FROM a WHERE k >= (SELECT min(k) FROM a) AND 10 / k > 2
SELECT CASE WHEN k > 0 THEN (SELECT id FROM c) END FROM a
SELECT a.id FROM a, c WHERE a.k >= (SELECT min(k) FROM a) AND 10 / a.k = c.id
SELECT a.id FROM a, c WHERE EXISTS (SELECT 1 FROM b WHERE b.id <> a.id + c.id) AND 10 / a.k = c.id
-- A condition that could not be true, had it a value, still fails. Statistics must not skip its rows.
SELECT id FROM a WHERE k < 2 AND 6 / k IS NULL
SELECT count(*) FROM a WHERE 6 / k IS NOT NULL
SELECT id FROM a WHERE NOT (6 / k IS NOT NULL)
SELECT id FROM a WHERE id < 0 OR 6 / k IS NULL
SELECT id FROM a WHERE CASE WHEN 6 / k > 1 THEN 1 ELSE 2 END = 3
SELECT k, count(*) FROM a WHERE 6 / k IS NULL GROUP BY k
SELECT max(id) FROM a WHERE 6 / k IS NULL
SELECT id FROM a WHERE 6 / k IS NULL ORDER BY id LIMIT 1
SELECT id FROM a WHERE (id * 2000000000) IS NULL
SELECT id FROM a WHERE ('x' || id)::int IS NULL
SELECT a.id FROM a LEFT JOIN nothing n ON n.id = a.id WHERE CASE WHEN 6 / coalesce(n.k, 0) > 1 THEN n.id ELSE 2 END = 3
-- Another condition still may.
SELECT id FROM a WHERE id < 0 AND 6 / k IS NULL
