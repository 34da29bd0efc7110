-- Each query is followed by the texts of its parameters, which are sent without types.
SELECT id, f / $1, id / $1 FROM a ; 2
SELECT $1::numeric, id / $1 FROM a ; 2
SELECT count(*) FROM a WHERE f > $1 - 2 + f - f AND id / $1 > 1 ; 2
SELECT count(*) FROM a WHERE f < $1 AND id / $1 > 1 ; 2
SELECT count(*) FROM a WHERE ts >= $1 AND dt >= $1 ; 2026-01-01 10:00
SELECT count(*) FROM a WHERE f > $1 OR id > $1 * 20 OR k > $1 ; 1.5
SELECT count(*) FROM a WHERE dt >= $1 AND dt < $1 + 2 ; 2026-01-02
SELECT count(*) FROM a WHERE ts >= $1 AND ts < $1 + interval '1 day' ; 2026-01-01
SELECT count(*) FROM a WHERE dt BETWEEN $1 AND $1 + 1 ; 2026-01-02
SELECT count(*) FROM a WHERE $1 BETWEEN f AND k ; 1.5
SELECT id, d * $1, k < $1 FROM a ; 1.125
SELECT id, CASE WHEN f > $1 THEN $1 ELSE 0 END FROM a ; 0.75
SELECT id, t || $1, $1::int FROM a ; 007
SELECT id, substring(t FROM $1) FROM a WHERE t ~ $1 ; [ab]
SELECT id FROM a WHERE t LIKE $1 OR t SIMILAR TO $1 ; a%
-- Of a function's forms, PostgreSQL's choice is taken.
SELECT date($1) ; 2026-01-01 23:00-05
SELECT round($1, 2)::text, trunc($1, 1)::text ; 12345678901234567.891
SELECT round($1, 2)::text ; 1.005
SELECT overlay($1 PLACING 'ab'::bytea FROM 2) ; \x01020304
SELECT substring('a2b'::text FROM $1) ; 2
SELECT make_timestamp(2026, 1, 1, 0, 0, $1) ; 1.5
SELECT make_interval(0, 0, 0, $1), $1 / 2 ; 3
SELECT id, ($1, interval '1 day') OVERLAPS (ts, interval '1 hour') FROM a ; 2026-01-01 10:00
SELECT ($1, interval '1 hour') OVERLAPS (date '2026-01-02', date '2026-01-03') ; 2026-01-01 23:30
SELECT bool_and($1) FROM a ; true
SELECT time '12:00' || $1 ; {}
-- The select list comes before WHERE and GROUP BY, and after FROM.
SELECT id, f / $1 FROM a WHERE id / $1 > 1 ; 2
SELECT id, id / $1 FROM a WHERE f < $1 ; 2
SELECT id, dt - $1 FROM a WHERE dt < $1 + 2 ; 2026-01-01
SELECT max(f) / $1, sum(id / $1) FROM a ; 2
SELECT id / $1, count(*) FROM a WHERE f < $1 GROUP BY id / $1 ; 2
SELECT a.id / $1 FROM a JOIN c ON c.f < $1 AND c.id = a.id ; 2
SELECT id FROM a WHERE EXISTS (SELECT 1 FROM c WHERE c.f < $1) AND id / $1 = 1 ; 2
WITH w AS (SELECT id FROM a WHERE f < $1) SELECT id / $1 FROM w ; 2
SELECT f / $1 FROM c UNION ALL SELECT id / $1 FROM c ; 2
SELECT id FROM a WHERE id / $1 < 3 ORDER BY id LIMIT $1 ; 3
-- One type may follow from another.
SELECT id, f / $1, $2 / $1, id / $2 FROM a WHERE id > $2 ; 2 ; 4
SELECT count(*) FROM a WHERE dt >= $1 AND $2 > $1 AND dt < $2 + 1 ; 2026-01-02 ; 2026-01-03
SELECT count(*) FROM a WHERE k = $1 OR $1 IS NULL ; 1
SELECT round($1, 2)::text ; NaN
SELECT substring('abcdef'::text, $1, $2) ; %#"c_#"% ; #
SELECT substring('abcdef'::text FROM $1 FOR $2) ; 2 ; 3
SELECT substring('abcdef'::text, $1, 2), substr('abcdef', $2, $3) ; 2 ; 3 ; 1
