-- One statement to a line, in order.
CREATE TABLE route (id integer, stops text[], legs integer[], fees numeric(9,2)[], temps double precision[], seen timestamptz[])
INSERT INTO route VALUES (1, '{a,b,c}', '{3,1,2}', '{1.5,2.255}', '{0,NaN,-1.5}', '{2026-01-01 10:00+02}'), (2, '{}', '{}', '{}', '{}', '{}'), (3, NULL, NULL, NULL, NULL, NULL)
INSERT INTO route VALUES (4, ARRAY['a', NULL, '', 'NULL', 'x y', 'q"\', '{,}', E'\x01\x02', 'é𝄞'], ARRAY[NULL, -2147483648, 2147483647, 0, -1, 63, 64, -64, -65], ARRAY[1, NULL], '{-0,NaN,-1.5}', ARRAY[timestamptz '2026-07-01', NULL])
INSERT INTO route SELECT id + 10, ARRAY[t, t || 'x'], ARRAY[i, k, s], ARRAY[d], ARRAY[f], ARRAY[ts] FROM a
SELECT * FROM route
SELECT stops, count(*) FROM route GROUP BY 1 ORDER BY 1
SELECT legs, count(*) FROM route GROUP BY 1 ORDER BY 1 DESC
SELECT count(DISTINCT temps), count(DISTINCT fees), count(DISTINCT seen), min(stops), max(legs), max(temps), min(fees) FROM route
SELECT id FROM route ORDER BY temps, id
SELECT r.id, s.id FROM route r JOIN route s ON r.temps = s.temps
SELECT r.id, s.id FROM route r JOIN route s ON r.legs < s.legs AND r.stops = s.stops
SELECT id FROM route WHERE legs = '{3,1,2}' OR stops > '{b}' OR fees = '{0.25}'
SELECT count(*) FROM (SELECT temps FROM route UNION SELECT '{7}') u
SELECT legs FROM route EXCEPT SELECT ARRAY[i, k, s] FROM b
SELECT id, stops[1], stops[0], stops[8], stops[99], legs[id], legs[NULL], fees[2], temps[1], seen[1], legs[1.6] FROM route
SELECT id, legs[2:3], legs[:2], legs[2:], legs[:], legs[-5:1], legs[3:2], legs[9:99], stops[id:NULL] FROM route
SELECT id, cardinality(legs), array_length(legs, 1), array_length(legs, 2), array_lower(legs, 1), array_upper(stops, 1), array_ndims(legs), array_dims(legs) FROM route
SELECT id, legs || legs, legs || 5, 5 || legs, legs || NULL, legs || '{7}', legs || 5000000000, stops || 'z'::text, array_append(legs, NULL), array_prepend('p', stops), array_cat(NULL, legs) FROM route
SELECT id, array_position(legs, 1), array_position(legs, NULL), array_position(legs, 0, 2), array_positions(legs, 0), array_remove(legs, 0), array_remove(stops, NULL), array_replace(legs, NULL, 9), array_position(temps, 0) FROM route
WITH s AS (SELECT low, n, array_agg(low + x ORDER BY x) AS a FROM (VALUES (0, 300), (5, 3), (299, 2), (100, 90), (400, 50)) v (low, n), generate_series(1, 300) g (x) WHERE x <= n GROUP BY low, n) SELECT l.low, r.low, l.a @> r.a, l.a <@ r.a, l.a && r.a, array_append(l.a, NULL) && array_append(r.a, NULL) FROM s l, s r
SELECT id, legs @> '{1}', legs <@ ARRAY[0, 1, 2, 3], legs && '{0,NULL}', stops @> '{}', stops @> ARRAY[NULL], temps @> '{0}', fees @> '{1.500}' FROM route
SELECT id, array_to_string(stops, '>'), array_to_string(legs, ', ', '-'), array_to_string(seen, NULL), array_to_string(seen, ';', NULL), trim_array(legs || 1, 1) FROM route
SELECT trim_array(ARRAY[1], 2)
SELECT id, string_to_array(t, 'a'), string_to_array(t, ''), string_to_array(t, NULL), string_to_array(t, '_', 'b'), regexp_split_to_array(t, '[ _]+'), regexp_split_to_array(t, ''), regexp_split_to_array(t, 'a*'), regexp_match(t, '(a)(b)?'), regexp_match(t, 'A.', 'i') FROM a
SELECT id, legs::text, legs::text::bigint[], legs::text[], legs::float8[], fees::integer[], fees::numeric(5,1)[], fees::numeric[], seen::date[], stops::varchar[] FROM route
SELECT legs::smallint[] FROM route
SELECT stops::integer[] FROM route
SELECT legs::date[] FROM route
SELECT ARRAY[1, 2.5], ARRAY[1.50, 2.25], ARRAY['a'], ARRAY[NULL], ARRAY[]::integer[], ARRAY['1', 2]::text[], ARRAY[true, false], ARRAY[interval '1 day', '24 hours'], ARRAY[date '2026-01-01', timestamp '2026-01-01 10:00'], '{1.50,2.25}'::numeric[], CAST('{1}' AS int ARRAY)
SELECT ARRAY[time '10:00'], ARRAY['\x00'::bytea], ARRAY['a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11'::uuid], ARRAY['{"a": 1}'::jsonb], ARRAY[1e20, -1]::numeric(30,4)[], ARRAY[1.5::real], ARRAY[interval '1 day'] = ARRAY[interval '24 hours']
SELECT ARRAY[]
SELECT ARRAY[1, 'a'::text]
SELECT ' { 1 , "2" ,null } '::integer[], '{a b , \"c\ ,"",NULL,"NULL",N\ULL}'::text[], '[1:2]={1,2}'::integer[]
SELECT '{1,}'::integer[]
SELECT '{1'::integer[]
SELECT '{1} x'::integer[]
SELECT '1'::integer[]
SELECT '{"a"b}'::text[]
SELECT '{a"b"}'::text[]
SELECT '[1:3]={1,2}'::integer[]
SELECT '{x}'::integer[]
SELECT id[1] FROM a
SELECT legs || 'a'::text FROM route
SELECT id, 1 = ANY (legs), 1 <> ALL (legs), id > ALL (legs), 0 >= ANY (legs), NULL::integer = ANY (legs), 'a' = ANY (stops), 1.5 = ANY (fees), 0 = ANY (temps), 2.5 < ANY (legs) FROM route
SELECT id, i = ANY ('{1,2}'), i <> ALL ('{1,NULL}'), i = ANY ('{}'), i > ALL ('{}'), i = ANY (NULL), i < ANY (ARRAY[k, s]), d = ANY ('{0.251,2.5}'), l = ANY (ARRAY[1, 7]), dt = ANY ('{2026-01-01}'), f = SOME ('{1,2.5}') FROM a
SELECT id, t LIKE ANY (ARRAY['a%', '%d_']), t NOT LIKE ALL ('{a%,b}'), t ILIKE ANY ('{A}'), t ~ ANY ('{^a,é}'), t !~~ ALL ('{a}') FROM a
SELECT 1 = ANY (1)
SELECT k, array_agg(i ORDER BY id), array_agg(t ORDER BY t DESC, id), array_agg(DISTINCT s), array_agg(DISTINCT t ORDER BY t DESC), array_agg(d ORDER BY id) FILTER (WHERE p), array_agg(ts - dt ORDER BY id) FROM a GROUP BY k
SELECT array_agg(i), array_agg(DISTINCT i), coalesce(array_agg(t), '{}') FROM nothing
SELECT array_agg(w ORDER BY w), array_agg(f ORDER BY id), array_agg(l ORDER BY l NULLS FIRST), (array_agg(t ORDER BY id DESC))[1] FROM x
SELECT id, array_agg(i) OVER (PARTITION BY k ORDER BY id), array_agg(t) OVER (ORDER BY id ROWS 1 PRECEDING) FROM a
SELECT array_agg(id) FROM (SELECT id FROM a ORDER BY id DESC) s
SELECT k, array_agg(id ORDER BY id) FROM a GROUP BY ROLLUP (k) HAVING 7 = ANY (array_agg(id))
SELECT array_agg(DISTINCT i ORDER BY id) FROM a
SELECT ARRAY(SELECT i FROM b ORDER BY id), ARRAY(SELECT t FROM nothing), ARRAY(VALUES (3), (1), (2))
SELECT id, ARRAY(SELECT b.id FROM b WHERE b.k = a.k ORDER BY b.id DESC LIMIT 2) FROM a
SELECT id, ARRAY(SELECT DISTINCT leg FROM unnest(legs) leg ORDER BY 1), ARRAY(SELECT upper(stop) FROM unnest(stops) stop WHERE stop < 'c') FROM route
SELECT * FROM unnest(ARRAY[3, NULL, 1])
SELECT * FROM unnest('{a,b,c}'::text[], ARRAY[1]) WITH ORDINALITY AS u (stop, leg, place)
SELECT * FROM ROWS FROM (unnest(ARRAY[1, 2]), generate_series(5, 7)) WITH ORDINALITY
SELECT * FROM generate_series(4, 1, -2) WITH ORDINALITY g
SELECT * FROM unnest(NULL::integer[])
SELECT string_agg(stop, ''), array_agg(stop) FROM unnest('{c,a,b}'::text[]) stop
SELECT stop FROM unnest('{c,a,b}'::text[]) stop LIMIT 2
SELECT id, stop, u.* FROM route, unnest(stops) stop, unnest(legs, fees) WITH ORDINALITY u (leg, fee)
SELECT stop, count(*), sum(id) FROM route CROSS JOIN LATERAL unnest(stops) stop WHERE id < 30 AND stop <> 'b' GROUP BY 1
SELECT r.id, leg, c.id FROM route r JOIN unnest(r.legs) leg ON leg > 0 JOIN c ON c.k = leg
SELECT id, leg FROM route LEFT JOIN LATERAL unnest(legs) leg ON leg > 1
SELECT a.id FROM a JOIN unnest(ARRAY[1, 2, 2]) wanted ON wanted = a.id
SELECT id, (SELECT sum(leg) FROM unnest(legs) leg), EXISTS (SELECT 1 FROM unnest(stops) s WHERE s LIKE 'a%'), 1 IN (SELECT unnest(legs)) FROM route
SELECT id, leg, 6 / leg FROM route, unnest(legs) leg WHERE id = 1
SELECT id, place, legs[place] FROM route, generate_subscripts(legs, 1) place
SELECT id, part FROM a, regexp_split_to_table(t, '_') part UNION ALL SELECT id, string_to_table(t, 'a') FROM a
SELECT id, unnest(legs), unnest(stops), unnest(legs)::bigint + 1 FROM route
SELECT id, unnest(legs) FROM route ORDER BY id
SELECT unnest(stops) AS stop, count(*) FROM route GROUP BY stop
SELECT unnest(legs), count(*) FROM route GROUP BY 1 ORDER BY 1
SELECT DISTINCT unnest(legs) FROM route ORDER BY 1 LIMIT 4
SELECT k, unnest(array_agg(i ORDER BY id)), count(*) FROM a GROUP BY k
SELECT id, generate_series(1, k), generate_series(1, generate_series(1, 2)) FROM c
SELECT sum(unnest(legs)) FROM route
SELECT id FROM route WHERE unnest(legs) = 1
SELECT CASE WHEN id > 1 THEN unnest(legs) END FROM route
SELECT unnest(1)
SELECT count(*), sum(n) FROM (SELECT array_agg(n) AS numbers FROM generate_series(1, 20000) n) s, unnest(numbers) n
WITH RECURSIVE walk (here, path) AS (SELECT 1, ARRAY[1] UNION ALL SELECT c.id, path || c.id FROM walk JOIN c ON c.id % 3 = (here + 1) % 3 WHERE c.id <> ALL (path)) SELECT * FROM walk ORDER BY path
WITH RECURSIVE reach (id) AS (SELECT 1 UNION SELECT next + 10 FROM reach JOIN route USING (id), unnest(legs) next) SELECT * FROM reach
WITH RECURSIVE walk (here, hops) AS (SELECT 1, 0 UNION ALL SELECT c.id, hops + 1 FROM walk JOIN c ON c.id % 3 = (here + 1) % 3) CYCLE here SET looped USING path SELECT * FROM walk
WITH RECURSIVE walk (here, name) AS (SELECT 9, 'a "b"' UNION ALL SELECT c.id + 5, t FROM c JOIN walk ON c.id = here % 7 + 1) SEARCH DEPTH FIRST BY here SET place CYCLE here, name SET looped TO 'y' DEFAULT 'n' USING path SELECT * FROM walk ORDER BY place
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) CYCLE n SET o USING p SELECT * FROM r LIMIT 3
WITH r (n) AS (SELECT 1) CYCLE n SET o USING p SELECT * FROM r
SELECT id, ROW(i, t, d, p), (k, ts) FROM a
SELECT count(DISTINCT (k, i)), count(DISTINCT (t, f)), array_agg((k, t) ORDER BY id) FROM a
SELECT k FROM c ORDER BY (k, id)
SELECT x FROM (VALUES (ROW(1, 2)), (ROW(3, 4))) v (x)
SELECT count(*) FROM (SELECT ts - dt FROM a UNION SELECT interval '24 hours') u
CREATE TABLE pairs AS SELECT (k, i) FROM a
CREATE TABLE gathered AS SELECT k, array_agg(d ORDER BY id) AS fees, array_agg(d / 4 ORDER BY id) FILTER (WHERE false) AS shares FROM a GROUP BY k
CREATE VIEW first_fees AS SELECT k, fees[1], fees, shares FROM gathered
SELECT * FROM first_fees
SELECT id FROM route WHERE fees::int[] = '{2,2}'
SELECT id FROM route WHERE fees::numeric(9,1)[] IN ('{1.5,2.3}', '{1}')
SELECT id FROM route WHERE legs::text[] < '{2}'
SELECT id FROM route WHERE legs::bigint[] > '{2}'
CREATE TABLE halves AS SELECT ARRAY[0.5] AS computed, ARRAY[0.5]::numeric(3,1)[] AS declared, fees AS copied FROM route WHERE id = 1
INSERT INTO halves VALUES ('{0.25}', '{0.25}', '{0.125}'), (ARRAY[0.125], ARRAY[0.125], ARRAY[0.125])
SELECT * FROM halves
CREATE TABLE recast AS SELECT computed::numeric(3,1)[] AS declared, computed::numeric[] AS open, '{1}'::numeric(3,1)[] AS quoted FROM halves
INSERT INTO recast VALUES ('{0.375}', '{0.375}', '{0.375}')
SELECT * FROM recast
DROP TABLE halves, recast
CREATE TABLE narrowed (id integer, words text[], times timestamp[], weights float8[], open numeric(6,3)[], flags boolean[])
INSERT INTO narrowed VALUES (1, '{abcd}', '{2026-01-01 10:00:00.6}', '{0.1}', '{1.256}', '{t}'), (2, '{ab}', '{2026-01-01}', '{0.5}', '{2}', '{f}')
SELECT id FROM narrowed WHERE times::date[] = '{2026-01-01}'
SELECT id FROM narrowed WHERE weights::real[] = '{0.1}'
SELECT id FROM narrowed WHERE open::numeric(38,0)[] = '{1}' AND open::numeric(5,2)[] = '{1.26}'
SELECT id FROM narrowed WHERE flags::int[] = '{1}'
CREATE TABLE made AS SELECT array_agg(0.5) AS gathered, array_append(ARRAY[0.5]::numeric(3,1)[], 0.5) AS longer, coalesce(NULL, ARRAY[0.5]) AS chosen, (ARRAY[0.5])[1] AS one FROM narrowed
INSERT INTO made VALUES ('{0.25}', '{0.25}', '{0.25}', 0.5)
SELECT * FROM made
DROP TABLE narrowed, made
SET TIME ZONE 'America/New_York'
SELECT id, seen, seen::text, seen::date[], seen::timestamp[]::timestamptz[], array_to_string(seen, ' '), seen @> '{2026-01-01 03:00}', ROW(seen[1]) FROM route
SET TIME ZONE 'UTC'
DROP TABLE route, gathered CASCADE
CREATE TABLE laden AS SELECT n, CASE WHEN n % 97 > 0 THEN (ARRAY[n % 300, nullif(n % 41, 5), -n, n * n])[:n % 5] END AS hops, (ARRAY['t' || n % 50, nullif('"t' || n % 9, '"t3'), 'é' || n])[:n % 4] AS tags FROM generate_series(1, 20000) s (n)
SELECT 7 = ANY (hops), 't7' = ANY (tags), 0 <> ALL (hops), n % 50 < ALL (hops), 't' || nullif(n % 7, 0) >= ANY (tags), NULL::int = ANY (hops), count(*), sum(hops[n % 6]), max(tags[2]) FROM laden GROUP BY 1, 2, 3, 4, 5, 6
SELECT count(*), count(hop), sum(hop * place), sum(n) FROM laden, unnest(hops) WITH ORDINALITY h (hop, place)
SELECT count(*), count(hop), count(tag), sum(length(tag) * n) FROM laden, unnest(hops, tags) h (hop, tag)
SELECT n % 2, md5(array_agg(n ORDER BY tags[1] DESC, n * 7919 % 20011)::text), md5(string_agg(tags[3], repeat('-', n % 3) ORDER BY tags[3])) FROM laden GROUP BY 1
DROP TABLE laden
