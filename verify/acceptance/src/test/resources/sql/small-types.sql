-- One statement to a line, in order. TIME, UUID and BYTEA, and format.
CREATE TABLE gate (id integer, opens time, tag uuid, seal bytea)
INSERT INTO gate VALUES (1, '08:00', 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11', '\x00ff7f80'), (2, '24:00', '00000000-0000-0000-0000-000000000000', ''), (3, NULL, NULL, NULL)
INSERT INTO gate VALUES (4, '00:00:00.000001', 'ffffffff-ffff-ffff-ffff-ffffffffffff', 'abc'), (5, '8:00 am', '{A0EEBC999C0B4EF8BB6D6BB9BD380A11}', '\x00'), (6, '23:59:59.5', '7fff-ffff-ffff-ffff-ffff-ffff-ffff-ffff', 'a\000\\\377')
INSERT INTO gate SELECT id + 10, ts, md5(t)::uuid, convert_to(t, 'UTF8') FROM a
SELECT * FROM gate
SELECT opens, count(*) FROM gate GROUP BY 1 ORDER BY 1
SELECT tag, count(*) FROM gate GROUP BY 1 ORDER BY 1
SELECT seal, count(*) FROM gate GROUP BY 1 ORDER BY 1 DESC
SELECT min(opens), max(opens), sum(opens), count(DISTINCT tag), count(DISTINCT seal) FROM gate
SELECT g.id, h.id FROM gate g JOIN gate h USING (tag)
SELECT g.id, h.id FROM gate g JOIN gate h ON g.seal = h.seal AND g.opens < h.opens
SELECT id FROM gate WHERE tag > '80000000-0000-0000-0000-000000000000'
SELECT id FROM gate WHERE tag IN ('ffffffff-ffff-ffff-ffff-ffffffffffff', '00000000-0000-0000-0000-000000000000')
SELECT id FROM gate WHERE opens BETWEEN '08:00' AND '12:00' OR seal < '\x01'
SELECT id, (SELECT tag FROM gate h WHERE h.id = g.id + 1), lag(seal) OVER (ORDER BY id), first_value(opens) OVER (PARTITION BY tag ORDER BY id) FROM gate g
SELECT id, opens + interval '1 day 17 hours', opens - interval '9 hours', interval '1 min' + opens, opens - time '12:00', opens - '01:00', opens + '1 hour', date '2026-03-01' + opens, opens + date '2026-03-01' FROM gate
SELECT id, opens * 2, opens::interval, opens::text, timestamp '2026-01-01' - opens, date_trunc('hour', opens), opens > interval '10 hours' FROM gate
SELECT id, extract(hour FROM opens), extract(minute FROM opens), extract(second FROM opens), extract(epoch FROM opens), date_part('milliseconds', opens) FROM gate
SELECT id, 'at ' || opens, opens || NULL, NULL || opens, opens || '{}', ARRAY[opens] || '{10:00}', opens || ARRAY[opens] FROM gate
SELECT 'id ' || ('{"id":7}'::json -> 'id'), '1'::json || NULL, '1'::json || '{}', '[1]'::jsonb || '{}', 'a'::bytea || '{}'
SELECT extract(day FROM time '10:00')
SELECT id, ts::time, ts::timestamptz::time, (ts - dt)::time FROM a
SELECT id, ts::time FROM x
SELECT '10:00:00+02'::time, '2026-01-01 10:11:12.5'::time, '12:30 AM'::time, '12:30PM'::time, ' 1:2:3 '::time, '23:59:60'::time, '10:00 UTC'::time, time(6) '10:00:00.1234567', timestamp '2026-01-01 1:00 pm'
SELECT '24:00:01'::time
SELECT '13:00 pm'::time
SELECT 'noon'::time
SELECT '2026-01-01'::time
SELECT date '2026-01-01'::time
SELECT make_time(1, 2, 3.5), make_time(24, 0, 0), localtime < '24:00'
SELECT make_time(1, 60, 0)
SELECT 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a1'::uuid
SELECT 'a0eebc9-99c0b-4ef8-bb6d-6bb9bd380a11'::uuid
SELECT ' a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11'::uuid
SELECT 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11-'::uuid
SELECT tag + 1 FROM gate
SELECT tag = 'a'::text FROM gate
SELECT id, tag::text, tag::text::uuid, 'tag ' || tag, greatest(tag, '80000000-0000-0000-0000-000000000000'), coalesce(seal, 'none') FROM gate
SELECT id, length(seal), octet_length(seal), bit_length(seal), seal || seal, seal || '\x01', substring(seal FROM 2 FOR 2), substr(seal, 2), position('\x7f' IN seal), md5(seal), sha256(seal), sha512(seal), seal::text FROM gate
SELECT id, encode(seal, 'hex'), encode(seal, 'base64'), encode(seal, 'escape'), decode(encode(seal, 'base64'), 'base64'), decode(encode(seal, 'escape'), 'escape'), decode(encode(seal, 'hex'), 'HEX') FROM gate
SELECT n, encode(convert_to(repeat('a', n), 'UTF8'), 'base64') FROM generate_series(54, 59) n
SELECT id, get_byte(seal, 0), convert_from(seal, 'UTF8') FROM gate WHERE id > 10 AND seal <> ''
SELECT get_byte('a', 1)
SELECT convert_from('\xff', 'UTF8')
SELECT '\x0'::bytea
SELECT '\xzz'::bytea
SELECT 'a\9'::bytea
SELECT decode('abc', 'base64')
SELECT encode('a', 'rot13')
SELECT '\x 01 02'::bytea, 'é'::bytea, string_agg(seal, '\x2c' ORDER BY id) FROM gate
SELECT id, format('%s|%s|%s|%s|%s|%L|%L|%%', i, d, p, ts, t, t, f), format('%2$s %1$5s|%-5s|%*s|%-*3$s|', t, k, 4, 'x', 'y') FROM a
SELECT id, format('%I', t), quote_ident(t), quote_literal(t), quote_nullable(t), quote_literal(i), quote_nullable(p) FROM x WHERE t IS NOT NULL
SELECT quote_ident('select'), quote_ident('name'), quote_ident('a"b'), quote_nullable(NULL), format(NULL), format('plain'), format('%s', ARRAY[1, 2])
SELECT format('%s %s', 1)
SELECT format('%d', 1)
SELECT format('%I', NULL)
SELECT format('100%')
SET TIME ZONE 'Europe/Berlin'
SELECT id, (ts AT TIME ZONE 'UTC')::time, format('%s', ts AT TIME ZONE 'UTC') FROM a
SET TIME ZONE 'UTC'
DROP TABLE gate
