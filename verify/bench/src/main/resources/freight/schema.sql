-- Harrowgate Freight's tables, in Tideline's DDL.
CREATE TABLE shipment_events (
  shipment_id   BIGINT NOT NULL,
  event_time    TIMESTAMP NOT NULL,
  customer_id   INTEGER NOT NULL,
  carrier       VARCHAR NOT NULL,
  depot_id      INTEGER NOT NULL,
  status        VARCHAR NOT NULL,
  pieces        INTEGER NOT NULL,
  weight_kg     DOUBLE PRECISION,
  charge        DECIMAL(12,2),      -- negative for refunds
  delay_minutes INTEGER
) PARTITION BY HASH (shipment_id) PARTITIONS 800;

CREATE TABLE sensor_events (
  sensor_id     INTEGER NOT NULL,   -- a few sensors are far busier than the rest
  reading_time  TIMESTAMP NOT NULL,
  shipment_id   BIGINT NOT NULL,
  firmware      VARCHAR NOT NULL,
  temperature_c DOUBLE PRECISION,
  shock_g       DOUBLE PRECISION,
  battery_pct   INTEGER
) PARTITION BY HASH (sensor_id) PARTITIONS 800;

CREATE TABLE route_legs (
  src     INTEGER NOT NULL,
  dst     INTEGER NOT NULL,
  carrier VARCHAR NOT NULL,
  minutes INTEGER NOT NULL,
  active  BOOLEAN NOT NULL
) PARTITION BY HASH (src) PARTITIONS 800;

CREATE TABLE depots (
  depot_id INTEGER NOT NULL,
  name     VARCHAR NOT NULL,
  region   VARCHAR NOT NULL
) PARTITION BY HASH (depot_id) PARTITIONS 1;

CREATE TABLE customers (
  customer_id INTEGER NOT NULL,
  name        VARCHAR NOT NULL,
  tier        VARCHAR NOT NULL
) PARTITION BY HASH (customer_id) PARTITIONS 8;
