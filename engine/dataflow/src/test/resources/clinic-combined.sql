-- Sorted groups.
SELECT day, count(*), sum(fee) FROM visits GROUP BY day ORDER BY day
SELECT day, ward, max(fee) FROM visits GROUP BY day, ward HAVING count(*) > 1 ORDER BY day DESC NULLS LAST, ward LIMIT 50 OFFSET 3
SELECT date_trunc('day', seen), sum(debt) FROM visits GROUP BY 1 ORDER BY 1 DESC
SELECT seen, patient, count(*) FROM visits GROUP BY 1, 2 ORDER BY 1, 2
SELECT code, ward, count(*) FROM visits GROUP BY code, ward ORDER BY code, ward
-- Ranges over unions and joins.
SELECT day, sum(fee) FROM (SELECT day, fee FROM visits WHERE late UNION ALL SELECT day + 1, -fee FROM visits) u GROUP BY day
SELECT seen, ward, count(*) FROM (SELECT seen, ward FROM visits WHERE late UNION ALL SELECT seen, ward FROM visits WHERE fee > 0) u GROUP BY 1, 2
SELECT v.day, w.floor, count(*), sum(v.fee * w.ward) FROM visits v JOIN wards w ON w.ward = v.ward GROUP BY 1, 2
SELECT v.seen, w.floor, count(*) FROM visits v LEFT JOIN wards w ON w.ward = v.ward GROUP BY 1, 2
SELECT day, count(*) FROM visits WHERE ward NOT IN (SELECT ward FROM wards WHERE ward < 9) GROUP BY day
SELECT code, count(*) FROM visits WHERE ward IN (SELECT ward FROM wards WHERE ward < 9) GROUP BY code
SELECT v.day, sum(v.fee * p.age) FROM visits v JOIN patients p ON p.id = v.patient GROUP BY 1
-- Truths over unions and joins.
SELECT w.floor, bool_or(v.late AND v.ward = w.ward + 0), bool_and(v.fee > w.ward) FROM visits v JOIN wards w ON w.ward = v.ward GROUP BY 1
SELECT p.age, bool_or(s.x > p.age) FROM patients p LEFT JOIN samples s ON s.patient = p.id GROUP BY 1
SELECT p.id, bool_and(s.x > 0) FROM patients p FULL JOIN samples s ON s.lab = p.id GROUP BY 1
SELECT bool_or(v.fee > p.age) FROM visits v JOIN patients p ON p.id = v.patient
SELECT k, bool_or(b) FROM (SELECT patient % 1000 AS k, late AS b FROM visits UNION ALL SELECT lab, x > 0 FROM samples) u GROUP BY k
SELECT p.age FROM patients p JOIN samples s ON s.lab = p.ward GROUP BY 1 HAVING bool_or(s.x > p.age) = bool_or(s.x > 0)
-- Sorted groups over unions and joins.
SELECT v.day, w.floor, count(*) FROM visits v LEFT JOIN wards w ON w.ward = v.ward GROUP BY 1, 2 ORDER BY 1, 2
SELECT v.day, p.age, sum(v.fee * p.age) FROM visits v JOIN patients p ON p.id = v.patient GROUP BY 1, 2 ORDER BY 1 DESC, 2 LIMIT 70
SELECT day, sum(fee) FROM (SELECT day, fee FROM visits WHERE late UNION ALL SELECT day + 1, -fee FROM visits) u GROUP BY day ORDER BY day DESC NULLS LAST
