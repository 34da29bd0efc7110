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
-- And what is not guarded still fails.
SELECT id FROM a WHERE k < 0 OR 10 / k IN (SELECT id FROM c)
SELECT id FROM a WHERE k >= (SELECT min(k) FROM a) AND 10 / k > 2
SELECT CASE WHEN k > 0 THEN (SELECT id FROM c) END FROM a
