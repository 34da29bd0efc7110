-- A customer portal's requests, and the scans of parcels with three tables to join them to. None has a partition key.

CREATE TABLE requests (
    request_id BIGINT, seen_at TIMESTAMP, seen_on DATE, site INTEGER, ip INTEGER, area INTEGER, account BIGINT, campaign SMALLINT,
    screen SMALLINT, handset TEXT, engine SMALLINT, terms TEXT, url TEXT, came_from TEXT, heading TEXT, url_hash BIGINT,
    is_reload SMALLINT, is_link SMALLINT, channel SMALLINT
);

CREATE TABLE scans (
    hub TEXT, lane TEXT, label TEXT, dock INTEGER, belt INTEGER, cage INTEGER, tries INTEGER, items INTEGER, kilos DOUBLE PRECISION, parcel INTEGER
);

CREATE TABLE docks (dock INTEGER, dock_name TEXT, height DOUBLE PRECISION);

CREATE TABLE cages (cage INTEGER, label TEXT, maker TEXT, tare DOUBLE PRECISION);

CREATE TABLE parcels (parcel INTEGER, service TEXT, litres DOUBLE PRECISION, fee DECIMAL(10,2));
