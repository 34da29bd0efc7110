-- One statement to a line. A table's name as a value.

-- A row that an outer join did not find is NULL. One that it found is an object, even of nothing but NULLs.
SELECT to_jsonb(n) FROM c LEFT JOIN (SELECT id FROM b WHERE id > 3) n USING (id)
SELECT c.id, e.key FROM c LEFT JOIN b ON b.id = c.i, jsonb_each(to_jsonb(b)) e
SELECT c.id FROM c LEFT JOIN b ON b.id = c.i, LATERAL (SELECT to_jsonb(b) AS doc) x WHERE x.doc IS NULL
SELECT c.id, (SELECT row_to_json(b.*) ->> 't'), (SELECT to_json(b) IS NULL) FROM b RIGHT JOIN c ON b.id = c.i
SELECT b.id, c.id FROM b FULL JOIN c ON b.id = c.i WHERE EXISTS (SELECT 1 FROM a WHERE to_json(b) IS NULL OR to_json(c) IS NULL)
SELECT c.id, to_json(n) FROM c LEFT JOIN (SELECT NULL::int AS x) n ON c.id = 1
SELECT c.id, json_agg(n ORDER BY n.id), jsonb_agg(n.* ORDER BY n.id) FROM c LEFT JOIN (SELECT id, i FROM b) n ON n.i = c.id GROUP BY c.id
SELECT json_agg(n ORDER BY c.id) FROM c LEFT JOIN (SELECT id, i FROM b) n ON n.id = c.i
SELECT to_jsonb(n), count(*) FROM c LEFT JOIN (SELECT k FROM b) n ON n.k = c.id GROUP BY to_jsonb(n)
SELECT c.id, to_json(n) FROM c LEFT JOIN LATERAL (SELECT max(b.id) FROM b WHERE b.k = c.id) n ON c.id > 2
SELECT c.id, to_json(j) FROM c JOIN ((SELECT id FROM a) m LEFT JOIN (SELECT k FROM nothing) n ON true) j ON j.id = c.i
SELECT c.id, to_json(m), to_json(n) FROM c LEFT JOIN ((SELECT id FROM a) m LEFT JOIN (SELECT 1 AS k) n ON n.k = m.id) ON m.id = c.i
SELECT c.id, a.id FROM c LEFT JOIN b ON b.id = c.i JOIN a ON a.id = c.id AND to_json(b) IS NULL
SELECT c.id, to_json(r) FROM c LEFT JOIN jsonb_to_recordset(CASE WHEN p THEN '[{}]'::jsonb END) r (n int) ON true

-- A function of one value stands for that value, with a star too.
SELECT jsonb_agg(e.* ORDER BY value) FROM jsonb_array_elements('[1, 2]') e
SELECT json_agg(e.* ORDER BY hop), count(e.*) FROM unnest(ARRAY[7, NULL, 3]) e (hop)
SELECT to_json(e.*), (SELECT to_jsonb(e.*)), json_build_array(e.*) FROM generate_series(5, 6) e
SELECT to_json(e.*) FROM unnest(ARRAY[7]) WITH ORDINALITY e
SELECT to_json(e.*) FROM json_each('{"a": 1}') e
SELECT to_json(e.*), to_json(e) FROM json_to_record('{"a": 1}') e (a int)
SELECT to_json(e.*), to_json(e) FROM unnest(ARRAY[7]) e (hop), (SELECT 1 AS e) other

-- The nearest table of a name hides the others.
SELECT (SELECT to_json(e) FROM (SELECT 1 AS x) e) FROM unnest(ARRAY[7]) e (hop)
SELECT (SELECT to_json(e) FROM unnest(ARRAY[7]) e (hop)) FROM (SELECT 1 AS x) e
