-- The catalog as it was before revision 7. A view that was stored then goes on reading these, and so keeps its columns and their types.

CREATE VIEW system.types AS
WITH plain (kind, oid, short_name, long_name, bytes, category, bits, array_oid) AS (VALUES
    ('boolean', 16, 'bool', 'boolean', 1, 'B', NULL, 1000),
    ('smallint', 21, 'int2', 'smallint', 2, 'N', 16, 1005),
    ('integer', 23, 'int4', 'integer', 4, 'N', 32, 1007),
    ('bigint', 20, 'int8', 'bigint', 8, 'N', 64, 1016),
    ('real', 700, 'float4', 'real', 4, 'N', 24, 1021),
    ('double', 701, 'float8', 'double precision', 8, 'N', 53, 1022),
    ('decimal', 1700, 'numeric', 'numeric', -1, 'N', NULL, 1231),
    ('text', 25, 'text', 'text', -1, 'S', NULL, 1009),
    ('varchar', 1043, 'varchar', 'character varying', -1, 'S', NULL, 1015),
    ('name', 19, 'name', 'name', 64, 'S', NULL, 1003),
    ('date', 1082, 'date', 'date', 4, 'D', NULL, 1182),
    ('timestamp', 1114, 'timestamp', 'timestamp without time zone', 8, 'D', NULL, 1115),
    ('timestamptz', 1184, 'timestamptz', 'timestamp with time zone', 8, 'D', NULL, 1185),
    ('interval', 1186, 'interval', 'interval', 16, 'T', NULL, 1187),
    ('time', 1083, 'time', 'time without time zone', 8, 'D', NULL, 1183),
    ('record', 2249, 'record', 'record', -1, 'P', NULL, 2287),
    ('uuid', 2950, 'uuid', 'uuid', 16, 'U', NULL, 2951),
    ('bytea', 17, 'bytea', 'bytea', -1, 'U', NULL, 1001),
    ('json', 114, 'json', 'json', -1, 'U', NULL, 199),
    ('jsonb', 3802, 'jsonb', 'jsonb', -1, 'U', NULL, 3807))
SELECT *, 0 AS element_oid FROM plain
UNION ALL SELECT kind || '[]', array_oid, '_' || short_name, long_name || '[]', -1, 'A', NULL, 0, oid FROM plain;

CREATE VIEW information_schema.schemata AS
SELECT current_database() AS catalog_name, schema_name, owner AS schema_owner FROM system.schemas WHERE privileges <> '';

CREATE VIEW information_schema.tables AS
SELECT current_database() AS table_catalog, schema_name AS table_schema, relation_name AS table_name,
    CASE WHEN is_view THEN 'VIEW' WHEN is_temporary THEN 'LOCAL TEMPORARY' ELSE 'BASE TABLE' END AS table_type,
    CASE WHEN is_view THEN 'NO' ELSE 'YES' END AS is_insertable_into, 'NO' AS is_typed
FROM system.relations;

CREATE VIEW information_schema.views AS
SELECT current_database() AS table_catalog, schema_name AS table_schema, relation_name AS table_name, definition AS view_definition,
    'NONE' AS check_option, 'NO' AS is_updatable, 'NO' AS is_insertable_into
FROM system.views JOIN system.relations ON full_name = view_name;

CREATE VIEW information_schema.table_privileges AS
SELECT owner AS grantor, CASE WHEN grantee = 'public' THEN 'PUBLIC' ELSE grantee END AS grantee, current_database() AS table_catalog,
    schema_name AS table_schema, relation_name AS table_name, privilege AS privilege_type, CASE WHEN grantee = owner THEN 'YES' ELSE 'NO' END AS is_grantable
FROM system.grants WHERE relation_name IS NOT NULL;

CREATE VIEW information_schema.columns AS
SELECT current_database() AS table_catalog, schema_name AS table_schema, relation_name AS table_name, column_name, ordinal_position,
    column_default, CASE WHEN nullable THEN 'YES' ELSE 'NO' END AS is_nullable, CASE WHEN category = 'A' THEN 'ARRAY' ELSE long_name END AS data_type,
    nullif(longest, 0) AS character_maximum_length,
    CASE WHEN kind = 'decimal' THEN nullif(digits, 0) ELSE bits END AS numeric_precision,
    CASE WHEN kind = 'decimal' THEN 10 WHEN category = 'N' THEN 2 END AS numeric_precision_radix,
    CASE WHEN digits > 0 AND kind = 'decimal' OR kind IN ('smallint', 'integer', 'bigint') THEN decimals END AS numeric_scale,
    CASE WHEN kind = 'date' THEN 0 WHEN kind IN ('time', 'timestamp', 'timestamptz', 'interval') THEN 6 END AS datetime_precision,
    NULL::text AS collation_name, NULL::text AS domain_name,
    current_database() AS udt_catalog, 'pg_catalog' AS udt_schema, short_name AS udt_name,
    'NO' AS is_identity, 'NEVER' AS is_generated
FROM system.relations JOIN system.attributes USING (relation_id) JOIN system.types USING (kind);

