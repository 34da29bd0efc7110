-- Rows without a match.
SELECT v.patient, v.seen FROM visits v WHERE NOT EXISTS (SELECT 1 FROM samples s WHERE s.patient = v.patient AND s.x > 0)
SELECT p.id, s.x FROM patients p FULL JOIN samples s ON s.patient = p.id
SELECT id FROM patients WHERE id NOT IN (SELECT patient FROM samples WHERE patient IS NOT NULL AND x > 0)
SELECT id FROM patients WHERE id NOT IN (SELECT patient FROM samples WHERE x > 15)
SELECT d.n, r.n FROM doubles d LEFT JOIN (SELECT * FROM reals WHERE n = 3) r ON r.k = d.k
SELECT c.n, m.n FROM cents c FULL JOIN mills m ON m.k = c.k AND m.n < c.n
SELECT n FROM spans a WHERE NOT EXISTS (SELECT 1 FROM spans b WHERE b.k = a.k AND b.n > a.n)
SELECT patient, day FROM visits EXCEPT ALL SELECT patient, lab FROM samples
-- The partition key, through casts, arithmetic, equalities and ROLLUP.
SELECT CAST(patient AS TEXT), sum(fee) FROM visits GROUP BY 1
SELECT k, count(*) FROM (SELECT CAST(patient AS TEXT) AS k FROM samples UNION ALL SELECT code FROM visits) u GROUP BY k
SELECT CAST(id AS DECIMAL(20,1)), id * CAST(3 AS BIGINT), count(*) FROM patients GROUP BY 1, 2
SELECT lab, count(*) FROM samples WHERE lab = patient GROUP BY lab
SELECT patient, day, count(*) FROM visits GROUP BY ROLLUP (patient, day)
SELECT coalesce(p.id, s.patient), count(*) FROM patients p FULL JOIN samples s ON s.patient = p.id GROUP BY 1
SELECT v.patient, count(DISTINCT w.floor) FROM visits v LEFT JOIN wards w ON w.ward = v.ward GROUP BY 1
-- Extremes, and several reasons at once.
SELECT day, max(level), min(level), min(note) FROM visits GROUP BY day
SELECT patient, arg_min(note, seen), arg_max(fee, day) FROM visits GROUP BY patient
SELECT ward, arg_min(debt, seen), max(-level), min(code) FROM visits GROUP BY ward
SELECT ward, min(seen) FROM visits GROUP BY ward ORDER BY 2, 1 LIMIT 7
SELECT patient, max(day) FROM visits GROUP BY patient ORDER BY 2 DESC NULLS LAST, 1 LIMIT 9
SELECT day FROM visits GROUP BY day HAVING count(*) > 40 OR sum(fee) = 3
-- Percentiles and windows.
SELECT day, percentile_disc(0.5) WITHIN GROUP (ORDER BY fee) FROM visits GROUP BY day
SELECT CAST(CAST(seen AS DATE) AS TEXT), extract(day FROM seen), median(fee) FROM visits GROUP BY 1, 2
SELECT seen, sum(fee) OVER (ORDER BY seen), rank() OVER (ORDER BY seen) FROM visits
SELECT ward, day, dense_rank() OVER (PARTITION BY ward ORDER BY day DESC) FROM visits
SELECT patient, day, count(*) OVER (PARTITION BY patient ORDER BY day NULLS FIRST, level) FROM visits
SELECT day, sum(sum(fee)) OVER (ORDER BY day), lag(count(*)) OVER (ORDER BY day), lead(count(*)) OVER (ORDER BY day) FROM visits GROUP BY day
SELECT v.seen, w.floor FROM visits v JOIN wards w ON w.ward = v.ward ORDER BY v.seen + INTERVAL '1 hour', w.floor LIMIT 40
