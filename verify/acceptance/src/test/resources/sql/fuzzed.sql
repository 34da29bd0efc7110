-- One query to a line, for each bug that the query fuzzer found.
-- A query in parentheses could not be sorted or limited in FROM or WITH.
SELECT * FROM ((SELECT id FROM a) UNION (SELECT id FROM b) ORDER BY 1 DESC LIMIT 3) t
WITH q AS ((SELECT id FROM a ORDER BY id) LIMIT 2) SELECT * FROM q
SELECT c.id, t.id FROM c JOIN LATERAL ((SELECT id FROM a WHERE a.k = c.k) ORDER BY 1 OFFSET 1) t ON TRUE
-- The edge of a RANGE frame overflowed beside the largest BIGINTs.
SELECT id, count(*) OVER (ORDER BY l RANGE BETWEEN 20 PRECEDING AND 20 FOLLOWING) FROM x
-- A sum of REALs was rounded twice: to a double that lay halfway between two REALs, and then to the wrong one.
SELECT sum(r::real) FROM (VALUES (16777218), (0.5), (0.5), (-1e-20)) v (r)
SELECT sum(r::real) FROM (VALUES (-16777218), (-0.5), (-0.5), (1e-20)) v (r)
SELECT sum(r::real) FROM (VALUES ('3e38'), ('3e38')) v (r)
-- A GROUP BY key with a constant in it was not recognised as a member of an IN list.
SELECT 3 IN (1, k + '2'::int) FROM a GROUP BY k + '2'::int
-- Correlated aggregates that are computed apart were paired for all outer rows: 150 to the fourth power here.
SELECT id, (SELECT count(DISTINCT i) + count(DISTINCT s) + count(DISTINCT t) + count(*) FROM c WHERE c.id < x.id) FROM x
-- Equal windows settled their ties apart, if a key held GROUPING, a subquery or a draw.
SELECT lag(k) OVER (ORDER BY grouping(id), k DESC), row_number() OVER (ORDER BY grouping(id), k DESC) FROM a GROUP BY ROLLUP (k, id)
SELECT lag(k) OVER (PARTITION BY grouping(id) ORDER BY k DESC), row_number() OVER (PARTITION BY grouping(id) ORDER BY k DESC) FROM a GROUP BY ROLLUP (k, id)
SELECT lag(k) OVER (ORDER BY (SELECT count(*) FROM b WHERE b.k = a.k), k DESC), row_number() OVER (ORDER BY (SELECT count(*) FROM b WHERE b.k = a.k), k DESC) FROM a
SELECT lag(k) OVER (PARTITION BY (SELECT count(*) FROM b WHERE b.k = a.k) ORDER BY k DESC), row_number() OVER (PARTITION BY (SELECT count(*) FROM b WHERE b.k = a.k) ORDER BY k DESC) FROM a
SELECT lag(k) OVER (ORDER BY count(*) FILTER (WHERE k IN (SELECT id FROM c)), k DESC), row_number() OVER (ORDER BY count(*) FILTER (WHERE k IN (SELECT id FROM c)), k DESC) FROM a GROUP BY k, id
SELECT lag(k) OVER (PARTITION BY count(*) FILTER (WHERE k IN (SELECT id FROM c)) ORDER BY k DESC), row_number() OVER (PARTITION BY count(*) FILTER (WHERE k IN (SELECT id FROM c)) ORDER BY k DESC) FROM a GROUP BY k, id
SELECT lag(k) OVER (ORDER BY grouping(id), k DESC), row_number() OVER (ORDER BY grouping(a.id), k DESC) FROM a GROUP BY ROLLUP (k, id)
SELECT row_number() OVER (ORDER BY random()) - rank() OVER (ORDER BY random()) FROM a
