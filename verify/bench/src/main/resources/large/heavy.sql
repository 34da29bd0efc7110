-- The heavy queries of the large set-up. The first sixteen are the ones that run at once.
-- Most end in a sum of remainders, which depends on every row and cannot be pushed beneath the step that is measured.
-- No answer depends on how ties are broken. Kinds that the benchmark treats specially:
--   local      by the partition key, so it should shuffle nothing
--   delivered  the result is large
--   stored     the result is a table

-- name: sessions  weight: 1  waits: barrier  kind: local
SELECT COUNT(*), SUM((shipment_id * 31 + session * depot_id) % ${900000..999999}) FROM (
  SELECT shipment_id, depot_id, SUM(starts) OVER (PARTITION BY shipment_id ORDER BY event_time) AS session FROM (
    SELECT shipment_id, event_time, depot_id,
      CASE WHEN event_time <= lag(event_time) OVER (PARTITION BY shipment_id ORDER BY event_time) + INTERVAL '${200..600}' MINUTE THEN 0 ELSE 1 END AS starts
    FROM shipment_events) a) b;

-- name: latest_per_customer  weight: 1  waits: barrier  kind: window
SELECT COUNT(*), SUM((customer_id + shipment_id * 31) % ${900000..999999}) FROM (
  SELECT customer_id, shipment_id, row_number() OVER (PARTITION BY customer_id ORDER BY event_time DESC, shipment_id) AS n FROM shipment_events) a
WHERE n = 1;

-- name: top_per_depot  weight: 1  waits: barrier  kind: window
SELECT COUNT(*), SUM((depot_id + shipment_id * n) % ${900000..999999}) FROM (
  SELECT depot_id, shipment_id, row_number() OVER (PARTITION BY depot_id ORDER BY charge DESC, shipment_id) AS n FROM shipment_events) a
WHERE n <= ${5..20};

-- name: median_per_sensor  weight: 1  waits: barrier  kind: local
-- The ten busy sensors are left out, since a hot key may be shuffled.
SELECT COUNT(*), SUM((sensor_id + CAST(2 * middle AS BIGINT) * 31) % ${900000..999999}) FROM (
  SELECT sensor_id, median(shipment_id) AS middle FROM sensor_events WHERE sensor_id >= 10 GROUP BY sensor_id) a;

-- name: distinct_keys  weight: 1  waits: barrier  kind: distinct
SELECT carrier, COUNT(DISTINCT shipment_id), COUNT(DISTINCT customer_id) FROM shipment_events WHERE depot_id <> ${1000..40000} GROUP BY carrier;

-- name: join_events  weight: 1  waits: barrier  kind: join
SELECT COUNT(*), SUM((e.customer_id + s.sensor_id * 31 + s.battery_pct * e.depot_id) % ${900000..999999})
FROM shipment_events e JOIN sensor_events s ON s.shipment_id = e.shipment_id WHERE e.status = 'delivered';

-- name: anti_join  weight: 1  waits: barrier  kind: join
SELECT COUNT(*), SUM((e.shipment_id * 31 + e.depot_id) % ${900000..999999}) FROM shipment_events e
WHERE NOT EXISTS (SELECT 1 FROM sensor_events s WHERE s.shipment_id = e.shipment_id AND s.battery_pct < ${45..55});

-- name: sort_under_offset  weight: 1  waits: barrier  kind: sort
SELECT COUNT(*), SUM((shipment_id * 31 + sensor_id) % ${900000..999999}) FROM (
  SELECT shipment_id, sensor_id FROM sensor_events ORDER BY shock_g, shipment_id, sensor_id OFFSET {half of the readings}) a;

-- name: create_table_as  weight: 1  waits: barrier  kind: stored
-- A stored result has the name of its query and these three columns. It is read back once the clock has stopped.
CREATE TABLE create_table_as PARTITION BY HASH (customer_id) PARTITIONS 32 AS
SELECT shipment_id, customer_id, depot_id FROM shipment_events WHERE (shipment_id + depot_id) % 2 = ${0..1};

-- name: reach_with_origin  weight: 1  waits: barrier  kind: recursion
-- It finds about as many pairs as there are links.
WITH RECURSIVE reach(origin, place) AS (
  SELECT src, src FROM links WHERE src % 2300 = ${0..2299}
  UNION
  SELECT r.origin, l.dst FROM reach r JOIN links l ON l.src = r.place WHERE NOT l.long_haul)
SELECT COUNT(*), SUM((CAST(origin AS BIGINT) * 31 + place) % ${900000..999999}) FROM reach;

-- name: shortest_paths  weight: 1  waits: barrier  kind: recursion
WITH RECURSIVE best(place, minutes) USING KEY (place, min(minutes)) AS (
  SELECT src, 0 FROM links WHERE src BETWEEN ${100..2000} AND ${100..2000} + 4
  UNION
  SELECT l.dst, b.minutes + l.minutes FROM best b JOIN links l ON l.src = b.place)
SELECT COUNT(*), SUM((CAST(place AS BIGINT) * minutes) % ${900000..999999}) FROM best;

