-- One query on each line. A question mark stands for a number from 10 to 99.

SELECT seen, place, kind, price FROM facts WHERE k = 1?
SELECT k, seen, size, note, gaps FROM facts WHERE kind = 'kind 20' AND size > ? AND price < 9?
SELECT count(*), sum(price), min(seen), max(size) FROM facts WHERE few < ? AND kind <> 'kind 1'
SELECT kind, sum(price) AS total, count(*) FROM facts WHERE few < ? AND seen >= TIMESTAMP '2020-01-03 00:00:00' GROUP BY kind ORDER BY 1
SELECT CAST(seen AS DATE), kind, sum(gaps), max(gaps), min(price) FROM facts WHERE place < ?0 GROUP BY 1, 2
SELECT few, avg(size), sum(size), avg(many) FROM facts WHERE seen < DATE '2020-01-02' + INTERVAL '?' DAY GROUP BY few
SELECT many, sum(price) AS total FROM facts WHERE few BETWEEN 1 AND ? GROUP BY many ORDER BY total DESC, many LIMIT ?
SELECT sparse, few, count(*) AS n, avg(place) FROM facts WHERE few < ? GROUP BY sparse, few ORDER BY n DESC LIMIT 10
SELECT note, count(*) AS n FROM facts WHERE note <> '' AND few < ? GROUP BY note ORDER BY n DESC, note LIMIT 10
SELECT kind, min(note), max(length(note)) FROM facts WHERE note LIKE '%?%' GROUP BY kind
SELECT place FROM facts WHERE kind IN ('kind 0', 'kind 7') GROUP BY place HAVING count(*) > ?
SELECT many FROM facts WHERE price > ? GROUP BY many HAVING max(size) > ?00
SELECT k, max(gaps), sum(few) FROM facts WHERE few < ? GROUP BY k HAVING max(gaps) > 1000
SELECT DISTINCT many FROM facts WHERE kind = 'kind 3' AND place < ?
SELECT kind, count(DISTINCT many) FROM facts WHERE few < ? GROUP BY kind
SELECT count(DISTINCT sparse) FROM facts WHERE gaps IS NOT NULL AND few < ?
SELECT kind, max(most) FROM (SELECT kind, place, max(gaps) AS most FROM facts WHERE few < ? GROUP BY kind, place) AS a GROUP BY kind
SELECT date_trunc('hour', seen), sum(CASE WHEN few < ? OR gaps > 5 THEN price * (1 + few) ELSE 0 END) FROM facts WHERE place < 9 GROUP BY 1
SELECT k, note, size FROM facts WHERE few < ? ORDER BY price DESC, k LIMIT 20
SELECT p.area, sum(f.size), count(*) FROM facts f JOIN places p ON p.place = f.place WHERE f.few < ? GROUP BY p.area
SELECT DISTINCT p.name FROM places p JOIN facts f ON f.place = p.place WHERE p.area = 'area 3' AND f.gaps > ?
SELECT f.k, p.name FROM facts f LEFT JOIN places p ON p.place = f.many WHERE f.few = ?
SELECT kind, count(*) FROM facts WHERE many IN (SELECT many FROM facts GROUP BY many HAVING max(gaps) > ?0) GROUP BY kind
SELECT few, sum(price) FROM facts f WHERE kind = 'kind 2' AND EXISTS (SELECT 1 FROM facts o WHERE o.k = f.k AND o.gaps > ?) GROUP BY few
SELECT k, rank() OVER (PARTITION BY kind ORDER BY price), sum(few) OVER (PARTITION BY kind ORDER BY price) FROM facts WHERE few = ?
WITH RECURSIVE r(p) AS (SELECT ? UNION SELECT l.other FROM r JOIN links l ON l.place = r.p WHERE l.few < ?) SELECT p FROM r
WITH RECURSIVE r(p) AS (SELECT ? UNION SELECT other FROM r JOIN links ON place = p WHERE few < 50) SELECT place FROM places WHERE place NOT IN (SELECT p FROM r)
SELECT min(few), max(few), min(size), max(seen), sum(size), avg(size), avg(many), sum(sparse), count(gaps) + ? FROM facts
SELECT kind, min(size), min(seen), max(seen), sum(sparse), avg(price), stddev(size), sum(price * (1 - price / 100)) FROM facts WHERE few < ? GROUP BY kind
SELECT count(*), max(a), max(b) FROM (SELECT many, sum(size) AS a, avg(size) AS b FROM facts WHERE few < ? GROUP BY many) AS g
SELECT few, CASE WHEN gaps > 3 THEN note ELSE '' END, count(DISTINCT sparse) AS n FROM facts WHERE few > ? GROUP BY 1, 2 ORDER BY n DESC, 1, 2 LIMIT 10
SELECT count(p.area), sum(f.size) FROM facts f LEFT JOIN places p ON p.name = f.note WHERE f.few < ?
SELECT count(*) FROM (SELECT row_number() OVER (PARTITION BY place ORDER BY size DESC) AS n FROM facts WHERE few < ?) AS r WHERE n <= 2
SELECT count(*), sum(few), avg(place), sum(sparse), sum(price), sum(size), max(many), min(price) + ? FROM facts
SELECT count(*), max(s), min(n) FROM (SELECT sum(size) AS s, count(*) AS n FROM facts WHERE few < ? GROUP BY kind, note, gaps, many) AS g
SELECT sparse, extract(minute FROM seen), sum(few), min(note), max(gaps) AS m FROM facts WHERE few < ? AND note NOT LIKE '%11%' GROUP BY 1, 2 ORDER BY m, 1, 2 LIMIT 10
SELECT max(m), max(r) FROM (SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY size) AS m, stddev(size) AS r FROM facts WHERE few < ? GROUP BY place) AS g
SELECT max(r) FROM (SELECT corr(few, place) AS r FROM facts WHERE few < ? GROUP BY kind, few / 8) AS g
SELECT a.kind, count(*), sum(a.size), sum(b.size) FROM facts a JOIN facts b ON a.many = b.k WHERE b.few < ? GROUP BY a.kind
SELECT count(*), sum(price) FROM facts WHERE many NOT IN (SELECT k FROM facts WHERE few < ?)

