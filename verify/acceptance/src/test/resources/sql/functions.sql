-- One query to a line. string_agg, generate_series, random and the rarer functions.
SELECT string_agg(t, ',' ORDER BY t), string_agg(t, '' ORDER BY id DESC), string_agg(t, t ORDER BY id), string_agg(t, NULL ORDER BY id) FROM a
SELECT k, string_agg(id::text, ',' ORDER BY t DESC, f NULLS FIRST, w DESC NULLS LAST, ts - dt ASC, p, id) FROM a GROUP BY k
SELECT string_agg(id::text, ' ' ORDER BY f, id), string_agg(id::text, ' ' ORDER BY w DESC, l, id), string_agg(id::text, ' ' ORDER BY t, dt DESC, id) FROM x
SELECT p, string_agg(DISTINCT t, '|'), string_agg(DISTINCT t, '|' ORDER BY t DESC), string_agg(t, ';' ORDER BY id) FILTER (WHERE i > 0), count(*) FROM a GROUP BY ROLLUP (p)
SELECT length(string_agg(t, ',')), string_agg(t, ',') FILTER (WHERE false) FROM a
SELECT string_agg(t, ',') FROM nothing
SELECT id, (SELECT string_agg(b.t, ',' ORDER BY b.id) FROM b WHERE b.k = a.k) FROM a
SELECT id, string_agg(t, ',') OVER (PARTITION BY k ORDER BY id DESC), string_agg(t, '-') OVER (ORDER BY id ROWS 2 PRECEDING) FROM a
SELECT a.k, string_agg(b.t, ',' ORDER BY b.id) FROM a JOIN b USING (k) GROUP BY a.k HAVING string_agg(a.t, '' ORDER BY a.id) > 'a'
SELECT string_agg(DISTINCT t, ',' ORDER BY id) FROM a
SELECT string_agg(i, ',') FROM a
SELECT string_agg(t) FROM a
SELECT * FROM generate_series(1, 3)
SELECT n, g.n FROM generate_series(10, -10, -7) AS g(n)
SELECT g FROM generate_series(2147483646, 2147483647) g
SELECT * FROM generate_series(3, 1) x, generate_series(1, NULL) y
SELECT * FROM generate_series(1, 3, 0)
SELECT count(*), sum(n), min(n), max(n), count(DISTINCT n) FROM generate_series(5, 1000003, 7) n
SELECT * FROM generate_series(0, 1, 0.25)
SELECT * FROM generate_series(timestamp '2024-01-31', '2024-06-30', '1 month') ORDER BY 1
SELECT day::date, count(a.id) FROM generate_series((SELECT min(dt) FROM a), (SELECT max(dt) FROM a), interval '1 day') day LEFT JOIN a ON a.dt = day::date GROUP BY 1
SELECT * FROM generate_series(date '2024-01-02', date '2024-01-01', interval '-5 hours') t
SELECT id, g FROM a, LATERAL generate_series(i, k) g
SELECT id, g FROM a LEFT JOIN generate_series(1, a.i, 2) g ON g > 1
SELECT id, (SELECT sum(g) FROM generate_series(1, i) g) FROM a
SELECT count(*), count(DISTINCT r), bool_and(r >= 0 AND r < 1) FROM (SELECT random() r FROM (SELECT k FROM a UNION ALL SELECT k FROM a) u) q
SELECT count(DISTINCT random()), count(*) FILTER (WHERE random() = random()) FROM a LEFT JOIN b USING (k), generate_series(1, 3)
SELECT count(DISTINCT random()) FROM (VALUES (1), (1), (1)) v, a FULL JOIN b USING (i)
SELECT count(DISTINCT r) FROM (SELECT k, random() + count(*) AS r FROM a GROUP BY k) q
SELECT count(DISTINCT r) FROM (SELECT (SELECT random()) AS r FROM a) q
SELECT sum(n) FROM (SELECT floor(random() * 3), count(*) n FROM a GROUP BY 1) q
SELECT count(*) FROM (SELECT * FROM a WHERE random() < 2 ORDER BY random() LIMIT 5) q
WITH s AS (SELECT id FROM x WHERE random() < 0.5) SELECT (SELECT count(*) FROM s) = count(*), count(*) BETWEEN 20 AND 130 FROM s JOIN s t USING (id)
WITH s AS (SELECT id FROM x ORDER BY random() LIMIT 9) SELECT count(*) FROM s JOIN s t USING (id)
SELECT count(*) FROM (SELECT random() r, id FROM x) q WHERE r < 0.5 AND r >= 0.5
SELECT count(DISTINCT now()), bool_and(current_date = now()::date), bool_and(clock_timestamp() >= now()) FROM a
SELECT id, 2 ^ 3, 2 ^ -1, 2 * 3 ^ 2, 2 ^ 3 ^ 2, 1 - a.i ^ 2, (-i) ^ 2, -(i ^ 2), 2 ^ a.i::int, abs(i) ^ abs(s) / 2, 2 ^ (1 + 1) FROM a
SELECT id, power(d, 2), d ^ 3, power(d * 123456.789, 2) - 0.0001, pow(f, 2), power(1.1, 8) FROM a
SELECT id, div(d, 0.3), div(l, 2), gcd(i, l), gcd(s, 6), lcm(i, 6), lcm(i, k), cot(nullif(f, 0)), sinh(s), cosh(s), tanh(f) FROM a
SELECT gcd(-2147483648, 0)
SELECT id, width_bucket(f, 0, 3, 6), width_bucket(d, -1, 2, 9), width_bucket(i, 0, 7, 3), bit_length(t), num_nulls(i, t, p), num_nonnulls(i, t, p) FROM a
SELECT id, translate(t, 'a𝄞bé', 'é1'), substring(t from '[a-z]+'), substring(t from '.(.)'), substring(t from 'x') IS NULL FROM a
SELECT substring('abc' from 'b') IS NULL, substring('abc' from 'x') IS NULL, substring('a2c', '2'), 'b' NOT IN (SELECT substring(id::text from 'x') FROM c)
SELECT to_date('2024-02-29', 'YYYY-MM-DD'), to_date('20240229', 'YYYYMMDD'), to_date('5 Dec 2000', 'DD Mon YYYY'), to_timestamp('03/04/2024 5:06:07', 'dd/mm/yyyy hh24:mi:ss'), to_date('2024-03', 'YYYY-MM')
SELECT to_date('2023-02-29', 'YYYY-MM-DD')
SELECT to_date('2026-03-04 10:00', 'YYYY-MM-DD'), to_date(' 2026/03/04', 'YYYY-MM-DD'), to_date('2026-03', 'YYYY-MM-DD'), to_timestamp('2026-03-04 10:30', 'YYYY-MM-DD"T"HH24:MI:SS')
SELECT to_date('soon', 'YYYY-MM-DD')
SELECT id, to_timestamp(f), to_timestamp(l), to_timestamp(1700000000.25), make_timestamp(2024, 2, 29, k, 7, 1.5), date_bin('7 hours', ts, timestamp '2025-01-01 00:00:01') FROM a
SELECT make_timestamp(2024, 1, 1, 25, 0, 0)
SELECT i * 2147483647 + NULL FROM a
SELECT id, t SIMILAR TO '(a|b)%', t NOT SIMILAR TO '_', t SIMILAR TO '[a-z_]+', t SIMILAR TO '\d{2}\%', t SIMILAR TO 'a.b', t SIMILAR TO 'a|ab', t SIMILAR TO '[[:alpha:]]_?', t SIMILAR TO NULL FROM a
SELECT id, overlay(t placing 'xy' from 2), overlay(t placing t from k + 1 for i), overlay('abc'::bytea placing 'x' from 2) FROM a
SELECT overlay('abc' placing 'x' from 0)
SELECT id, i << k, i >> k, l << 40, l >> 1, s << 15, s >> 1, i << 33, i >> -1 FROM x
SELECT id, regexp_count(t, 'a'), regexp_count(t, ''), regexp_count(t, 'A|b*', k + 1, 'i'), regexp_count(t, '^.', 2), regexp_count(t, '$') FROM a
SELECT id, regexp_substr(t, '\w'), regexp_substr(t, '.', k + 1, 2), regexp_substr(t, '(A)(b)?', 1, 1, 'i', k), regexp_substr(t, 'a', 1, 1, '', k) FROM a
SELECT regexp_count('a', 'a', 0)
SELECT regexp_substr('a', 'a', 1, 1, 'g')
SELECT id, regexp_matches(t, '(\w)(b)?', 'g') FROM a
SELECT id, m[1], m, n FROM a, regexp_matches(t, 'a*', 'g') WITH ORDINALITY r (m, n)
SELECT * FROM regexp_matches('NULL,"x y"', '(.*),(.*)')
SELECT id, m FROM a LEFT JOIN regexp_matches(t, 'a') m ON true
SELECT id, justify_days(i * interval '1 month' + s * interval '-47 days 30 hours') FROM a
SELECT interval 'P1D', interval 'PT90M', interval 'P1Y2M3W4DT5H6M7.25S', interval 'P-1M3DT-0.5S', interval 'P0.5Y', interval 'P1.5D'
SELECT regclass('a')::text, regtype('int4')::text, regnamespace('public')::text
SELECT id, array_fill(t, ARRAY[k]), array_fill(i, ARRAY[2]), array_fill(1, '{}'), width_bucket(i, ARRAY[0, 2, 7]), width_bucket(f, '{-1,0,2.5}'), width_bucket(d, ARRAY[0, 0.25, 10]) FROM a
SELECT width_bucket(1, ARRAY[1, NULL])
SELECT json_object('{a,1,b,NULL}'), jsonb_object('{b,a}', '{"x y",2}'), json_object('{}'), jsonb_delete('{"a": 1}', 'a'), jsonb_delete_path('[[1, 2]]', '{0,1}')
SELECT json_object('{a,1,b}')
SELECT * FROM json_to_recordset('[{"n": 1, "s": "x", "j": {"k": [1]}, "l": [1, null]}, {"n": "2", "s": [1], "j": null, "d": "2026-01-02"}, {"j": "a"}]') AS r (n int, s text, j jsonb, l int[], d date)
SELECT id, r.* FROM a, jsonb_to_record(CASE WHEN p THEN jsonb_build_object('n', d, 'T', t) END) AS r (n numeric(9,1), "T" text, u text)
SELECT id, n FROM a LEFT JOIN jsonb_to_recordset(CASE WHEN p THEN jsonb_build_array(jsonb_build_object('n', i), '{}'::jsonb) END) AS r (n int) ON true
SELECT * FROM jsonb_to_recordset('[1]') AS r (n int)
SELECT jsonb_concat('[1]', '2'), jsonb_contains('[1, 2]', '[2]'), jsonb_contained('[1, 2]', '[2]'), jsonb_exists_any('{"a": 1}', '{a,b}'), jsonb_exists_all('{"a": 1}', '{a,b}')
SELECT 1 / (k - k) = ANY ('{}'::int[]) FROM c
SELECT * FROM json_to_record('{"a": "abcdef"}') AS r (a varchar(3))
SELECT * FROM jsonb_to_recordset('[{"a": 1234}]') AS r (a varchar(3))
SELECT a, length(a) FROM jsonb_to_recordset('[{"a": "é𝄞c  "}, {"a": "a "}, {}]') AS r (a varchar(3))
SELECT count(*) FROM json_to_recordset('[{}, 2]') AS r (a int)
SELECT count(*) FROM jsonb_to_recordset('[null]') AS r (a int)
SELECT count(*) FROM c, jsonb_to_record(to_jsonb(id)) AS r (a int)
SELECT count(*) FROM json_to_record(NULL) AS r (a int)
SELECT r.a FROM (VALUES ('1'::jsonb), ('{"a": 2}')) v (doc), jsonb_to_record(doc) AS r (a int) WHERE jsonb_typeof(doc) = 'object'
SELECT r.a FROM (VALUES ('[1]'::jsonb), ('[{"a": 2}]')) v (doc), jsonb_to_recordset(doc) AS r (a int) WHERE doc -> 0 ? 'a'
SELECT * FROM json_to_recordset('[{"a": "{1,2}"}, {"a": [3]}, {"a": null}]') AS r (a int[])
SELECT * FROM jsonb_to_record('{"a": "1,2"}') AS r (a int[])
SELECT id FROM c ORDER BY id FETCH FIRST (NULL) ROWS WITH TIES
SELECT id FROM c ORDER BY id FETCH FIRST (NULL::int) ROWS WITH TIES
SELECT id FROM c LIMIT -1
SELECT id FROM c OFFSET -1
SELECT (coalesce('5 6'::int2vector, '7'::int2vector))[1], (coalesce(NULL, '5 6'::oidvector))[0], coalesce('5 6'::int2vector, '7')::text
SELECT (coalesce('5 6'::int2vector::int2[], '{}'))[0], (coalesce('5 6'::int2vector::int2[], '{}'))[1:1]
SELECT id, (coalesce(CASE WHEN p THEN '{7,8}'::int2[] END, '5 6'::int2vector::int2[])::int[])[1] FROM c
SELECT id, array_lower(coalesce(CASE WHEN p THEN '{7,8}'::oid[] END, '5 6'::oidvector::oid[]), 1) FROM c
SELECT array_position(coalesce(NULL::int2[], '5 6'::int2vector::int2[]), 6::int2), unnest(coalesce(NULL::oid[], '5 6'::oidvector::oid[]))
SELECT round('1.5', 2)::text, trunc('1.567', 2)::text, round('1.005', 2)::text, round('2.5', 0)::text, pg_typeof(round(NULL, 2))::text, round('2.5')
SELECT round('NaN', 2)::text, trunc(' -Infinity', 2)::text
SELECT substring('abc' similar 'a' escape '#'), substring('abc' from '%#"b#"%' for '#'), substring('abc', 'a%', ''), substring('abcdef', '2', '3'), substring('abc', '%', NULL)
SELECT substring('a12b345', '%#"[0-9]+#"%', '#'), substring('aaab', 'a{1,2}#"a*#"_%', '#'), substring('a%b', '_#%#"%', '#'), substring('a\b', '_\#"_#"', '#'), substring('ab', 'a|ab', '#')
SELECT substring('aaab', 'a*?#"a+?#"%', '#'), substring('a12b', '%?#"[0-9]*?#"b', '#'), substring('abc', '_#"%?#"%', '#'), substring('aaab', 'a??#"a{1,2}?#"%', '#'), substring('b', '#*?#"[*]?b#"', '#')
SELECT id, substring(t, '_?#"%#"_', '#') FROM a
SELECT substring('abc', '2', '10')
SELECT substring('abc', '#"a#"b#"c', '#')
SELECT generate_series(low, high, step) FROM (VALUES (1, 7, 3), (7, 1, -3), (2, 1, 1), (1, NULL, 1), (5, 5, -1), (1, 6, 3)) ends (low, high, step)
SELECT generate_series(low, high, step) FROM (VALUES (9223372036854775805, 9223372036854775807, 2), (-9223372036854775807 - 1, 9223372036854775807, 9223372036854775807), (9223372036854775807, -9223372036854775807 - 1, -9223372036854775807 - 1)) ends (low, high, step)
SELECT generate_series(1, n), generate_series(n, 1, -2), unnest(ARRAY[1, 3, 1]) FROM (VALUES (0), (4)) ends (n)
SELECT generate_series(1, 3, n) FROM (VALUES (1), (0)) steps (n)