-- name: group_by_shipment  weight: 1  waits: barrier  kind: local
SELECT COUNT(*), SUM((shipment_id * events + depots) % ${900000..999999}) FROM (
  SELECT shipment_id, COUNT(*) AS events, SUM(depot_id) AS depots FROM shipment_events GROUP BY shipment_id) a;

-- name: join_by_shipment  weight: 1  waits: barrier  kind: local
SELECT COUNT(*), SUM((e.shipment_id + i.cents * 31 + e.depot_id) % ${900000..999999}) FROM shipment_events e JOIN invoices i ON i.shipment_id = e.shipment_id;

-- name: many_groups  weight: 1  waits: barrier  kind: grouping
SELECT COUNT(*), SUM((CAST(customer_id AS BIGINT) * depot_id + events * pieces) % ${900000..999999}) FROM (
  SELECT customer_id, depot_id, COUNT(*) AS events, SUM(pieces) AS pieces FROM shipment_events GROUP BY customer_id, depot_id) a;

-- name: lag_by_shipment  weight: 1  waits: barrier  kind: window
SELECT COUNT(*), SUM((shipment_id + sensor_id * 31 + coalesce(previous, -1) * 17) % ${900000..999999}) FROM (
  SELECT shipment_id, sensor_id, lag(sensor_id) OVER (PARTITION BY shipment_id ORDER BY reading_time, sensor_id) AS previous FROM sensor_events) a;

-- name: window_of_all  weight: 1  waits: barrier  kind: window
SELECT COUNT(*), SUM((n * 31 + running + shipment_id) % ${900000..999999}) FROM (
  SELECT shipment_id, rank() OVER w AS n, SUM(battery_pct) OVER w AS running FROM sensor_events WINDOW w AS (ORDER BY shipment_id, sensor_id)) a;

-- name: window_hot_key  weight: 1  waits: barrier  kind: window
-- One key holds half of the rows.
SELECT COUNT(*), SUM((n * 31 + shipment_id + sensor_id) % ${900000..999999}) FROM (
  SELECT shipment_id, sensor_id,
    row_number() OVER (PARTITION BY CASE WHEN shipment_id % 2 = ${0..1} THEN -1 ELSE sensor_id END ORDER BY shipment_id, sensor_id) AS n
  FROM sensor_events) a;

-- name: median_of_all  weight: 1  waits: barrier  kind: percentile
-- Whole numbers, so that the midpoint is the same however it is worked out. Nearly all differ.
SELECT median(CAST(shipment_id * ${900..1100} + sensor_id AS DOUBLE PRECISION)) FROM sensor_events;

-- name: quartiles  weight: 1  waits: barrier  kind: percentile
SELECT firmware, percentile_disc(0.25) WITHIN GROUP (ORDER BY shipment_id * ${90..110} + battery_pct),
  percentile_disc(0.75) WITHIN GROUP (ORDER BY temperature_c)
FROM sensor_events GROUP BY firmware;

-- name: distinct_on  weight: 1  waits: barrier  kind: distinct
SELECT COUNT(*), SUM((shipment_id * 31 + sensor_id) % ${900000..999999}) FROM (
  SELECT DISTINCT ON (shipment_id) shipment_id, sensor_id FROM sensor_events ORDER BY shipment_id, reading_time DESC, sensor_id) a;

-- name: sort_delivered  weight: 1  waits: barrier  kind: delivered
-- A tenth of the readings reach the client, in order.
SELECT shipment_id, sensor_id FROM sensor_events WHERE battery_pct BETWEEN ${0..90} AND ${0..90} + 9 ORDER BY sensor_id DESC, shipment_id;

-- name: except_all  weight: 1  waits: barrier  kind: set
SELECT COUNT(*), SUM((shipment_id * 31 + part) % ${900000..999999}) FROM (
  SELECT shipment_id, battery_pct % 4 AS part FROM sensor_events
  EXCEPT ALL
  SELECT shipment_id, depot_id % 4 FROM shipment_events WHERE depot_id < ${200..250}) a;

-- name: intersect_all  weight: 1  waits: barrier  kind: set
SELECT COUNT(*), SUM((shipment_id * 31 + part) % ${900000..999999}) FROM (
  SELECT shipment_id, battery_pct % 4 AS part FROM sensor_events
  INTERSECT ALL
  SELECT shipment_id, depot_id % 4 FROM shipment_events WHERE depot_id < ${200..250}) a;

-- name: inner_small  weight: 1  waits: barrier  kind: join
-- In these joins the small side is 4,000 rows, both sides have rows with no match, and neither side is partitioned by the key.
SELECT COUNT(*), SUM((coalesce(s.shipment_id, -1) * 31 + coalesce(c.id * c.size, -1)) % ${900000..999999})
FROM (SELECT customer_id * ${3..4} AS id, length(name) AS size FROM customers WHERE tier = 'gold') c JOIN sensor_events s ON s.sensor_id + 1 = c.id;

-- name: left_small_right  weight: 1  waits: barrier  kind: join
SELECT COUNT(*), SUM((coalesce(s.shipment_id, -1) * 31 + coalesce(c.id * c.size, -1)) % ${900000..999999})
FROM sensor_events s LEFT JOIN (SELECT customer_id * ${3..4} AS id, length(name) AS size FROM customers WHERE tier = 'gold') c ON s.sensor_id + 1 = c.id;