-- Whole tables, with no filter.
SELECT count(*) FROM facts
SELECT min(day), max(day), min(visitor), max(fine), min(fine), sum(visitor), avg(visitor), sum(fine), avg(fine), avg(rare), sum(rare + ?), sum(rare + 1) FROM facts
SELECT count(DISTINCT visitor) FROM facts
SELECT count(DISTINCT address), count(DISTINCT place) FROM facts
SELECT count(DISTINCT note) FROM facts
SELECT kind, few, sum(rare), avg(even), avg(fine), sum(fine), min(fine), max(even) FROM facts GROUP BY kind, few
SELECT day, count(*), sum(price), avg(price), avg(even), avg(fine), sum(fine), min(few), max(price), max(size) FROM facts GROUP BY day ORDER BY day DESC
SELECT even, sum(few), avg(rare), sum(fine), min(few), max(many) FROM facts GROUP BY even
SELECT count(*), sum(d), max(a) FROM (SELECT code, max(few) - min(rare) AS d, avg(fine) AS a, sum(few) AS s FROM facts GROUP BY code) AS g WHERE s > ?
SELECT visitor, count(*) AS n, sum(rare) FROM facts GROUP BY visitor ORDER BY n DESC, visitor LIMIT ?
SELECT many, many + 1, count(*) AS n FROM facts GROUP BY 1, 2 ORDER BY n, 1 LIMIT 10 OFFSET ?
SELECT seen, sparse, count(*) AS n, sum(few), avg(even) FROM facts GROUP BY 1, 2 ORDER BY n DESC, 1, 2 LIMIT 10
SELECT address, count(*) AS n FROM facts GROUP BY address ORDER BY n DESC, address LIMIT 10 OFFSET ?0
SELECT visitor, extract(hour FROM seen), note, count(*) AS n FROM facts GROUP BY 1, 2, 3 ORDER BY n DESC, 1, 2, 3 LIMIT 10
SELECT count(*), max(s) FROM (SELECT sum(fine) AS s, max(price) FROM facts GROUP BY kind, code, address, few, even) AS g
SELECT place, count(*), sum(rare), avg(even), count(DISTINCT visitor) AS n FROM facts GROUP BY place ORDER BY n DESC, place LIMIT 10
SELECT place, avg(length(address)) AS a, count(*) FROM facts WHERE address <> '' GROUP BY place HAVING count(*) > ? ORDER BY a DESC LIMIT 20
SELECT few, flag, percentile_cont(0.9) WITHIN GROUP (ORDER BY fine), var_samp(fine), stddev(even), corr(fine, size) FROM facts GROUP BY few, flag
SELECT count(*), sum(fine) FROM (SELECT fine, row_number() OVER (PARTITION BY even ORDER BY fine) AS n FROM facts) AS r WHERE n <= 3