-- There are no keys and no routines.
CREATE VIEW information_schema.table_constraints AS
SELECT '' AS constraint_catalog, '' AS constraint_schema, '' AS constraint_name, '' AS table_catalog, '' AS table_schema, '' AS table_name,
    '' AS constraint_type WHERE false;

CREATE VIEW information_schema.key_column_usage AS
SELECT '' AS constraint_catalog, '' AS constraint_schema, '' AS constraint_name, '' AS table_catalog, '' AS table_schema, '' AS table_name,
    '' AS column_name, 0 AS ordinal_position, 0 AS position_in_unique_constraint WHERE false;

CREATE VIEW information_schema.referential_constraints AS
SELECT '' AS constraint_catalog, '' AS constraint_schema, '' AS constraint_name, '' AS unique_constraint_catalog, '' AS unique_constraint_schema,
    '' AS unique_constraint_name, '' AS update_rule, '' AS delete_rule WHERE false;

CREATE VIEW information_schema.routines AS
SELECT '' AS specific_name, '' AS routine_catalog, '' AS routine_schema, '' AS routine_name, '' AS routine_type, '' AS data_type WHERE false;

CREATE VIEW pg_catalog.pg_database AS
SELECT 1 AS oid, current_database() AS datname, true AS datallowconn, false AS datistemplate;

CREATE VIEW pg_catalog.pg_namespace AS
SELECT schema_id AS oid, schema_name AS nspname FROM system.schemas;

CREATE VIEW pg_catalog.pg_class AS
SELECT relation_id AS oid, relation_name AS relname, schema_id AS relnamespace, CASE WHEN is_view THEN 'v' ELSE 'r' END AS relkind,
    CASE WHEN is_temporary THEN 't' ELSE 'p' END AS relpersistence, false AS relhasindex, false AS relispartition
FROM system.relations JOIN system.schemas n USING (schema_name);

-- atttypname is ours. It stands in for format_type(atttypid, atttypmod).
CREATE VIEW pg_catalog.pg_attribute AS
SELECT relation_id AS attrelid, column_name AS attname, oid AS atttypid, bytes AS attlen, ordinal_position AS attnum,
    CASE WHEN digits > 0 THEN digits * 65536 + decimals + 4 WHEN kind = 'varchar' THEN longest + 4 ELSE -1 END AS atttypmod,
    NOT nullable AS attnotnull, column_default IS NOT NULL AS atthasdef, '' AS attidentity, '' AS attgenerated, false AS attisdropped,
    CASE WHEN digits > 0 THEN replace(long_name, 'numeric', concat('numeric(', digits, ',', decimals, ')'))
        WHEN kind = 'varchar' THEN concat(long_name, '(', longest, ')') ELSE long_name END AS atttypname
FROM system.attributes JOIN system.types USING (kind);

CREATE VIEW pg_catalog.pg_type AS
SELECT oid, short_name AS typname, 11 AS typnamespace, bytes AS typlen, 'b' AS typtype, category AS typcategory, ',' AS typdelim,
    0 AS typrelid, element_oid AS typelem, array_oid AS typarray,
    CASE WHEN category = 'A' THEN 'array_in' ELSE short_name || 'in' END AS typinput, false AS typnotnull, 0 AS typbasetype, -1 AS typtypmod
FROM system.types;

CREATE VIEW pg_catalog.pg_stat_activity AS
SELECT current_database() AS datname, pid, user_name AS usename, started_at AS backend_start, 'client backend' AS backend_type FROM system.connections;

CREATE VIEW pg_catalog.pg_tables AS
SELECT schema_name AS schemaname, relation_name AS tablename, owner AS tableowner FROM system.relations WHERE NOT is_view;

CREATE VIEW pg_catalog.pg_views AS
SELECT schema_name AS schemaname, relation_name AS viewname, owner AS viewowner, definition FROM system.views JOIN system.relations ON full_name = view_name;

-- Only what JDBC asks for, as the cluster has it. SHOW has a session's own settings.
CREATE VIEW pg_catalog.pg_settings AS
SELECT * FROM (VALUES ('default_transaction_isolation', 'read committed'), ('max_index_keys', '0')) s (name, setting);

CREATE VIEW pg_catalog.pg_attrdef AS
SELECT relation_id AS adrelid, ordinal_position AS adnum, column_default AS adbin FROM system.attributes WHERE column_default IS NOT NULL;

-- 1259 and 2615 are PostgreSQL's numbers for pg_class and pg_namespace.
CREATE VIEW pg_catalog.pg_description AS
SELECT * FROM (
    SELECT relation_id, 1259::bigint, 0, comment FROM system.relations
    UNION ALL SELECT relation_id, 1259, ordinal_position, column_comment FROM system.attributes
    UNION ALL SELECT schema_id, 2615, 0, comment FROM system.schemas
) d (objoid, classoid, objsubid, description) WHERE description IS NOT NULL;

-- Nor are there constraints or enums.
CREATE VIEW pg_catalog.pg_constraint AS SELECT 0 AS oid, '' AS conname, 0::bigint AS conrelid, '' AS contype WHERE false;

CREATE VIEW pg_catalog.pg_enum AS SELECT 0 AS oid, 0 AS enumtypid, '' AS enumlabel WHERE false;
