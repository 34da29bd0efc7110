SELECT pg_catalog.position('abc', 'c'), position('c' IN 'abc')
SELECT width_bucket(5, NULL, 2, 4), width_bucket(-5, 0, NULL, 4), width_bucket(-5.0, 0, 3, NULL::int), width_bucket(NULL, 0, 3, 2), width_bucket(1, 0, 3, 2)
SELECT to_char(DATE '2026-03-05', ''), to_char(DATE '2026-03-05', '""'), to_char(DATE '0005-06-01 BC', 'IYYY YYYY YY'), to_char(DATE '0001-01-01', 'iyyy-iw')
SELECT to_char(t, 'YYYY IYYY YY Q MM Mon Month IW DDD DD Dy Day HH24 HH12 HH AM MI SS MS US "at" -- yyyy-MM-dd') FROM generate_series(TIMESTAMP '2025-12-27 00:01:02.003456', '2027-01-05', '173 hours') t
