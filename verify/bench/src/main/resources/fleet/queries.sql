-- Kept back from all tuning: do not read these queries' plans or profiles to gain speed.

-- name: revenue  weight: 1  waits: barrier  kind: total
SELECT count(*), sum(price), max(km), count(late) FROM trips;

-- name: one_quarter  weight: 1  waits: barrier  kind: total
SELECT outcome, count(*), sum(price), sum(pallets) FROM trips WHERE started >= TIMESTAMP '2025-04-01 00:00:00' AND started < TIMESTAMP '2025-07-01 00:00:00' GROUP BY outcome;

-- name: by_month  weight: 1  waits: barrier  kind: total
SELECT extract(year FROM started), extract(month FROM started), sum(round(price * 1.2, 0)), count(*) FILTER (WHERE late > 30) FROM trips GROUP BY 1, 2;

-- name: thirst  weight: 1  waits: barrier  kind: total
/* Long fractions are compared to 12 digits. */ SELECT outcome, corr(km, diesel), stddev(km) FROM trips GROUP BY outcome;

-- name: late_bands  weight: 1  waits: barrier  kind: total
SELECT CASE WHEN late IS NULL THEN 'unknown' WHEN late < 10 THEN 'on time' WHEN late < 60 THEN 'late' ELSE 'very late' END, count(*), SUM(km) FROM trips GROUP BY 1;

-- name: active_clients  weight: 1  waits: barrier  kind: grouping
SELECT origin, count(DISTINCT client) AS n FROM trips GROUP BY origin ORDER BY n DESC, origin LIMIT 20;

-- name: lanes  weight: 1  waits: barrier  kind: grouping
SELECT origin, destination, count(*) AS n, sum(price), max(late) FROM trips GROUP BY 1, 2 ORDER BY n DESC, 1, 2 LIMIT 50;

-- name: best_clients  weight: 1  waits: barrier  kind: grouping
SELECT client, sum(price) AS paid, min(started) FROM trips GROUP BY client ORDER BY paid DESC, client LIMIT 20;

-- name: busy_days  weight: 1  waits: barrier  kind: grouping
SELECT count(*) FROM (SELECT truck, CAST(started AS DATE) FROM trips GROUP BY 1, 2 HAVING sum(pallets) > 60) AS d;

-- name: median_late  weight: 1  waits: barrier  kind: grouping
SELECT outcome, pallets, percentile_disc(0.5) WITHIN GROUP (ORDER BY late) FROM trips GROUP BY 1, 2;

-- name: drivers  weight: 1  waits: barrier  kind: text
SELECT driver, count(*) AS n, SUM(km), max(cargo) FROM trips GROUP BY driver ORDER BY n DESC, driver LIMIT 20;

-- name: cargoes  weight: 1  waits: barrier  kind: text
SELECT cargo, sum(pallets) AS n FROM trips WHERE outcome <> 'outcome-1' GROUP BY cargo ORDER BY n DESC, cargo LIMIT 20;

-- name: frozen  weight: 1  waits: barrier  kind: text
SELECT count(*), count(DISTINCT driver) FROM trips WHERE cargo LIKE '%frozen%fish%';

-- name: first_words  weight: 1  waits: barrier  kind: text
SELECT upper(split_part(cargo, ' ', 1)), count(*) FROM trips GROUP BY 1;

-- name: dearest  weight: 1  waits: barrier  kind: text
SELECT trip, driver, cargo, price FROM trips WHERE pallets > 20 ORDER BY price DESC, trip LIMIT 100;

-- name: by_country  weight: 1  waits: barrier  kind: join
SELECT a.country, b.country, count(*), sum(price) FROM trips JOIN towns a ON a.town = origin JOIN towns b ON b.town = destination GROUP BY 1, 2;

-- name: by_trade  weight: 1  waits: barrier  kind: join
SELECT trade, count(*), sum(price) FROM trips JOIN clients USING (client) WHERE since < DATE '2020-01-01' GROUP BY trade;

-- name: old_trucks  weight: 1  waits: barrier  kind: join
SELECT model, country, count(*), SUM(km) FROM trips JOIN trucks USING (truck) JOIN clients USING (client) JOIN towns USING (town) WHERE built < 2012 AND trade = 'trade-3' GROUP BY 1, 2;

-- name: idle_clients  weight: 1  waits: barrier  kind: join
SELECT trade, count(*) FROM clients c WHERE NOT EXISTS (SELECT 1 FROM trips t WHERE t.client = c.client AND t.started >= TIMESTAMP '2026-01-01 00:00:00') GROUP BY trade;

-- name: dear_trips  weight: 1  waits: barrier  kind: join
SELECT count(*) FROM trips t WHERE price * 2 > (SELECT max(price) FROM trips o WHERE o.origin = t.origin);

-- name: latest  weight: 1  waits: barrier  kind: window
SELECT outcome, count(*) FROM (SELECT outcome, row_number() OVER (PARTITION BY truck ORDER BY started DESC, trip) AS n FROM trips) AS r WHERE n = 1 GROUP BY outcome;

-- name: empty_legs  weight: 1  waits: barrier  kind: window
SELECT count(*) FROM (SELECT origin, lag(destination) OVER (PARTITION BY truck ORDER BY started, trip) AS was FROM trips) AS r WHERE origin <> was;
