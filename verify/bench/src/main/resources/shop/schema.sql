-- A web shop. Keys are text, and no two tables are partitioned alike, so every join moves rows.
CREATE TABLE order_lines (
  order_code VARCHAR NOT NULL,
  sku        VARCHAR NOT NULL,
  quantity   INTEGER NOT NULL,
  price      DECIMAL(10,2) NOT NULL,
  discount   DOUBLE PRECISION
) PARTITION BY HASH (sku) PARTITIONS 128;

CREATE TABLE orders (
  order_code VARCHAR NOT NULL,
  email      VARCHAR NOT NULL,
  placed     DATE NOT NULL,
  channel    VARCHAR NOT NULL
) PARTITION BY HASH (order_code) PARTITIONS 96;

CREATE TABLE visits (
  visit_code VARCHAR NOT NULL,
  email      VARCHAR,             -- NULL unless signed in
  page       VARCHAR NOT NULL,
  country    VARCHAR NOT NULL,
  millis     INTEGER NOT NULL
) PARTITION BY HASH (visit_code) PARTITIONS 200;

CREATE TABLE shoppers (
  email VARCHAR NOT NULL,
  city  VARCHAR NOT NULL,
  age   INTEGER NOT NULL
) PARTITION BY HASH (email) PARTITIONS 32;

CREATE TABLE products (
  sku      VARCHAR NOT NULL,
  category VARCHAR NOT NULL
) PARTITION BY HASH (sku) PARTITIONS 4;
