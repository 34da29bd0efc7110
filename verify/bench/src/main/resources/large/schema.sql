-- What the large set-up adds to the freight tables.
CREATE TABLE invoices (
  shipment_id BIGINT NOT NULL,      -- partitioned as shipment_events is; some shipments have none, and some several
  cents       INTEGER NOT NULL
) PARTITION BY HASH (shipment_id) PARTITIONS 800;

CREATE TABLE links (
  src       INTEGER NOT NULL,
  dst       INTEGER NOT NULL,
  minutes   INTEGER NOT NULL,
  long_haul BOOLEAN NOT NULL        -- the others stay within a region of 10,000 places
) PARTITION BY HASH (src) PARTITIONS 800;
