-- One statement to a line, in order.
CREATE TABLE event (id integer, j json, b jsonb)
INSERT INTO event (id, j) VALUES (1, ' {"kind": "scan", "kg":1.50, "at" : {"depot":"a\"b\\","dock":[1, 2,{"x":null}]}, "ok":true, "kind":"drop"} '), (2, '[1, "two", [3], {"a": 4}, null, false]'), (3, NULL), (4, 'null'), (5, '"a"'), (6, '1.0'), (7, '1'), (8, '{}'), (9, '[]')
INSERT INTO event (id, j) VALUES (10, '{"\u00e9\n":"\ud834\udd1e\/\u0001","":0,"b":-0.0,"aa":1e2,"a":1.5E-3,"kg":1.5,"tags":["x","y"]}'), (11, 'true'), (12, '["a","b"]'), (13, '{"a":{"b":[]},"kind":"scan","kg":12}'), (14, '[[]]'), (15, '-3')
INSERT INTO event SELECT id + 20, j, j FROM event
INSERT INTO event SELECT id + 100, json_build_object('k', k, 'kind', t, 'kg', d), jsonb_build_object('k', k, 'kind', t, 'kg', d) FROM a
SELECT * FROM event
SELECT id FROM event ORDER BY b, id
SELECT count(*), min(id) FROM event GROUP BY b
SELECT count(DISTINCT b), count(DISTINCT b -> 'kg') FROM event
SELECT e.id, f.id FROM event e JOIN event f ON e.b -> 'kg' = f.b -> 'kg' AND e.id < 100
SELECT id FROM event WHERE b = '1.00' OR b IN ('[]', '"a"') OR b -> 'kg' > '2'
SELECT count(*) FROM (SELECT b FROM event UNION SELECT '7') u
SELECT id FROM event ORDER BY j
SELECT j = j FROM event
SELECT DISTINCT j FROM event
SELECT id, j -> 'kind', j ->> 'kind', j -> 'at', j -> 'at' -> 'dock' -> 2, j -> 1, j ->> 1, j -> -1, j ->> 4, j -> 0, j -> 9, j -> 'at' ->> 'depot', j ->> E'é\n', j -> '', j ->> NULL::text FROM event
SELECT id, b -> 'kind', b ->> 'kind', b -> 'at', b -> 'at' -> 'dock' -> 2, b -> 1, b ->> 1, b -> -1, b ->> 4, b -> 0, b ->> 0, b -> -9, b -> 'at' ->> 'depot', b ->> E'é\n', b -> '', b ->> 'aa' FROM event
SELECT id, j #> '{at,dock,-1}', j #>> '{at,dock,2,x}', j #> '{}', j #>> '{}', j #> '{3,a}', j #> '{at,NULL}', json_extract_path(j, 'at', 'dock'), json_extract_path_text(j, '1') FROM event
SELECT id, b #> '{at,dock,-1}', b #>> '{at,dock,2,x}', b #> '{}', b #>> '{}', b #> '{3,a}', b #> '{0}', b #> '{x}', jsonb_extract_path(b, 'at', 'dock'), jsonb_extract_path_text(b, '1'), b['at']['dock'][0], b[1], b[0] FROM event
SELECT id, json_typeof(j), jsonb_typeof(b), j::jsonb, b::json, j::text, b::text, b::text::jsonb FROM event
SELECT b ->> 'kind', sum((b ->> 'kg')::numeric), sum((j ->> 'k')::integer) FROM event WHERE b ? 'kg' GROUP BY 1
SELECT id, (b -> 'kg')::integer, (b -> 'kg')::float8, (b -> 'kg')::numeric(5,1), (b -> 'ok')::boolean FROM event WHERE id < 100
SELECT b::integer FROM event WHERE id = 25
SELECT j::integer FROM event
SELECT id, b @> '{"kind": "scan"}', b @> '{"kg": 1.5}', b @> '{"at": {"dock": [{}]}}', b @> '"a"', b @> '[1.0, [3]]', b @> '[3]', b @> '{}', b @> '[]', b <@ '["a", "b", 1, []]', b @> '{"tags": "x"}', b @> '{"kg": 120}' FROM event
SELECT id, b ? 'a', b ? 'two', b ? '1', b ?| '{x,kg,NULL}', b ?& '{a,b}', b ?& '{}', jsonb_exists(b, 'kind') FROM event
SELECT id, b || '{"kind": 1, "z": 2}', b || '[9]', '0' || b, b || b, b || 'x'::text FROM event
SELECT id, b - 'kind', b - 'a', b - '{a,b}'::text[], b #- '{0}' FROM event WHERE jsonb_typeof(b) IN ('array', 'object')
SELECT id, b - 0, b - -1, b - 7, b #- '{3,a}', jsonb_array_length(b), json_array_length(j) FROM event WHERE jsonb_typeof(b) = 'array'
SELECT id, b #- '{at,dock,1}', jsonb_set(b, '{kg}', '2'), jsonb_set(b, '{new}', '[]', false), jsonb_set(b, '{at,dock,9}', '0'), jsonb_set(b, '{at,dock,-9}', '0'), jsonb_set(b, '{no,such}', '0'), jsonb_set(b, '{}', '0'), jsonb_insert(b, '{at,dock,1}', '"i"'), jsonb_insert(b, '{tags,0}', '"i"', true), jsonb_insert(b, '{a,b,0}', '1') FROM event WHERE jsonb_typeof(b) = 'object'
SELECT '1'::jsonb - 'a'
SELECT '{}'::jsonb - 0
SELECT jsonb_set('[1]', '{a}', '1')
SELECT jsonb_set('{"a": 1}', '{NULL}', '1')
SELECT jsonb_insert('{"a": 1}', '{a}', '1')
SELECT j, p, jsonb_set(j, p, '9'), jsonb_set(j, p, '9', false), jsonb_insert(j, p, '9'), jsonb_insert(j, p, '9', true), j #- p FROM (VALUES ('[]'::jsonb), ('[1]'), ('[[], [2, 3], 4]')) v (j), (SELECT ARRAY[a::text] AS p FROM generate_series(-4, 4) g (a) UNION ALL SELECT ARRAY[a::text, b::text] FROM generate_series(-4, 4) g (a), generate_series(-3, 3) h (b)) paths
SELECT jsonb_array_length('{}')
SELECT id, jsonb_strip_nulls(b), json_strip_nulls(j), jsonb_pretty(b) FROM event
SELECT id, to_json(i), to_json(d), to_json(w), to_json(f), to_json(t), to_json(p), to_json(dt), to_json(ts), to_json(ts::timestamptz), to_json(ARRAY[t, t]), to_jsonb(f), to_jsonb(ARRAY[i, k]), array_to_json(ARRAY[p]) FROM x
SELECT to_json(time '10:00'), to_json(interval '1 day'), to_json('\x01'::bytea), to_json(E'\x01\b\t"/'::text), to_json(timestamptz '0044-03-15 BC'), json_build_array(), json_build_object(), jsonb_build_array(1, NULL, 'a', ARRAY[1])
SELECT id, json_build_object('a', j, id, b, true, NULL), jsonb_build_object('b', j, 'a', 1, 'a', 2), json_build_array(j, b, id) FROM event
SELECT json_build_object('a')
SELECT jsonb_build_object(NULL, 1)
SELECT json_build_object(ARRAY[1], 1)
SELECT row_to_json(c), to_jsonb(c), to_json(c.*), row_to_json(ROW(id, t)) FROM c
SELECT json_agg(s ORDER BY id), jsonb_agg(s ORDER BY id) FROM (SELECT id, t FROM c) s
SELECT k, json_agg(i ORDER BY id), jsonb_agg(t ORDER BY id), json_agg(DISTINCT s), jsonb_agg(d ORDER BY id) FILTER (WHERE p), json_object_agg(id, t ORDER BY id), jsonb_object_agg(id % 3, i ORDER BY id), json_agg(ARRAY[id] ORDER BY id) FROM a GROUP BY k
SELECT json_agg(j ORDER BY id), jsonb_agg(j ORDER BY id), jsonb_array_length(jsonb_agg(DISTINCT b)) FROM event
SELECT json_agg(i), jsonb_object_agg(t, i) FROM nothing
SELECT jsonb_object_agg(t, i) FROM a
SELECT id, jsonb_agg(i) OVER (ORDER BY id) FROM c
SELECT id, e, value, e.value ->> 'a' FROM event, jsonb_array_elements(b) e WHERE jsonb_typeof(b) = 'array'
SELECT id, e.*, t.* FROM event, json_array_elements(j) WITH ORDINALITY e, json_array_elements_text(j) t WHERE json_typeof(j) = 'array'
SELECT id, key, value FROM event, jsonb_each(b) WHERE jsonb_typeof(b) = 'object'
SELECT id, e.*, k FROM event, json_each_text(j) e (name, text), json_object_keys(j) k WHERE json_typeof(j) = 'object' AND id < 100
SELECT jsonb_object_keys(b), count(*) FROM event WHERE jsonb_typeof(b) = 'object' GROUP BY 1
SELECT id, jsonb_array_elements_text(b -> 'tags'), (SELECT count(*) FROM jsonb_array_elements(b #> '{at,dock}')) FROM event
SELECT id, (SELECT string_agg(tag, ',') FROM jsonb_array_elements_text(b -> 'tags') tag) FROM event
SELECT id, (SELECT count(*) FROM jsonb_array_elements(b)) FROM event WHERE jsonb_typeof(b) = 'array'
SELECT id, e FROM event LEFT JOIN LATERAL jsonb_array_elements(b) e ON true WHERE jsonb_typeof(b) = 'array'
SELECT * FROM jsonb_each('[]')
SELECT jsonb_array_elements(b) FROM event
SELECT ''::json
SELECT '{"a":1,}'::json
SELECT '[01]'::json
SELECT '1.'::jsonb
SELECT '"\x"'::json
SELECT E'"\t"'::json
SELECT '{a:1}'::jsonb
SELECT 'nul'::jsonb
SELECT '1 2'::jsonb
SELECT '"\u0000"'::json, '[1e+2,-0,0.10,1E-2]'::jsonb, ('[1e+2,-0]'::json) -> 0
SELECT '"\u0000"'::jsonb
SELECT '["\u0000"]'::json ->> 0
SELECT '"\ud834"'::jsonb
SET TIME ZONE 'Asia/Kolkata'
SELECT id, to_json(ts AT TIME ZONE 'UTC'), jsonb_build_array(ARRAY[ts::timestamptz]) FROM a
SET TIME ZONE 'UTC'
DROP TABLE event
SELECT replace(json_agg(x ORDER BY id)::text, chr(10), '|'), jsonb_agg(x ORDER BY id) FROM (VALUES (1, NULL), (2, ARRAY[1]), (3, NULL), (4, ARRAY[2, NULL])) v (id, x)
