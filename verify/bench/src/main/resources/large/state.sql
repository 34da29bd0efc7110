-- One query for each kind of operator, over 56 bytes for each event: a 32-byte tag and three BIGINTs.
-- {shipments} sets the size. In the hot ones, one key holds half of the rows.

-- name: state_grouping  weight: 1  waits: barrier  kind: state
SELECT COUNT(*), SUM((ascii(tag) * a + b + c) % ${900000..999999}) FROM (
  SELECT tag, MAX(a) AS a, MAX(b) AS b, MAX(c) AS c FROM (SELECT md5(CAST(shipment_id * 50000 + depot_id AS VARCHAR)) AS tag, shipment_id AS a, CAST(depot_id AS BIGINT) AS b, CAST(customer_id AS BIGINT) AS c
    FROM shipment_events WHERE shipment_id < {shipments}) r GROUP BY tag) g;

-- name: state_distinct_hot  weight: 1  waits: barrier  kind: state
SELECT COUNT(*), SUM((c + tags * 31) % ${900000..999999}) FROM (
  SELECT c, COUNT(DISTINCT tag) AS tags FROM (SELECT md5(CAST(shipment_id * 50000 + depot_id AS VARCHAR)) AS tag, shipment_id AS a, CAST(depot_id AS BIGINT) AS b, CAST(CASE WHEN shipment_id % 2 = 0 THEN -1 ELSE customer_id END AS BIGINT) AS c
    FROM shipment_events WHERE shipment_id < {shipments}) r GROUP BY c) g;

-- name: state_join  weight: 1  waits: barrier  kind: state
SELECT COUNT(*), SUM((x.a + y.b * x.b + y.a * 31 + y.c + x.c) % ${900000..999999}) FROM (SELECT md5(CAST(shipment_id * 50000 + depot_id AS VARCHAR)) AS tag, shipment_id AS a, CAST(depot_id AS BIGINT) AS b, CAST(customer_id AS BIGINT) AS c
    FROM shipment_events WHERE shipment_id < {shipments}) x
JOIN (SELECT md5(CAST(shipment_id * 50000 + depot_id AS VARCHAR)) AS tag, shipment_id AS a, CAST(depot_id AS BIGINT) AS b, CAST(customer_id AS BIGINT) AS c
    FROM shipment_events WHERE shipment_id < {shipments}) y ON y.tag = x.tag;

-- name: state_join_hot  weight: 1  waits: barrier  kind: state
SELECT COUNT(*), SUM((coalesce(ascii(y.tag) * y.a + y.b, 0) + x.customer_id) % ${900000..999999}) FROM (SELECT DISTINCT customer_id - 1 AS customer_id FROM shipment_events) x
FULL JOIN (SELECT md5(CAST(shipment_id * 50000 + depot_id AS VARCHAR)) AS tag, shipment_id AS a, CAST(depot_id AS BIGINT) AS b, CAST(CASE WHEN shipment_id % 2 = 0 THEN -1 ELSE customer_id END AS BIGINT) AS c
    FROM shipment_events WHERE shipment_id < {shipments}) y ON y.c = x.customer_id;

-- name: state_window  weight: 1  waits: barrier  kind: state
SELECT COUNT(*), SUM((n * 31 + a + b) % ${900000..999999}) FROM (
  SELECT a, b, rank() OVER (PARTITION BY c ORDER BY tag) AS n FROM (SELECT md5(CAST(shipment_id * 50000 + depot_id AS VARCHAR)) AS tag, shipment_id AS a, CAST(depot_id AS BIGINT) AS b, CAST(customer_id AS BIGINT) AS c
    FROM shipment_events WHERE shipment_id < {shipments}) r) w;

-- name: state_window_hot  weight: 1  waits: barrier  kind: state
SELECT COUNT(*), SUM((n * 31 + a + b) % ${900000..999999}) FROM (
  SELECT a, b, rank() OVER (PARTITION BY c ORDER BY tag) AS n FROM (SELECT md5(CAST(shipment_id * 50000 + depot_id AS VARCHAR)) AS tag, shipment_id AS a, CAST(depot_id AS BIGINT) AS b, CAST(CASE WHEN shipment_id % 2 = 0 THEN -1 ELSE customer_id END AS BIGINT) AS c
    FROM shipment_events WHERE shipment_id < {shipments}) r) w;

-- name: state_percentile_hot  weight: 1  waits: barrier  kind: state
SELECT COUNT(*), SUM((c + ascii(middle) * 31 + ascii(reverse(middle))) % ${900000..999999}) FROM (
  SELECT c, percentile_disc(0.5) WITHIN GROUP (ORDER BY tag) AS middle FROM (SELECT md5(CAST(shipment_id * 50000 + depot_id AS VARCHAR)) AS tag, shipment_id AS a, CAST(depot_id AS BIGINT) AS b, CAST(CASE WHEN shipment_id % 2 = 0 THEN -1 ELSE customer_id END AS BIGINT) AS c
    FROM shipment_events WHERE shipment_id < {shipments}) r GROUP BY c) g;

-- name: state_sort  weight: 1  waits: barrier  kind: state
SELECT COUNT(*), SUM((a * 31 + b + c) % ${900000..999999}) FROM (
  SELECT * FROM (SELECT md5(CAST(shipment_id * 50000 + depot_id AS VARCHAR)) AS tag, shipment_id AS a, CAST(depot_id AS BIGINT) AS b, CAST(customer_id AS BIGINT) AS c
    FROM shipment_events WHERE shipment_id < {shipments}) r ORDER BY tag, a, b, c OFFSET {shipments}) s;

-- name: state_except_all  weight: 1  waits: barrier  kind: state
SELECT COUNT(*), SUM((ascii(tag) * a + b + c) % ${900000..999999}) FROM (
  SELECT * FROM (SELECT md5(CAST(shipment_id * 50000 + depot_id AS VARCHAR)) AS tag, shipment_id AS a, CAST(depot_id AS BIGINT) AS b, CAST(customer_id AS BIGINT) AS c
    FROM shipment_events WHERE shipment_id < {shipments}) x
  EXCEPT ALL
  SELECT * FROM (SELECT md5(CAST(shipment_id * 50000 + depot_id AS VARCHAR)) AS tag, shipment_id AS a, CAST(depot_id AS BIGINT) AS b, CAST(customer_id AS BIGINT) AS c
    FROM shipment_events WHERE shipment_id < {shipments} AND depot_id % 4 = 0) y) e;
