-- Chains of one to four groupings, each coarser than the one inside it.
-- A maximum of maxima is one maximum, so those fuse. Sums and maxima that take turns do not.

-- name: fusable_1  weight: 1  waits: barrier  kind: fusable
SELECT carrier, MAX(delay_minutes) AS minutes FROM shipment_events WHERE status = 'held' AND pieces > ${0..5}
GROUP BY carrier;

-- name: fusable_2  weight: 1  waits: barrier  kind: fusable
SELECT carrier, MAX(minutes) AS minutes FROM (
  SELECT carrier, pieces, MAX(delay_minutes) AS minutes FROM shipment_events WHERE status = 'held' AND pieces > ${0..5}
  GROUP BY carrier, pieces) a
GROUP BY carrier;

-- name: fusable_3  weight: 1  waits: barrier  kind: fusable
SELECT carrier, MAX(minutes) AS minutes FROM (
  SELECT carrier, pieces, MAX(minutes) AS minutes FROM (
    SELECT carrier, pieces, depot_id, MAX(delay_minutes) AS minutes FROM shipment_events WHERE status = 'held' AND pieces > ${0..5}
    GROUP BY carrier, pieces, depot_id) a
  GROUP BY carrier, pieces) b
GROUP BY carrier;

-- name: fusable_4  weight: 1  waits: barrier  kind: fusable
SELECT carrier, MAX(minutes) AS minutes FROM (
  SELECT carrier, pieces, MAX(minutes) AS minutes FROM (
    SELECT carrier, pieces, depot_id, MAX(minutes) AS minutes FROM (
      SELECT carrier, pieces, depot_id, customer_id, MAX(delay_minutes) AS minutes FROM shipment_events WHERE status = 'held' AND pieces > ${0..5}
      GROUP BY carrier, pieces, depot_id, customer_id) a
    GROUP BY carrier, pieces, depot_id) b
  GROUP BY carrier, pieces) c
GROUP BY carrier;

-- name: unfusable_1  weight: 1  waits: barrier  kind: unfusable
SELECT carrier, SUM(delay_minutes) AS minutes FROM shipment_events WHERE status = 'held' AND pieces > ${0..5}
GROUP BY carrier;

-- name: unfusable_2  weight: 1  waits: barrier  kind: unfusable
SELECT carrier, MAX(minutes) AS minutes FROM (
  SELECT carrier, pieces, SUM(delay_minutes) AS minutes FROM shipment_events WHERE status = 'held' AND pieces > ${0..5}
  GROUP BY carrier, pieces) a
GROUP BY carrier;

-- name: unfusable_3  weight: 1  waits: barrier  kind: unfusable
SELECT carrier, SUM(minutes) AS minutes FROM (
  SELECT carrier, pieces, MAX(minutes) AS minutes FROM (
    SELECT carrier, pieces, depot_id, SUM(delay_minutes) AS minutes FROM shipment_events WHERE status = 'held' AND pieces > ${0..5}
    GROUP BY carrier, pieces, depot_id) a
  GROUP BY carrier, pieces) b
GROUP BY carrier;

-- name: unfusable_4  weight: 1  waits: barrier  kind: unfusable
SELECT carrier, MAX(minutes) AS minutes FROM (
  SELECT carrier, pieces, SUM(minutes) AS minutes FROM (
    SELECT carrier, pieces, depot_id, MAX(minutes) AS minutes FROM (
      SELECT carrier, pieces, depot_id, customer_id, SUM(delay_minutes) AS minutes FROM shipment_events WHERE status = 'held' AND pieces > ${0..5}
      GROUP BY carrier, pieces, depot_id, customer_id) a
    GROUP BY carrier, pieces, depot_id) b
  GROUP BY carrier, pieces) c
GROUP BY carrier;
