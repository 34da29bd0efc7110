-- One statement to a line, in order.
CREATE TABLE fares AS SELECT id, k, i, t, dt, (id * 1.25)::numeric(10,2) AS price FROM a
-- Formulas.
CREATE FUNCTION net(price numeric, rate numeric DEFAULT 0.19) RETURNS numeric IMMUTABLE RETURN price * (1 - rate)
SELECT id, net(price), net(price, 0.5), net(rate => 0, price => id), net(id, rate => '0.25') FROM fares
SELECT net(NULL), public.net(10), (SELECT net(20))
SELECT net()
SELECT net('a'::text)
SELECT net(1, 2, 3)
SELECT net(1, price => 2)
SELECT net(rate => 1, 2)
SELECT net(1::float8)
SELECT net(DISTINCT price) FROM fares
CREATE FUNCTION band(integer) RETURNS text LANGUAGE sql AS $$ SELECT CASE WHEN $1 < 2 THEN 'low' WHEN $1 < 5 THEN 'mid' END; $$
SELECT band(k), count(*), sum(net(price)) FROM fares GROUP BY band(k)
SELECT band(k), band(k + 1) FROM fares GROUP BY k
SELECT band(i) FROM fares GROUP BY k
SELECT band(k), k, count(*) FROM fares GROUP BY ROLLUP (band(k), k)
SELECT band(count(*)::int), band(max(k)) FROM fares
SELECT id, band((rank() OVER (ORDER BY id))::int), count(*) OVER (PARTITION BY band(k)) FROM fares
SELECT l.id, m.id FROM fares l LEFT JOIN fares m ON band(l.k) = band(m.k) AND l.id = m.id + 1
SELECT band FROM band(1)
SELECT * FROM fares, band(k) AS b WHERE b = 'low'
SELECT band(1::bigint)
SELECT band(1::smallint), band('3')
CREATE FUNCTION ratio(a int, b int) RETURNS int RETURN CASE WHEN b <> 0 THEN ratio.a / b END
SELECT ratio(1, 0), ratio(7, 2), ratio(id, k), ratio(ratio(id, k), ratio(k, k)) FROM fares
CREATE FUNCTION gap(a int, b int) RETURNS int RETURN a - a + b - b
SELECT count(*) FROM fares WHERE gap((random() * 1000)::int, (random() * 1000)::int) = 0
CREATE FUNCTION rounded_to(x float8) RETURNS int RETURN x
SELECT rounded_to(2.6), rounded_to(3)
CREATE FUNCTION label(x varchar(2), double precision, timestamp with time zone) RETURNS varchar(1) STRICT RETURN coalesce(x, 'none') || $2
SELECT label(t, k, '2026-01-01'), label('abc', 1, now()), label('a', 1, NULL) FROM fares
CREATE FUNCTION strictly(a int, b int) RETURNS int RETURNS NULL ON NULL INPUT RETURN 10 / a + b
SELECT id, strictly(k + 1, nullif(k, 0)) FROM fares
CREATE FUNCTION answer() RETURNS date LANGUAGE 'sql' STABLE PARALLEL SAFE COST 5 AS 'SELECT date ''2026-03-01'' -- why not'
SELECT answer(), answer() + 1
CREATE FUNCTION firsts(xs numeric[]) RETURNS numeric[] RETURN xs[1:2]
SELECT firsts(ARRAY[1.5, 2.5, 3.5]), firsts('{1}')
-- Queries. The value is the first row's.
CREATE FUNCTION total_of(key int) RETURNS numeric RETURN (SELECT sum(price) FROM fares WHERE k = key)
CREATE FUNCTION count_of(key int) RETURNS int LANGUAGE sql STABLE BEGIN ATOMIC SELECT CASE WHEN true THEN count(*) END FROM fares WHERE k = key; END
CREATE FUNCTION last_of(k int) RETURNS int LANGUAGE sql STABLE AS 'SELECT id FROM fares WHERE k = last_of.k ORDER BY id DESC'
CREATE FUNCTION one_of(k int) RETURNS int RETURN (SELECT id FROM fares WHERE k = $1)
CREATE FUNCTION shadowed(k int) RETURNS bigint RETURN (SELECT count(*) FROM fares WHERE k = k)
CREATE FUNCTION known(key int) RETURNS boolean STRICT RETURN key IN (SELECT i FROM fares) OR count_of(key) > 3
SELECT id, total_of(k), total_of(k + 1), count_of(i), count_of(k + 5), last_of(k), last_of(-1), shadowed(1), known(i) FROM b
SELECT total_of(1), count_of(99), last_of(2), last_of(count_of(2)), count_of((SELECT min(k) FROM c))
SELECT one_of(0)
SELECT id, CASE WHEN count_of(k) = 1 THEN one_of(k) END FROM b
SELECT count_of(k), count(*) FROM b GROUP BY count_of(k) ORDER BY count_of(k)
SELECT k, count_of(k), last_of(count(*)::int) FROM b GROUP BY k HAVING known(k)
SELECT count_of(i) FROM b GROUP BY k
SELECT sum(count_of(k)), max(last_of(k)) FILTER (WHERE known(i)) FROM b
SELECT id FROM b WHERE k <> 0 AND count_of(10 / k) > 0 AND NOT known(id + 20)
SELECT b.id, c.id FROM b LEFT JOIN c ON count_of(b.k) = c.id
SELECT id, (SELECT max(count_of(c.k + b.k)) FROM c) FROM b
WITH fares AS (SELECT 1 AS k) SELECT count_of(k) FROM fares
CREATE FUNCTION first_word(t text) RETURNS text LANGUAGE sql AS $$ SELECT unnest(string_to_array(t, ' ')) $$
SELECT first_word('a b'), first_word(NULL), first_word(id || ' x') FROM c
-- Rows.
CREATE FUNCTION fares_of(key int, least_id int DEFAULT 0) RETURNS TABLE (id bigint, price numeric) LANGUAGE sql AS 'SELECT id, net(price) FROM fares WHERE k = key AND id >= least_id'
SELECT * FROM fares_of(1)
SELECT fares_of.price FROM fares_of(least_id => 20, key => 0)
SELECT b.id, l.* FROM b, fares_of(b.k, b.id) l (n, p)
SELECT b.id, l.id FROM b LEFT JOIN fares_of(b.k + 3) l ON l.id > 5
SELECT b.id, l.id FROM b, LATERAL fares_of((SELECT min(k) FROM c WHERE c.id > b.id)) l
SELECT * FROM fares_of((SELECT min(k) FROM c))
SELECT id FROM c WHERE EXISTS (SELECT 1 FROM fares_of(c.k, 30))
CREATE FUNCTION top(key int, n int) RETURNS SETOF fares LANGUAGE sql AS 'SELECT * FROM fares WHERE k = key ORDER BY id DESC LIMIT n'
SELECT * FROM top(0, 2)
SELECT c.id, top.id FROM c, top(c.k, 2)
CREATE FUNCTION upto(n int) RETURNS SETOF integer STRICT LANGUAGE sql AS 'SELECT generate_series(1, coalesce(n, 2))'
SELECT * FROM upto(3)
SELECT u, c.id FROM c, upto(nullif(k, 0)) u
SELECT * FROM upto(NULL)
CREATE FUNCTION both_ends(a int, b int) RETURNS TABLE (n int) LANGUAGE sql AS 'SELECT a UNION SELECT b'
SELECT n FROM both_ends(1, 1) x
SELECT c.id, x.* FROM c, both_ends(k, id) x
-- Writes and views.
CREATE VIEW priced AS SELECT id, net(price), count_of(k) AS peers FROM fares WHERE band(k) = 'low'
SELECT * FROM priced
CREATE OR REPLACE FUNCTION net(price numeric, rate numeric DEFAULT 0.07) RETURNS numeric RETURN price - price * rate
SELECT * FROM priced
UPDATE fares SET i = count_of(k) WHERE band(k) = 'mid' RETURNING id, ratio(i, 2)
INSERT INTO fares (id, k, t) VALUES (100, ratio(8, 2), band(1)) RETURNING t
DELETE FROM fares WHERE id = last_of(0)
SELECT * FROM fares
CREATE TABLE rated (id int PRIMARY KEY, n int)
INSERT INTO rated VALUES (1, 8)
INSERT INTO rated VALUES (1, 2) ON CONFLICT (id) DO UPDATE SET n = ratio(rated.n, excluded.n) RETURNING n
DROP FUNCTION net
DROP TABLE fares
DROP FUNCTION net(int)
DROP FUNCTION IF EXISTS net(int), missing
-- One name, several types.
CREATE FUNCTION kind(bigint) RETURNS text RETURN 'bigint'
CREATE VIEW kinds AS SELECT kind(1)
CREATE FUNCTION kind(numeric) RETURNS text RETURN 'numeric'
SELECT kind(1)
CREATE FUNCTION kind(int) RETURNS text RETURN 'int'
CREATE FUNCTION kind(float8) RETURNS text RETURN 'double'
SELECT kind(1), kind(1::int8), kind(1.5), kind(1::real), kind(1::int2), kind('1'), (TABLE kinds)
CREATE FUNCTION kind(text) RETURNS text RETURN 'text'
CREATE FUNCTION kind(timestamp) RETURNS text RETURN 'timestamp'
SELECT kind('1'), kind(NULL), kind(current_date)
SELECT kind(now())
DROP FUNCTION kind
CREATE SCHEMA formulas
CREATE FUNCTION formulas.kind(int) RETURNS text RETURN 'mine'
SET search_path = formulas, public
SELECT kind(1), kind(1.5), public.kind(1), (TABLE kinds)
CREATE VIEW public.mine AS SELECT kind(1)
RESET search_path
ALTER SCHEMA formulas RENAME TO rules
SELECT rules.kind(1), kind(1), (TABLE mine)
DROP SCHEMA rules
DROP SCHEMA rules CASCADE
TABLE mine
-- Mistakes.
CREATE FUNCTION band(int) RETURNS text RETURN 'again'
CREATE OR REPLACE FUNCTION band(int) RETURNS int RETURN 1
CREATE OR REPLACE FUNCTION ratio(x int, b int) RETURNS int RETURN 1
CREATE OR REPLACE FUNCTION net(price numeric, rate numeric) RETURNS numeric RETURN 1
CREATE FUNCTION bad(a int) RETURNS int RETURN missing
CREATE FUNCTION bad(a int) RETURNS int RETURN $2
CREATE FUNCTION bad(a int) RETURNS date RETURN a
CREATE FUNCTION bad(a int, a int) RETURNS int RETURN 1
CREATE FUNCTION bad(a int DEFAULT 1, b int) RETURNS int RETURN 1
CREATE FUNCTION bad(a int DEFAULT 'x') RETURNS int RETURN 1
CREATE FUNCTION bad() RETURNS int LANGUAGE sql AS 'SELECT 1, 2'
CREATE FUNCTION bad() RETURNS int LANGUAGE sql AS 'SELECT 1 FROM missing'
CREATE FUNCTION bad() RETURNS int LANGUAGE sql AS 'SELECT 1 +'
CREATE FUNCTION bad() RETURNS int STRICT STRICT RETURN 1
CREATE FUNCTION bad() RETURNS int LANGUAGE sql
-- The catalog.
COMMENT ON FUNCTION band(int) IS 'three bands'
SELECT proname, pg_get_function_identity_arguments(oid), pg_get_function_result(oid), proisstrict, proretset, provolatile, pronargdefaults, obj_description(oid, 'pg_proc') FROM pg_proc WHERE proname IN ('band', 'fares_of', 'upto', 'answer', 'firsts')
SELECT count(*) FROM pg_class WHERE relname LIKE 'band%'
TABLE "band(integer)"
BEGIN
CREATE FUNCTION undone() RETURNS int RETURN 1
SELECT undone()
ROLLBACK
DROP FUNCTION undone
DROP FUNCTION net CASCADE
TABLE priced
DROP VIEW kinds
DROP FUNCTION kind(int), kind(bigint), kind(numeric), kind(float8), kind(text), kind(timestamp)
DROP FUNCTION total_of, count_of, last_of, one_of, shadowed, known, top, band, ratio, gap, rounded_to, label, strictly, answer, firsts, first_word, upto, both_ends
DROP FUNCTION IF EXISTS fares_of
DROP TABLE fares, rated
CREATE TABLE padded_codes (id int PRIMARY KEY, code char(4))
CREATE FUNCTION same_code(a char) RETURNS char RETURN a
CREATE FUNCTION is_wide(a char(2)) RETURNS boolean STRICT RETURN a LIKE '____'
CREATE FUNCTION code_of(wanted int) RETURNS char RETURN (SELECT code FROM padded_codes WHERE id = wanted)
CREATE FUNCTION next_id(a int) RETURNS int RETURN a + 1
INSERT INTO padded_codes VALUES (1, 'a'), (2, NULL)
SELECT id, same_code(code), same_code(code) LIKE 'a   ', same_code(code) = 'a', is_wide(code), code_of(id), same_code('b') FROM padded_codes
INSERT INTO padded_codes VALUES (1), (3) ON CONFLICT (id) DO UPDATE SET code = 'b' RETURNING next_id(id), same_code(code)
INSERT INTO padded_codes VALUES (1), (4) ON CONFLICT DO NOTHING RETURNING next_id(id)
DROP FUNCTION same_code, is_wide, code_of, next_id
DROP TABLE padded_codes
