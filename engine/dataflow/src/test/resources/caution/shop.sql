CREATE TABLE orders (
  order_id BIGINT NOT NULL, placed_at TIMESTAMP NOT NULL, user_id INTEGER NOT NULL, channel VARCHAR NOT NULL, total DECIMAL(10,2), gift BOOLEAN NOT NULL
) PARTITION BY HASH (order_id) PARTITIONS 4;

CREATE TABLE order_lines (
  order_id BIGINT NOT NULL, product_id INTEGER NOT NULL, quantity INTEGER NOT NULL, price DECIMAL(10,2) NOT NULL
) PARTITION BY HASH (order_id) PARTITIONS 4;

-- Twice the partitions of orders.
CREATE TABLE payments (
  order_id BIGINT NOT NULL, paid_on DATE NOT NULL, method VARCHAR NOT NULL, amount DECIMAL(10,2) NOT NULL
) PARTITION BY HASH (order_id) PARTITIONS 8;

-- A narrower key than that of orders.
CREATE TABLE reviews (
  order_id INTEGER NOT NULL, product_id INTEGER NOT NULL, stars INTEGER NOT NULL
) PARTITION BY HASH (order_id) PARTITIONS 4;

CREATE TABLE products (
  product_id INTEGER NOT NULL, category VARCHAR NOT NULL
) PARTITION BY HASH (product_id) PARTITIONS 1;
