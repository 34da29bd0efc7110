-- Keys that are alike are still different keys.
SELECT region, city, grouping(region, city), sum(id) FROM (SELECT t AS region, t AS city, id FROM a) q GROUP BY ROLLUP (region, city)
WITH q AS (SELECT k + 1 AS x, k + 1 AS y, id FROM a) SELECT x, y, count(*) FROM q GROUP BY CUBE (x, y) HAVING grouping(y) = 1 OR y > 2
SELECT x, y, sum(id) FROM (SELECT 'n/a'::text AS x, 'n/a'::text AS y, id FROM c) q GROUP BY GROUPING SETS (x, y)
SELECT t AS origin, t AS destination, count(*) FROM a GROUP BY ROLLUP (origin, destination)
SELECT t AS origin, t AS destination, grouping(t), upper(t) FROM a GROUP BY ROLLUP (2, 1)
SELECT k, k AS again, count(*) FROM a GROUP BY GROUPING SETS (again, k)
SELECT k AS one, k AS two, count(*) FROM a GROUP BY ROLLUP (two)
SELECT k AS other, * FROM (SELECT k FROM a) q GROUP BY ROLLUP (1, 2)
SELECT 'all' AS x, 'all' AS y, count(*) FROM c GROUP BY ROLLUP (x, y)
SELECT y FROM (SELECT k AS x, k AS y FROM a) q GROUP BY x
SELECT t, t::varchar, grouping(t::varchar), count(*) FROM a GROUP BY ROLLUP (t::varchar, t)
SELECT k, +k, d, d::numeric, count(*) FROM a GROUP BY ROLLUP (1, 2, 3, 4)
SELECT a.t::varchar, grouping(a.t::varchar), count(*) FROM a GROUP BY ROLLUP (t::varchar)
SELECT k, k::int, count(*) FROM a GROUP BY ROLLUP (k, k::int)
-- A key is what the query wrote, and not a part of how a function is spelled out.
SELECT t, lower(t), t ILIKE 'a%' FROM a GROUP BY GROUPING SETS (t, lower(t))
SELECT k, CASE k WHEN 1 THEN 'one' END, CASE WHEN k = 1 THEN 'one' END FROM a GROUP BY GROUPING SETS (k, k = 1)
SELECT k, nullif(k, 1), k IN (1), k <> 1 FROM a GROUP BY GROUPING SETS (k, k = 1)
SELECT dt, extract(day FROM dt) FROM a GROUP BY GROUPING SETS (dt, dt::timestamp)
SELECT k + 1, (k + 1) * 2, k, sum(id) + (k + 1), rank() OVER (ORDER BY k + 1) FROM a GROUP BY ROLLUP (k + 1, k)
-- A key that holds a subquery is one value.
SELECT (SELECT max(id) FROM b WHERE b.k = a.k), count(*) FROM a GROUP BY (SELECT max(id) FROM b WHERE b.k = a.k)
SELECT (SELECT max(id) FROM b), grouping((SELECT max(id) FROM b)), count(*) FROM a GROUP BY ROLLUP ((SELECT max(id) FROM b))
SELECT k IN (SELECT i FROM b), count(*) FROM a GROUP BY 1 HAVING k IN (SELECT i FROM b)
SELECT DISTINCT (SELECT max(id) FROM b WHERE b.k = a.k) FROM a ORDER BY (SELECT max(id) FROM b WHERE b.k = a.k)
-- Keys stay apart though their function ignores what it is given.
SELECT grouping(pg_typeof(i)), grouping(pg_typeof(k)), pg_typeof(i)::text, pg_typeof(k)::text, count(*) FROM a GROUP BY GROUPING SETS ((pg_typeof(i)), (pg_typeof(k)))
SELECT grouping(shobj_description(i, 'pg_authid'), shobj_description(k, 'pg_authid')), count(*) FROM a GROUP BY CUBE (shobj_description(i, 'pg_authid'), shobj_description(k, 'pg_authid'))
SELECT pg_typeof(i)::text || p, pg_typeof(k)::text || p, count(*) FROM a GROUP BY ROLLUP (pg_typeof(i)::text || p, pg_typeof(k)::text || p)
