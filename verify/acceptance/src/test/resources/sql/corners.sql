-- Corners of the grammar, one query to a line. Tideline must give PostgreSQL's column names and rows, or its SQLSTATE.

SELECT id FROM c ORDER BY +1, id DESC
SELECT id FROM c ORDER BY (1) DESC
SELECT id FROM c ORDER BY - - 1 DESC
SELECT id FROM c ORDER BY -(-1) DESC
SELECT id FROM c ORDER BY - + 1, id DESC
SELECT id FROM c ORDER BY + - 1, id DESC
SELECT id FROM c ORDER BY +(1), id DESC
SELECT id FROM c ORDER BY 1., id DESC
SELECT id FROM c ORDER BY +id DESC
SELECT -id AS id FROM c ORDER BY +id
SELECT -id AS id FROM c ORDER BY (id)
SELECT count(*) FROM c GROUP BY +1
SELECT DISTINCT ON (+1) id FROM c ORDER BY +1, id
SELECT 1. / 2, 1.e0 / 2, 1e1 / 4, 1e0 / 3, .5 / 2, 5 / 2.
SELECT 0.1e0 + 0.2e0 = 0.3
SELECT -2147483648 - 1
SELECT - +2147483648 - 1
SELECT -(2147483648) - 1
SELECT - - 2147483648 + 1, - - 2147483647 + 0
SELECT -(-2147483648)
SELECT -1::text
SELECT -2147483648::int
SELECT -32768::smallint
SELECT - 5 % 3, - 5 / 2, 2 * - 3 % 4, 7 - - 2 * 3, 1 - 2 - 3, 8 / 2 / 2, 2 * 3 % 4, 7 % 4 * 2
SELECT 1 + 2 || 'a', 'a' || 1 + 2, 1 | 2 & 4, 1 # 3 | 4 + 1
SELECT a.id FROM (a JOIN b USING (id))
SELECT a.id FROM a JOIN (b JOIN c ON b.id = c.id) ON a.id = b.id
SELECT a.id FROM a CROSS JOIN b JOIN c ON a.id = c.id
SELECT (c.*) FROM c
SELECT trim(from ' a ')
SELECT every(p) FROM c
SELECT 'abc'::varchar(2), CAST('abc' AS character varying(1))
SELECT ts + interval '1' day FROM c
SELECT timestamp '2020-01-01 10:00:00+02'
SELECT id FROM c WHERE t LIKE 'a' ESCAPE E'!'
SELECT id FROM c WHERE i IN (VALUES (1), (2))
SELECT id FROM c WHERE i IN ((SELECT 1), 2)
SELECT id FROM c WHERE i IN ((SELECT i FROM a))
SELECT id FROM c WHERE i IN ((SELECT 1) UNION (SELECT 2))
SELECT id FROM c WHERE (i IN (1)) IS NULL
SELECT ((SELECT 1) + 1), ((SELECT 1) UNION SELECT 1)
SELECT id FROM c ORDER BY id LIMIT ALL
SELECT id FROM c ORDER BY id OFFSET 1 LIMIT 2
SELECT id FROM c ORDER BY id OFFSET 1 LIMIT ALL
SELECT id FROM c ORDER BY id LIMIT 1.5
(SELECT id FROM c ORDER BY id) LIMIT 2
(SELECT id FROM c LIMIT 2) ORDER BY id DESC
(SELECT id FROM c) ORDER BY k, id
SELECT id FROM c ORDER BY id LIMIT 1 UNION SELECT 9
SELECT 1 UNION SELECT 2 INTERSECT SELECT 3
SELECT 1 EXCEPT SELECT 1 UNION SELECT 1
SELECT 1 UNION DISTINCT SELECT 1
SELECT k FROM c GROUP BY ALL k
SELECT count(*) FROM c GROUP BY ()
SELECT count(ALL i) FROM c
SELECT k, i FROM c GROUP BY (k, i)
SELECT sum(i) OVER (ORDER BY 1) FROM c
SELECT 1 AS select, 2 AS array, 3 "for"
SELECT public.c.id FROM public.c
SELECT CASE p WHEN i = 1 THEN 1 WHEN true THEN 2 END FROM c
SELECT 1 <=-1, 1<-1, 2*-1, 2*+1
SELECT 1 WHERE 1 IS OF (int)
SELECT NOT p IS NULL = false, NOT NOT p, - - i FROM c
SELECT p BETWEEN i > 0 AND true FROM c
SELECT p BETWEEN false AND i > 0 FROM c
SELECT p BETWEEN p IS DISTINCT FROM true AND true FROM c
SELECT p = NOT p IS NULL, p < NOT p = false, p = NOT p AND false FROM c
SELECT p IS DISTINCT FROM NOT p IS NULL FROM c
SELECT p IS NULL IS NULL = p IS NULL FROM c
SELECT position('a' IN t || 'a'), position('a' || '' IN t) FROM c
SELECT regexp_replace('abc','a|ab','x'), regexp_replace('abcd','(a|ab)c?','[\1]'), regexp_replace('aaa','a+?','x')
SELECT E'a\nb' ~ 'a.b', E'a\n' ~ 'a$'
SELECT 'é' ~ '\w', 'é' ~ '[[:alpha:]]', 'É' ~* 'é'
SELECT regexp_replace('abc','b*','x','g'), regexp_replace('abc','b','[\&]')
SELECT '0.12345678901234567891'::text::numeric, 1e-20::float8::numeric
(SELECT id FROM c ORDER BY id LIMIT 2) OFFSET 1
(SELECT id FROM c ORDER BY id) ORDER BY k
WITH q AS (SELECT 1) (SELECT id FROM c LIMIT 2) ORDER BY id DESC
(WITH q AS (SELECT 1) SELECT id FROM c LIMIT 2) ORDER BY id DESC
(SELECT id FROM c ORDER BY id LIMIT 3) UNION (SELECT id FROM c ORDER BY id DESC LIMIT 1) ORDER BY 1 LIMIT 3
SELECT 'é' ~ '\W', 'é' ~ '[^\w]', 'É' ~ '[[:upper:]]', '\w' ~ '^\\w$', ']é' ~ '^[]\w]+$', regexp_replace('<a><b>', '<.*?>', 'x', 'g'), 'a' ~ '[:alpha:]'
SELECT +1, + -1, +(1 + 2), + 1.5, + -2147483648, +1::text::int, 1., 1. + 1
SELECT p IS DISTINCT FROM (i = 1), (p IS DISTINCT FROM p) = p, p IS DISTINCT FROM p AND i = 1, p IS DISTINCT FROM CASE WHEN i = 1 THEN p END FROM c WHERE id > 0
SELECT CASE WHEN p THEN 'a' END || 'b', NULL || 'a', true || 'a', current_date || '' = '', count(*) & 1, sum(i) OVER w & 1 FROM c GROUP BY p, i WINDOW w AS ()
SELECT sum(i) OVER (ORDER BY id ROWS +1 PRECEDING), ntile(+2) OVER (ORDER BY id), round(d, +1) FROM c
SELECT count(*) FROM a WHERE i IN (+1, 2)
SELECT chr(11) ~ '\s', chr(8195) ~ '[[:space:]]', chr(8195) ~ '\S', chr(160) ~ '\s', chr(133) ~ '\s', '€' ~ '[[:punct:]]', 'A' ~ '(?i)a', 'ab' ~ '(?:a)b', '\b' ~ '\\b'
SELECT regexp_replace('ab cd', '(\w+)\s(\w+)', '\2 \1'), regexp_replace('a*?b', '[*?]+|\?', '', 'g')
SELECT 1 - -1, 1 - - - 1, 1 -/* c */-1, 2 */* c */ 3
SELECT (- -2147483648) - 1, -0.0, -0, - 0e0, 00012, 1E+2, 1.50e1, 1.e1
SELECT 1 UNION ALL SELECT 1 INTERSECT ALL SELECT 1 EXCEPT SELECT 2 INTERSECT SELECT 1
SELECT 1 IN (SELECT 1) = true, NOT 1 IN (2) IS NULL, NOT EXISTS (SELECT 1) IS NULL, EXISTS (SELECT 1) = false
SELECT EXISTS (SELECT 1) IS NULL, EXISTS (SELECT 1) IN (false), EXISTS (SELECT 1) BETWEEN false AND false
SELECT sum(i) FILTER (WHERE p)::text, 1 + sum(i) FILTER (WHERE p) * 2, - sum(i) FILTER (WHERE p) FROM c
SELECT id FROM c ORDER BY p IS NULL DESC, i + 1 DESC NULLS LAST, NOT p, - id