-- Filters and texts.
SELECT rare, count(*) FROM facts WHERE rare <> 0 GROUP BY rare ORDER BY 2 DESC, 1
SELECT count(*) FROM facts WHERE visitor = ?123456789012345 OR sparse BETWEEN ?0000000000000 AND 123456789012345678
SELECT count(*) FROM facts WHERE visitor = ?123456789012345
SELECT count(*) FROM facts WHERE address LIKE '%?1234%'
SELECT count(*) FROM facts WHERE address LIKE '%never there%' OR address LIKE '/gr%?' OR address ILIKE '%PAGES/_?%'
SELECT note, min(address), max(code), count(*) AS n, count(DISTINCT visitor) FROM facts WHERE address LIKE '%ица/?%' AND note NOT LIKE '%e 1%' AND note <> '' GROUP BY note ORDER BY n DESC, note LIMIT 10
SELECT * FROM facts WHERE address LIKE '%/?%' ORDER BY seen, visitor LIMIT 10
SELECT address FROM facts WHERE note <> '' ORDER BY address DESC, fine LIMIT ?
SELECT rare, CASE WHEN flag AND rare = 0 THEN address ELSE '' END, note, count(*) AS n FROM facts WHERE day BETWEEN DATE '2020-01-02' AND DATE '2020-01-20' AND few IN (1, 7, ?) GROUP BY 1, 2, 3 ORDER BY n DESC, 1, 2, 3 LIMIT 10
SELECT date_trunc('minute', seen), count(*) FROM facts WHERE NOT flag AND few < ? GROUP BY 1 ORDER BY 1 LIMIT 10 OFFSET ?
SELECT upper(substring(address FROM 2 FOR 5)), lower(kind) || '-' || left(code, 3), count(*) FILTER (WHERE fine > ?), sum(coalesce(gaps, 0) % 7), sum(abs(fine) * size / 2) FROM facts WHERE few < ? GROUP BY 1, 2
SELECT extract(year FROM day), extract(month FROM day), extract(dow FROM seen), sum(round(price * 1.2, 1)), sum(CAST(few AS DOUBLE PRECISION) - fine), bool_or(flag) FROM facts WHERE size IS NOT NULL AND fine BETWEEN -? AND ? GROUP BY 1, 2, 3
SELECT k, seen, day, code, address, fine, size, price, gaps, flag FROM facts WHERE few < ? / 8
SELECT code, fine FROM facts WHERE few < ? / 4 ORDER BY code, fine DESC
SELECT kind, flag, sum(price), count(*) FROM facts WHERE few < ? GROUP BY ROLLUP (kind, flag) ORDER BY 1, 2
SELECT count(*), max(d), max(r) FROM (SELECT fine - lag(fine) OVER w AS d, sum(price) OVER w AS r FROM facts WHERE few < ? / 2 WINDOW w AS (PARTITION BY even ORDER BY seen, fine)) AS g

-- Joins of large tables.
SELECT count(*), sum(f.fine), max(p.name), count(p.area) FROM facts f LEFT JOIN places p ON p.place = f.few + ?
SELECT count(*), sum(f.fine), max(p.name) FROM facts f JOIN places p USING (place)
SELECT count(*), sum(f.fine), sum(g.s) FROM facts f JOIN (SELECT code, sum(size) AS s FROM facts WHERE few < ? GROUP BY code) AS g USING (code)
SELECT b.kind, count(*), sum(a.fine), sum(b.price) FROM facts a JOIN facts b ON a.seen = b.seen + INTERVAL '?' DAY / 10 GROUP BY b.kind
SELECT count(*), count(b.note) FROM facts a LEFT JOIN facts b ON a.many = b.many AND a.code = b.code AND b.few < ?
SELECT count(*), sum(price) FROM facts a WHERE NOT EXISTS (SELECT 1 FROM facts b WHERE b.visitor = a.visitor AND b.few = ?)
SELECT count(*) FROM facts a WHERE price > (SELECT avg(price) FROM facts b WHERE b.even = a.even AND b.few < ?)
SELECT p.area, q.area, count(*), min(f.code) FROM facts f JOIN links l ON l.place = f.gaps JOIN places p ON p.place = l.other JOIN places q ON q.place = f.place WHERE l.few < ? AND p.name LIKE '%1%' GROUP BY 1, 2
SELECT count(*) FROM (SELECT many FROM facts WHERE few < ? UNION SELECT even FROM facts WHERE flag EXCEPT SELECT place FROM links) AS u