-- name: left_small_left  weight: 1  waits: barrier  kind: join
SELECT COUNT(*), SUM((coalesce(s.shipment_id, -1) * 31 + coalesce(c.id * c.size, -1)) % ${900000..999999})
FROM (SELECT customer_id * ${3..4} AS id, length(name) AS size FROM customers WHERE tier = 'gold') c LEFT JOIN sensor_events s ON s.sensor_id + 1 = c.id;

-- name: full_small  weight: 1  waits: barrier  kind: join
SELECT COUNT(*), SUM((coalesce(s.shipment_id, -1) * 31 + coalesce(c.id * c.size, -1)) % ${900000..999999})
FROM (SELECT customer_id * ${3..4} AS id, length(name) AS size FROM customers WHERE tier = 'gold') c FULL JOIN sensor_events s ON s.sensor_id + 1 = c.id;

-- name: semi_small_right  weight: 1  waits: barrier  kind: join
SELECT COUNT(*), SUM((s.shipment_id * 31 + s.sensor_id) % ${900000..999999}) FROM sensor_events s
WHERE EXISTS (SELECT 1 FROM (SELECT customer_id * ${3..4} AS id, length(name) AS size FROM customers WHERE tier = 'gold') c WHERE c.id = s.sensor_id + 1);

-- name: semi_small_left  weight: 1  waits: barrier  kind: join
SELECT COUNT(*), SUM((c.id * c.size) % ${900000..999999}) FROM (SELECT customer_id * ${3..4} AS id, length(name) AS size FROM customers WHERE tier = 'gold') c
WHERE EXISTS (SELECT 1 FROM sensor_events s WHERE s.shipment_id % 1000003 = c.id AND s.battery_pct < s.sensor_id % 3);

-- name: anti_small_right  weight: 1  waits: barrier  kind: join
SELECT COUNT(*), SUM((s.shipment_id * 31 + s.sensor_id) % ${900000..999999}) FROM sensor_events s
WHERE NOT EXISTS (SELECT 1 FROM (SELECT customer_id * ${3..4} AS id, length(name) AS size FROM customers WHERE tier = 'gold') c WHERE c.id = s.sensor_id + 1);

-- name: anti_small_left  weight: 1  waits: barrier  kind: join
SELECT COUNT(*), SUM((c.id * c.size) % ${900000..999999}) FROM (SELECT customer_id * ${3..4} AS id, length(name) AS size FROM customers WHERE tier = 'gold') c
WHERE NOT EXISTS (SELECT 1 FROM sensor_events s WHERE s.shipment_id % 1000003 = c.id AND s.battery_pct < s.sensor_id % 3);

-- name: not_in_large  weight: 1  waits: barrier  kind: join
SELECT COUNT(*), SUM((c.id * c.size) % ${900000..999999}) FROM (SELECT customer_id * ${3..4} AS id, length(name) AS size FROM customers WHERE tier = 'gold') c
WHERE c.id NOT IN (SELECT shipment_id * 2 + battery_pct % 2 FROM sensor_events);

-- name: band_join  weight: 1  waits: barrier  kind: join
-- No equal keys.
SELECT COUNT(*), SUM((s.shipment_id * b.low) % ${900000..999999})
FROM generate_series(0, 100, 25) b(low) JOIN sensor_events s ON s.battery_pct >= b.low AND s.battery_pct < b.low + ${20..30};

-- name: calendar  weight: 1  waits: barrier  kind: join
SELECT CAST(c.d AS DATE), COUNT(e.shipment_id), SUM((e.shipment_id * 31 + e.depot_id) % ${900000..999999})
FROM generate_series(TIMESTAMP '2025-12-25', TIMESTAMP '2026-04-07', INTERVAL '1' DAY) c(d)
LEFT JOIN shipment_events e ON CAST(e.event_time AS DATE) = CAST(c.d AS DATE) GROUP BY CAST(c.d AS DATE);

-- name: union_constant  weight: 1  waits: barrier  kind: grouping
SELECT COUNT(*), SUM((shipment_id * readings) % ${900000..999999}) FROM (
  SELECT shipment_id, COUNT(*) AS readings FROM (SELECT shipment_id FROM sensor_events UNION ALL SELECT 0) a GROUP BY shipment_id) b;

-- name: insert_select  weight: 1  waits: barrier  kind: stored
INSERT INTO insert_select SELECT shipment_id, sensor_id, battery_pct + ${0..1000} FROM sensor_events;

-- name: sealed_totals  weight: 1  waits: sealed  kind: delivered
SELECT shipment_id, SUM(charge) FROM shipment_events GROUP BY shipment_id HAVING SUM(charge) > ${15000..17000};

-- name: sealed_window  weight: 1  waits: sealed  kind: delivered
SELECT shipment_id, n FROM (
  SELECT shipment_id, row_number() OVER (PARTITION BY shipment_id ORDER BY event_time) AS n FROM shipment_events) a
WHERE n = ${16..17};
