-- A haulier's trips, with its customers, trucks and towns. None has a partition key.

CREATE TABLE trips (
    trip BIGINT, started TIMESTAMP, truck INTEGER, driver TEXT, origin INTEGER, destination INTEGER, client BIGINT, cargo TEXT,
    km DOUBLE PRECISION, diesel DOUBLE PRECISION, price DECIMAL(10,2), pallets SMALLINT, late INTEGER, outcome TEXT
);

CREATE TABLE clients (client BIGINT, company TEXT, trade TEXT, town INTEGER, since DATE);

CREATE TABLE trucks (truck INTEGER, model TEXT, built INTEGER, axles SMALLINT);

CREATE TABLE towns (town INTEGER, town_name TEXT, country TEXT);
