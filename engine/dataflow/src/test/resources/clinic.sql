-- Margins. The keys are remainders, or their ranges in these small segments would be used instead.
SELECT ward % 40 AS ward FROM visits GROUP BY 1 HAVING sum(dose) > 20.1
SELECT ward % 40 AS ward FROM visits GROUP BY 1 HAVING sum(ratio) >= 20.1
SELECT ward % 40 AS ward FROM visits GROUP BY 1 HAVING NOT (sum(fee) <= 60) OR count(*) > 100
SELECT ward % 40 AS ward FROM visits GROUP BY 1 HAVING sum(debt) > 3e22 AND sum(fee) - count(*) * -1 > 10
SELECT ward % 40 AS ward FROM visits GROUP BY 1 HAVING sum(DISTINCT fee) > 40
SELECT ward % 40 AS ward FROM visits GROUP BY 1 HAVING sum(fee) FILTER (WHERE NOT late) > 60
SELECT ward % 40 AS ward FROM visits GROUP BY 1 HAVING sum(stay) > INTERVAL '200 days'
SELECT ward % 40 AS ward FROM visits WHERE level BETWEEN -5 AND 10 GROUP BY 1 HAVING sum(level) > 3
SELECT lab % 40 AS lab FROM samples GROUP BY 1 HAVING sum(x) < -20
SELECT w.floor, a.lab FROM (SELECT lab % 40 AS lab FROM samples GROUP BY 1 HAVING sum(x) < -20) a LEFT JOIN wards w ON w.ward = a.lab
SELECT patient FROM visits WHERE ward IN (SELECT ward % 40 AS ward FROM visits GROUP BY 1 HAVING sum(fee) > 90) AND late
SELECT ward FROM visits GROUP BY ward HAVING max(ratio) > 2.5 AND min(ratio) < 0
SELECT n FROM reals GROUP BY n HAVING max(k) > 7.5 AND count(*) > 130
SELECT day, sum(ratio) FROM visits GROUP BY day, CAST(ratio AS DOUBLE PRECISION)
-- Ranges and bounds.
SELECT CASE WHEN level = 0 THEN 0 ELSE level END, count(*) FROM visits GROUP BY level
SELECT level + 1, count(*), sum(fee) FROM visits GROUP BY 1
SELECT level, count(*) FROM visits GROUP BY 1
SELECT note, count(*), max(fee) FROM visits GROUP BY note
SELECT code, ward, sum(dose) FROM visits GROUP BY code, ward
SELECT code, count(DISTINCT ward) FROM visits GROUP BY code
SELECT date_trunc('week', seen), count(DISTINCT patient), sum(debt) FROM visits GROUP BY 1
SELECT CAST(seen AS DATE), count(DISTINCT patient) FROM visits GROUP BY 1
SELECT day / 2, max(level), min(code) FROM visits GROUP BY 1
SELECT day, string_agg(CAST(ward AS TEXT), ',' ORDER BY ward) FROM visits GROUP BY day
SELECT stay, day, count(*) FROM visits GROUP BY stay, day
SELECT ward % 40 AS ward, min(code), min(seen) FROM visits GROUP BY 1
SELECT ward % 40 AS ward, max(level) FROM visits GROUP BY 1
SELECT ward % 40 AS ward, min(level) FROM visits WHERE level >= 0 GROUP BY 1
SELECT ward % 40 AS ward, min(note), bool_or(late) FROM visits GROUP BY 1
SELECT ward % 40 AS ward FROM visits GROUP BY 1 HAVING min(day) = 0 AND min(level) < -5
SELECT min(seen), bool_or(late) FROM visits WHERE ward = 7
SELECT a.seen, a.n, w.floor FROM (SELECT seen, count(*) AS n FROM visits GROUP BY seen) a FULL JOIN wards w ON w.ward = a.n
SELECT a.seen, b.seen FROM (SELECT seen, min(ward) AS w FROM visits GROUP BY seen) a JOIN (SELECT seen, count(*) AS n FROM visits GROUP BY seen) b ON a.w = b.n
SELECT n FROM (SELECT seen, count(*) AS n FROM visits GROUP BY seen) a GROUP BY n HAVING count(*) > 2
SELECT code, ward, rank() OVER (PARTITION BY code ORDER BY ward) FROM visits WHERE late
SELECT day, ward, count(*) FROM visits GROUP BY ROLLUP (day, ward)
-- Sorts.
SELECT code, ward, fee FROM visits WHERE ward < 9 ORDER BY code, ward, fee
SELECT seen, ward FROM visits ORDER BY seen, ward LIMIT 300 OFFSET 7
SELECT day, debt, ward FROM visits ORDER BY day DESC, debt, ward LIMIT 40
SELECT note, ward FROM visits WHERE ward > 20 ORDER BY note DESC NULLS LAST, ward
SELECT ward, fee FROM visits UNION SELECT lab, x FROM samples ORDER BY 2, 1
-- Joins within partitions, and their near misses.
SELECT v.fee, p.age FROM visits v JOIN patients p ON p.id = v.patient WHERE v.late
SELECT v.fee, p.age FROM visits v JOIN patients p ON p.id IS NOT DISTINCT FROM v.patient WHERE v.ward = 3
SELECT p.id, s.patient, count(*) FROM patients p LEFT JOIN samples s ON s.patient = p.id AND s.x > 0 GROUP BY 1, 2 ORDER BY 1, 2
SELECT s.patient, count(*) FROM patients p LEFT JOIN samples s ON s.patient = p.id AND s.x > 0 GROUP BY 1 ORDER BY 1
SELECT p.age, s.x, v.fee FROM patients p LEFT JOIN samples s ON s.patient = p.id LEFT JOIN visits v ON v.patient = s.patient AND v.late
SELECT p.age, a.x, a.floor FROM patients p LEFT JOIN (SELECT patient, x, floor FROM samples LEFT JOIN wards ON ward = lab) a ON a.patient = p.id
SELECT count(*), sum(a.floor), sum(w.floor) FROM patients p LEFT JOIN wards w ON w.ward = p.ward LEFT JOIN (SELECT patient, floor FROM samples LEFT JOIN wards ON ward = lab) a ON a.patient = p.id
SELECT p.age, w.floor, s.x FROM patients p LEFT JOIN wards w ON w.ward = p.ward LEFT JOIN samples s ON s.patient = p.id
SELECT id FROM patients p WHERE ward IN (SELECT lab FROM samples WHERE x > 15) AND NOT EXISTS (SELECT 1 FROM visits WHERE patient = id AND late)
SELECT p.id, a.r FROM patients p JOIN (SELECT patient, rank() OVER (PARTITION BY patient ORDER BY x) AS r FROM samples) a ON a.patient = p.id AND a.r = p.age % 3
SELECT a.patient, a.n, b.m FROM (SELECT patient, count(*) AS n FROM samples GROUP BY 1) a JOIN (SELECT patient, max(code) AS m FROM visits GROUP BY 1) b USING (patient)
SELECT a.code, b.note FROM visits a JOIN visits b ON a.patient = b.patient AND a.day = b.day + 1 WHERE a.ward = 7 AND b.ward < 4
SELECT id FROM patients WHERE id NOT IN (SELECT patient FROM samples WHERE x > 10 AND patient IS NOT NULL)
SELECT id, (SELECT count(*) FROM samples WHERE patient = id), id IN (SELECT patient FROM visits WHERE late) FROM patients
SELECT id FROM patients INTERSECT SELECT patient FROM samples EXCEPT SELECT patient FROM visits WHERE late
SELECT a.n, b.n FROM doubles a JOIN doubles b ON a.k = b.k
SELECT a.n, count(*) FROM doubles a JOIN reals b ON a.k = b.k GROUP BY 1
SELECT a.n, b.n FROM cents a JOIN mills b ON a.k = b.k
SELECT a.n, b.n FROM cents a JOIN fortunes b ON a.k = b.k
SELECT a.n, b.age FROM cents a JOIN patients b ON a.k = b.id
SELECT a.n, b.n FROM spans a JOIN spans b ON a.k = b.k
SELECT k, count(*) FROM spans GROUP BY k
SELECT k, n, count(*) OVER (PARTITION BY k) FROM spans
SELECT count(*) FROM doubles GROUP BY k
-- Grouping before a join.
SELECT CAST(a.k AS TEXT), count(*) FROM reals a JOIN doubles b ON a.k = b.k GROUP BY 1
SELECT CAST(a.k AS TEXT), count(*), sum(a.n) FROM reals a JOIN (SELECT DISTINCT n FROM cents) b ON a.n = b.n GROUP BY 1
SELECT t, sum(c) FROM (SELECT CAST(k AS TEXT) AS t, n, count(*) AS c FROM reals GROUP BY 1, 2) a GROUP BY t
SELECT CAST(v.stay AS TEXT), count(*), sum(v.fee) FROM visits v JOIN (SELECT DISTINCT floor FROM wards) w ON w.floor = v.day GROUP BY 1
SELECT p.age, sum(v.fee * v.fee), count(v.dose), min(v.code) FROM visits v JOIN patients p ON p.id = v.patient GROUP BY 1
SELECT w.floor, count(DISTINCT v.ward), sum(v.dose) FROM visits v JOIN wards w ON w.floor = v.day GROUP BY 1
SELECT n FROM cents a WHERE EXISTS (SELECT 1 FROM reals b WHERE b.n = a.n AND atan2(b.k, -1) < a.n - 9)
SELECT n FROM cents a WHERE NOT EXISTS (SELECT 1 FROM reals b WHERE b.n = a.n AND CAST(b.k AS TEXT) = repeat('-', a.n % 2) || '0')
SELECT n, count(*) FROM (SELECT n, k, count(*) OVER (PARTITION BY k) AS c FROM reals) a WHERE CAST(k AS TEXT) = '-0' AND c > 400 GROUP BY n
-- Hot keys, and rows that come late.
SELECT v.fee, w.floor FROM visits v FULL JOIN wards w ON w.ward = v.ward
SELECT v.day, count(*), sum(p.age) FROM visits v JOIN patients p ON p.ward = v.ward AND p.age < 6 GROUP BY 1
SELECT v.fee, s.x FROM visits v LEFT JOIN samples s ON s.lab = v.ward AND s.x > 19
SELECT v.fee FROM visits v WHERE EXISTS (SELECT 1 FROM samples s WHERE s.lab = v.ward AND s.x > 3 * v.fee)
SELECT v.fee FROM visits v WHERE NOT EXISTS (SELECT 1 FROM samples s WHERE s.lab = v.ward AND s.x > 3 * v.fee)
SELECT a.ward, b.lab, w.floor FROM (SELECT ward FROM visits WHERE late) a FULL JOIN (SELECT lab FROM samples WHERE x > 18) b ON a.ward = b.lab LEFT JOIN wards w ON w.ward = b.lab
SELECT fee FROM visits WHERE level > (SELECT min(k) FROM doubles) AND dose * 2 < (SELECT max(x) / 9 FROM samples)
-- Chance.
SELECT patient, random() FROM visits WHERE random() < 0.2
SELECT floor(random() * 50), count(*), sum(fee) FROM visits GROUP BY 1
SELECT day, sum(random()) FROM visits GROUP BY day
SELECT ward FROM visits GROUP BY ward HAVING sum(random() - 0.4) > 1
SELECT v.fee, p.age FROM visits v JOIN patients p ON p.id = v.patient WHERE random() < 0.1
SELECT w.floor, count(*) FROM visits v JOIN wards w ON w.floor = v.day WHERE random() < 0.5 GROUP BY 1
SELECT a.r, w.floor FROM (SELECT CAST(random() * 30 AS INTEGER) AS r FROM samples) a LEFT JOIN wards w ON w.ward = a.r
SELECT random() AS r, ward FROM (SELECT ward FROM patients UNION ALL SELECT lab FROM samples) a ORDER BY r LIMIT 50
SELECT ward, random() FROM visits GROUP BY ward HAVING count(*) > 5 AND random() < 0.7
