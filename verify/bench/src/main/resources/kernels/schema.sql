-- No table has a partition key, so every large grouping and join is shuffled.

CREATE TABLE facts (
    amount INTEGER, few INTEGER, sparse BIGINT, dense INTEGER, code TEXT, address TEXT, price DECIMAL(12,2), discount DECIMAL(4,2)
);

CREATE TABLE weights (sparse BIGINT, weight INTEGER);

CREATE TABLE clicks (
    visitor BIGINT, device INTEGER, region INTEGER, day DATE, page TEXT, referrer TEXT, phrase TEXT, title TEXT, width INTEGER, seconds DOUBLE PRECISION
);
