-- One ratio is one value, whether it is an average or a quotient.
SELECT avg(late) >= 1 / 3.0, avg(late) < 1 / 3.0, avg(1 - late) > 2 / 3.0, sum(lost) / sum(sent) >= 1 / 3.0, sum(lost) / sum(sent) = avg(late) FROM parcels
SELECT avg(charge) = sum(charge) / count(charge), avg(lost) = sum(lost) / count(*), avg(late) = 1.0 * sum(late) / count(*), avg(late) - 1 / 3.0 = 0 FROM parcels
SELECT carrier FROM parcels GROUP BY carrier HAVING avg(late) > (SELECT sum(lost) / sum(sent) FROM parcels)
SELECT count(*) FROM (SELECT avg(late) FROM parcels UNION SELECT 1 / 3.0 UNION SELECT sum(lost) / sum(sent) * 1.0 FROM parcels) r
SELECT count(*) FROM (SELECT avg(late) AS r FROM parcels) a JOIN (SELECT sum(late)::numeric / count(*) AS r FROM parcels) b USING (r)
SELECT n % 7, avg(n * n) = sum(n * n)::numeric / count(*), avg(n / 100.0) = sum(n / 100.0) / count(*) FROM generate_series(1, 45) n GROUP BY 1
-- Constants that make a quotient tiny also give it further digits.
SELECT round(1e-20 / 3 * 1e28), round(late / 3e15 * 1e23), round(charge / 7e20 * 1e28), round(1e-15 / charge * 1e22), 9223372036854775807 / 1e13 > lost FROM parcels