-- Minus zero equals zero, and yet can be told from it.
SELECT id, (SELECT count(*) FROM c i WHERE atan2(o.z, -1) < i.id) FROM (SELECT id, (id % 3 - 1)::float8 * 0 AS z FROM c) o
SELECT id, (SELECT min(i.id || ' ' || o.z::text) FROM c i) FROM (SELECT id, ((id % 3 - 1)::float8 * (id % 2))::real AS z FROM c) o
SELECT id, (SELECT count(*) FROM c i WHERE i.id = o.z + 1) FROM (SELECT id, nullif(id % 4 - 1, 2)::float8 * 0 AS z FROM c) o
SELECT id, (SELECT max((SELECT min(j.id || o.z::text) FROM c j WHERE j.id > i.id)) FROM c i) FROM (SELECT id, (id % 3 - 1)::float8 * 0 AS z FROM c) o

-- Clauses that would be ignored, if they were accepted.
SELECT lag(DISTINCT id) OVER (ORDER BY id) FROM a
SELECT 1 FROM a NATURAL JOIN a other USING (id)
SELECT x, x ~ '[[:upper:]]', x ~ '[[:lower:]]', x ~ '[^[:upper:]]' FROM (VALUES ('ǅ'), ('ǲ'), ('ᾈ'), ('ῼ'), ('Ǆ'), ('ǆ')) v (x)
