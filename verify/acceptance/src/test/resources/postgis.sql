SELECT g, ST_AsText(g), ST_AsEWKT(g), ST_AsText(g, 2), ST_AsGeoJSON(g), ST_AsGeoJSON(g, 3), ST_AsBinary(g), to_json(g)::text FROM shapes
SELECT ST_GeometryType(g), ST_NPoints(g), ST_IsEmpty(g), ST_IsValid(g), ST_SRID(g), ST_XMin(g), ST_XMax(g), ST_YMin(g), ST_YMax(g) FROM shapes
SELECT id, ST_Area(g), ST_Length(g), ST_X(ST_Centroid(g)), ST_Y(ST_Centroid(g)) FROM shapes
SELECT id, ST_GeoHash(g), ST_GeoHash(g, 7), ST_GeoHash(g::geography, 3) FROM shapes
SELECT ST_PointFromGeoHash(ST_GeoHash(g, 9)), ST_GeomFromGeoHash(ST_GeoHash(g, 9), 4) FROM shapes
SELECT ST_GeomFromText(ST_AsText(g), 3857), ST_GeomFromEWKT(ST_AsEWKT(g)), ST_GeomFromWKB(ST_AsBinary(g)), g::text::geometry, g::geography::geometry FROM shapes
SELECT ST_GeomFromGeoJSON(ST_AsGeoJSON(g)), ST_GeomFromGeoJSON(ST_AsGeoJSON(ST_SetSRID(g, 3857))::jsonb) FROM shapes WHERE NOT ST_IsEmpty(g)
SELECT a.id, b.id, ST_Intersects(a.g, b.g), ST_Contains(a.g, b.g), ST_Within(a.g, b.g), ST_Covers(a.g, b.g), ST_CoveredBy(a.g, b.g), a.g = b.g FROM shapes a, shapes b
SELECT a.id, b.id, ST_Distance(a.g, b.g), ST_DWithin(a.g, b.g, 1.37) FROM shapes a, shapes b
SELECT a.id, b.id, ST_Distance(a.e, b.e), ST_Distance(a.e, b.e, false), ST_DistanceSphere(a.e::geometry, b.e::geometry) FROM globe a, globe b
SELECT a.id, b.id, ST_DWithin(a.e, b.e, 170000), ST_DWithin(a.e, b.e, 170000, false), ST_Intersects(a.e, b.e) FROM globe a, globe b
SELECT id, ST_Area(e), ST_Length(e), ST_AsEWKT(e), ST_AsGeoJSON(e), ST_SRID(e), to_json(e)::text FROM globe
SELECT z.id, p.id FROM zones z JOIN pings p ON ST_Contains(z.g, ST_Point(p.lon, p.lat))
SELECT z.id, count(p.id) FROM zones z LEFT JOIN pings p ON ST_Intersects(ST_MakePoint(p.lon, p.lat), z.g) GROUP BY z.id
SELECT z.id, p.id FROM pings p FULL JOIN zones z ON ST_CoveredBy(ST_Point(p.lon, p.lat), z.g) AND p.id % 2 = z.id % 2
SELECT id FROM pings p WHERE NOT EXISTS (SELECT 1 FROM zones z WHERE ST_DWithin(z.g, ST_Point(p.lon, p.lat), z.id / 997.0))
SELECT z.id, p.id FROM zones z, pings p WHERE ST_Distance(z.g, ST_Point(p.lon, p.lat)) < 0.1234
SELECT a.id, b.id FROM zones a JOIN zones b ON ST_Intersects(a.g, b.g) AND a.id < b.id
SELECT z.id, p.id FROM zones z JOIN pings p ON ST_DWithin(z.g::geography, ST_Point(p.lon, p.lat), 21000)
SELECT z.id, p.id FROM zones z JOIN pings p ON ST_Covers(z.g::geography, ST_Point(p.lon + 0.001, p.lat + 0.001)::geography)
SELECT a.id, b.id FROM pings a JOIN pings b ON 30000 > ST_DistanceSphere(ST_Point(a.lon, a.lat), ST_Point(b.lon, b.lat))
SELECT z.id, p.id FROM zones z JOIN pings p ON p.lon BETWEEN ST_XMin(z.g) AND ST_XMax(z.g) AND p.lat BETWEEN ST_YMin(z.g) AND ST_YMax(z.g)
SELECT a.id, b.id FROM pings a JOIN pings b ON a.id <> 7 AND 100 / (a.id - 7) > b.id AND b.id > a.id
SELECT g, count(*) FROM shapes GROUP BY g
SELECT ST_AsText(ST_Point(x, -x)), ST_AsGeoJSON(ST_Point(x, 0)), ST_AsText(ST_Point(x, 0), 0) FROM unnest(ARRAY[0, 1e-9, 1.2345678901234567e-8, 0.1 + 0.2, 2.5, 1e15, 123456789012345.678, 1.5e300, 1.25e-20]::float8[]) x
SELECT ST_MakeLine(ST_Point(1, 2), ST_Point(3, 4)), ST_MakeEnvelope(3, 4, 1, 2, 4326), ST_Point(1, 2, 4326), ST_SetSRID(ST_Point(1, 2), -1), ST_Point(NULL, 1)
SELECT 'srid=4326;point ( 1 2 )'::geometry, 'MULTIPOINT((1 2), (3 4))'::geometry, '{"type": "Point", "coordinates": [1, 2e0]}'::geometry, '00000000013FF00000000000004000000000000000'::geometry
SELECT ST_Distance('POINT(0 0)', 'POINT(3 4)'), ST_Distance('POINT(0 0)'::geography, 'POINT(3 4)'), ST_GeogFromText('POINT(180 -90)')
SELECT ST_Distance('POINT(179.5 10)'::geography, 'LINESTRING(179 0, -179 20)'), ST_Intersects('POLYGON((170 -5, -170 -5, -170 5, 170 5, 170 -5))'::geography, 'POINT(180 1)')
SELECT ST_Intersects('POLYGON((0 80, 120 80, -120 80, 0 80))'::geography, p::geography) FROM (VALUES ('POINT(5 89)'), ('POINT(5 -89)'), ('POINT(60 81)')) v (p)
SELECT 'POINT(1)'::geometry
SELECT 'POINT(1 2) and more'::geometry
SELECT 'POLYGON((0 0, 1 0, 1 1, 0 1))'::geometry
SELECT 'POLYGON((0 0, 1 0, 0 0))'::geometry
SELECT 'LINESTRING(0 0)'::geometry
SELECT ''::geometry
SELECT '0101000000000000000000F03F'::geometry
SELECT '010200000099999999'::geometry
SELECT '01zz'::geometry
SELECT ST_GeomFromGeoJSON('{"type": "Feature"}')
SELECT ST_GeomFromGeoJSON('{"type": "Point", "coordinates": [1]}')
SELECT ST_X('LINESTRING(0 0, 1 1)'::geometry)
SELECT ST_Contains(ST_MakeEnvelope(0, 0, 2, 2, 4326), ST_Point(1, 1))
SELECT ST_DWithin(ST_Point(0, 0), ST_Point(1, 1), -1)
SELECT ST_GeoHash(ST_Point(200, 0))
SELECT ST_PointFromGeoHash('ai')
SELECT ST_Point(1, 2, 3857)::geography
SELECT x, y, lon, lat, ST_Distance(ST_MakeEnvelope(x, y, x + 2, y + 1)::geography, ST_Point(lon, lat)::geography) > 1 FROM generate_series(-3, 3) x, generate_series(-2, 40, 7) y, generate_series(-3, 5) lon, generate_series(-10.25, 45, 2.5) lat
SELECT 'POINT(1 2)'::geometry(Point, 4326), ST_Point(1, 2, 3857)::geometry(point), 'POINT(1 2)'::geography(POINT), ST_Point(1, 2)::geometry(Geometry, 27700), NULL::geometry(Polygon)
SELECT 'POINT(1 2)'::geometry(Polygon)
SELECT ST_Point(1, 2, 3857)::geometry(Point, 4326)
SELECT 'POINT(1 2)'::geometry(Blob)
CREATE TABLE depots (id int PRIMARY KEY, spot geometry(Point, 4326), fence geography(Polygon), anything geometry(Geometry, 3857), way geometry(LineString))
INSERT INTO depots VALUES (1, 'POINT(1 2)', 'POLYGON((0 0, 1 0, 1 1, 0 0))', 'MULTIPOINT(1 2)', 'SRID=2154;LINESTRING(0 0, 1 1)'), (2, ST_Point(3, 4, 4326), NULL, NULL, NULL) RETURNING *
INSERT INTO depots (id, spot) VALUES (3, 'LINESTRING(0 0, 1 1)')
INSERT INTO depots (id, spot) SELECT id + 10, ST_Point(lon, lat, 3857) FROM pings
INSERT INTO depots (id, spot) SELECT id + 10, ST_Point(lon, lat) FROM pings WHERE id < 4
UPDATE depots SET fence = spot::geography
UPDATE depots SET anything = ST_Point(id, 0) WHERE id = 2
INSERT INTO depots (id, spot) VALUES (1, 'POINT(5 6)') ON CONFLICT (id) DO UPDATE SET spot = excluded.spot RETURNING spot
ALTER TABLE depots ADD gate geometry(Point, 4326) DEFAULT 'POINT(7 8)'
ALTER TABLE depots ALTER anything TYPE geometry(Point, 3857)
ALTER TABLE depots ALTER spot TYPE geometry(Point)
ALTER TABLE depots ALTER way TYPE geometry(LineString, 2154)
SELECT * FROM depots
SELECT attname, format_type(atttypid, atttypmod), atttypmod FROM pg_attribute WHERE attrelid = 'depots'::regclass AND attnum > 0 AND NOT attisdropped
SELECT x, y, round(h, 2), round(w, 2), ST_Intersects(a, b), ST_DWithin(a, b, 1000) FROM generate_series(-125, 30, 5) x, generate_series(25, 59) y, (VALUES (0.5), (1)) hs (h), (VALUES (0.1), (0.25), (7)) ws (w), LATERAL (SELECT ST_MakeEnvelope(x, y, x + 1, y + h, 4326)::geography a, ST_MakeEnvelope(x, y + h + w, x + 1, y + h + h + w, 4326)::geography b) boxes
SELECT x, y, z, ST_Intersects(a, b), ST_Distance(a, b, false) FROM generate_series(-179, 180, 7) x, generate_series(-80, 60, 5) y, generate_series(3, 18, 5) z, LATERAL (SELECT ST_MakeLine(ST_Point(x, y), ST_Point(x, y + 2))::geography a, ST_MakeLine(ST_Point(x, y + z + 1), ST_Point(x, y + z))::geography b) lines
SELECT x, y, ST_Intersects(ST_MakeLine(ST_Point(x, y), ST_Point(x, y + 2))::geography, ST_MakeLine(ST_Point(x - 1, y + 1), ST_Point(x + 1, y + 1))::geography) FROM generate_series(-170, 170, 7) x, generate_series(-80, 80, 5) y
SELECT count(*) FROM pings p JOIN zones z ON ST_Contains(ST_MakeEnvelope(1000 + z.id, 0, 1001 + z.id, 1, 3857), ST_SetSRID(ST_Point(lon, lat), 4326))
SELECT count(*) FROM pings p JOIN zones z ON ST_DWithin(g, ST_SetSRID(ST_Point(lon + 90, lat), CASE p.id WHEN 299 THEN 4326 ELSE 0 END), 1)
SELECT count(*) FROM pings p LEFT JOIN zones z ON ST_Intersects(ST_SetSRID(g, CASE z.id WHEN 177 THEN 4326 ELSE 0 END), ST_Point(lon + 90, lat))
SELECT x, y, ST_Contains(f, p), ST_Covers(f, p), ST_Intersects(p, f), ST_DWithin(f, p, 0.2), ST_Distance(f, p) FROM generate_series(-1, 7) x, generate_series(-1, 7) y, LATERAL (SELECT ST_Point(x + 0.5, y + 0.5) p, 'MULTIPOLYGON(((0 0,4 0,4 4,0 4,0 0)),((2 2,6 2,6 6,2 6,2 2)),((3 3,5 3,5 5,3 5,3 3)))'::geometry f) s
SELECT ST_Distance('MULTIPOLYGON(((0 0,4 0,4 4,0 4,0 0)),((2 2,6 2,6 6,2 6,2 2)))'::geometry, g::geometry) FROM (VALUES ('LINESTRING(2.5 2.5,3 3)'), ('MULTIPOINT(9 9,3 3)'), ('POLYGON((3 3,3.1 3,3.2 3,3.3 3,3.4 3,3.5 3,3.5 3.1,3.5 3.2,3.5 3.3,3.5 3.4,3.5 3.5,3 3))')) v (g)
SELECT 'MULTIPOLYGON(((0 0,9 0,9 9,0 0))),((20 20,21 20,21 21,20 20)))'::geometry
SELECT 'POLYGON((0 0,9 0,9 9,0 9,0 0)),(1 1,2 1,2 2,1 1))'::geography
SELECT ST_GeomFromText('LINESTRING(0 0,1 1);LINESTRING(1 1,2 2)')
SELECT 'POINT EMPTY POINT(1 1)'::geometry
SELECT 'POINT EMPTY)'::geometry
SELECT 'POINT(1 1) EMPTY'::geometry
SELECT ST_AsText(' srid=4326; multipolygon ( empty , ((0 0,1 0,1 1,0 0)) ) '::geometry), ST_AsText('point  empty'::geometry)
SELECT x, y, round(w, 2), ST_GeoHash(ST_MakeEnvelope(x, y, x + w, y + w)) FROM generate_series(-170, 140, 7) x, generate_series(-80, 60, 7) y, (VALUES (0.01), (0.1), (1), (20)) ws (w)
CREATE TABLE depots_copy AS SELECT spot, fence, spot::geometry plain, way::geometry(LineString, 2154) marked FROM depots LIMIT 0
SELECT attname, format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'depots_copy'::regclass AND attnum > 0
