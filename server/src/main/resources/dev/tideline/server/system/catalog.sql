-- The views among the relations of catalog-relations.txt. Each lists only the columns for which it has values.

CREATE VIEW pg_catalog.pg_user (usename, usesysid, usecreatedb, usesuper, userepl, usebypassrls, passwd) AS
SELECT rolname, oid, rolcreatedb, rolsuper, rolreplication, rolbypassrls, rolpassword FROM pg_roles WHERE rolcanlogin IS NOT FALSE;

CREATE VIEW pg_catalog.pg_group (groname, grosysid, grolist) AS
SELECT rolname, oid, ARRAY(SELECT member FROM pg_auth_members WHERE roleid = r.oid ORDER BY 1) FROM pg_roles r WHERE NOT rolcanlogin;

CREATE VIEW pg_catalog.pg_tables (schemaname, tablename, tableowner, hasindexes, hasrules, hastriggers, rowsecurity) AS
SELECT nspname, relname, pg_get_userbyid(relowner), relhasindex, false, false, relrowsecurity
FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace WHERE relkind = 'r';

CREATE VIEW pg_catalog.pg_policies (schemaname, tablename, policyname, permissive, roles, cmd, qual, with_check) AS
SELECT nspname, relname, polname, CASE WHEN polpermissive THEN 'PERMISSIVE' ELSE 'RESTRICTIVE' END,
    CASE WHEN polroles = '{0}' THEN '{public}' ELSE ARRAY(SELECT rolname FROM pg_roles WHERE oid = ANY (polroles) ORDER BY 1) END,
    CASE polcmd WHEN 'r' THEN 'SELECT' WHEN 'a' THEN 'INSERT' WHEN 'w' THEN 'UPDATE' WHEN 'd' THEN 'DELETE' ELSE 'ALL' END, polqual, polwithcheck
FROM pg_policy JOIN pg_class c ON c.oid = polrelid JOIN pg_namespace n ON n.oid = relnamespace;

CREATE VIEW pg_catalog.pg_views (schemaname, viewname, viewowner, definition) AS
SELECT nspname, relname, pg_get_userbyid(relowner), pg_get_viewdef(c.oid)
FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE relkind = 'v';

CREATE VIEW pg_catalog.pg_matviews (schemaname, matviewname, matviewowner, hasindexes, ispopulated, definition) AS
SELECT nspname, relname, pg_get_userbyid(relowner), relhasindex, relispopulated, pg_get_viewdef(c.oid)
FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE relkind = 'm';

CREATE VIEW pg_catalog.pg_indexes (schemaname, tablename, indexname, indexdef) AS
SELECT nspname, t.relname, i.relname, pg_get_indexdef(i.oid)
FROM pg_index JOIN pg_class t ON t.oid = indrelid JOIN pg_class i ON i.oid = indexrelid JOIN pg_namespace n ON n.oid = t.relnamespace;

CREATE VIEW pg_catalog.pg_sequences (schemaname, sequencename, sequenceowner, data_type, start_value, min_value, max_value, increment_by, cycle, cache_size, last_value) AS
SELECT nspname, relname, pg_get_userbyid(relowner), seqtypid, seqstart, seqmin, seqmax, seqincrement, seqcycle, seqcache, pg_sequence_last_value(c.oid)
FROM pg_sequence JOIN pg_class c ON c.oid = seqrelid JOIN pg_namespace n ON n.oid = relnamespace;

CREATE VIEW pg_catalog.pg_stat_activity (datid, datname, pid, usesysid, usename, application_name, backend_start, xact_start, query_start, state_change, state, query, backend_type) AS
SELECT d.oid, datname, pid, r.oid, user_name, application_name, started_at, xact_start, query_start, state_change, state, query, 'client backend'
FROM system.connections CROSS JOIN pg_database d LEFT JOIN pg_roles r ON rolname = user_name;

CREATE VIEW pg_catalog.pg_stat_all_tables (relid, schemaname, relname, n_live_tup) AS
SELECT c.oid, nspname, relname, pg_stat_get_live_tuples(c.oid) FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE relkind = 'r';

CREATE VIEW pg_catalog.pg_stat_user_tables (relid, schemaname, relname, n_live_tup) AS
SELECT relid, schemaname, relname, n_live_tup FROM pg_stat_all_tables WHERE schemaname <> 'pg_catalog';

CREATE VIEW pg_catalog.pg_available_extensions (name, default_version, installed_version) AS
SELECT extname, extversion, extversion FROM pg_extension;

CREATE VIEW information_schema.information_schema_catalog_name (catalog_name) AS SELECT current_database();

CREATE VIEW information_schema.character_sets (character_set_name, character_repertoire, form_of_use, default_collate_catalog) AS
SELECT 'UTF8', 'UCS', 'UTF8', current_database();

CREATE VIEW information_schema.enabled_roles (role_name) AS SELECT rolname FROM pg_roles WHERE pg_has_role(oid, 'USAGE');

CREATE VIEW information_schema.schemata (catalog_name, schema_name, schema_owner) AS
SELECT current_database(), schema_name, owner FROM system.schemas WHERE privileges <> '';

CREATE VIEW information_schema.tables (table_catalog, table_schema, table_name, table_type, is_insertable_into, is_typed) AS
SELECT current_database(), nspname, relname,
    CASE WHEN relkind = 'v' THEN 'VIEW' WHEN relkind = 'f' THEN 'FOREIGN' WHEN relpersistence = 't' THEN 'LOCAL TEMPORARY' ELSE 'BASE TABLE' END,
    CASE WHEN relkind = 'r' AND nspname <> 'pg_catalog' THEN 'YES' ELSE 'NO' END, 'NO'
FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace WHERE relkind IN ('r', 'v', 'f');

CREATE VIEW information_schema.views (table_catalog, table_schema, table_name, view_definition, check_option, is_updatable, is_insertable_into,
    is_trigger_updatable, is_trigger_deletable, is_trigger_insertable_into) AS
SELECT current_database(), schemaname, viewname, definition, 'NONE', 'NO', 'NO', 'NO', 'NO', 'NO' FROM pg_views;

CREATE VIEW information_schema.view_table_usage (view_catalog, view_schema, view_name, table_catalog, table_schema, table_name) AS
SELECT DISTINCT current_database(), vn.nspname, v.relname, current_database(), tn.nspname, t.relname
FROM pg_depend JOIN pg_class v ON v.oid = objid JOIN pg_namespace vn ON vn.oid = v.relnamespace
    JOIN pg_class t ON t.oid = refobjid JOIN pg_namespace tn ON tn.oid = t.relnamespace
WHERE classid = 'pg_catalog.pg_rewrite'::regclass AND deptype = 'n';

CREATE VIEW information_schema.table_privileges (grantor, grantee, table_catalog, table_schema, table_name, privilege_type, is_grantable, with_hierarchy) AS
SELECT owner, CASE WHEN grantee = 'public' THEN 'PUBLIC' ELSE grantee END, current_database(), schema_name, relation_name, privilege,
    CASE WHEN grantee = owner THEN 'YES' ELSE 'NO' END, CASE WHEN privilege = 'SELECT' THEN 'YES' ELSE 'NO' END
FROM system.grants WHERE relation_name IS NOT NULL;

CREATE VIEW information_schema.role_table_grants (grantor, grantee, table_catalog, table_schema, table_name, privilege_type, is_grantable, with_hierarchy) AS
SELECT * FROM information_schema.table_privileges
WHERE grantor IN (SELECT role_name FROM information_schema.enabled_roles) OR grantee IN (SELECT role_name FROM information_schema.enabled_roles);

CREATE VIEW information_schema.columns (table_catalog, table_schema, table_name, column_name, ordinal_position, column_default, is_nullable, data_type,
    character_maximum_length, character_octet_length, numeric_precision, numeric_precision_radix, numeric_scale, datetime_precision,
    udt_catalog, udt_schema, udt_name, dtd_identifier, is_self_referencing, is_identity, identity_generation,
    identity_start, identity_increment, identity_maximum, identity_minimum, identity_cycle, is_generated, is_updatable) AS
SELECT current_database(), nspname, relname, attname, attnum, adbin, CASE WHEN attnotnull THEN 'NO' ELSE 'YES' END,
    CASE WHEN typcategory = 'A' THEN 'ARRAY' WHEN typcategory = 'E' THEN 'USER-DEFINED' ELSE format_type(atttypid, NULL) END,
    CASE WHEN typname IN ('varchar', 'bpchar') THEN nullif(atttypmod, -1) - 4 END,
    CASE WHEN typname IN ('varchar', 'bpchar') THEN least(4 * (nullif(atttypmod, -1) - 4)::bigint, 1073741824) WHEN typname = 'text' THEN 1073741824 END,
    CASE typname WHEN 'int2' THEN 16 WHEN 'int4' THEN 32 WHEN 'int8' THEN 64 WHEN 'float4' THEN 24 WHEN 'float8' THEN 53
        WHEN 'numeric' THEN (nullif(atttypmod, -1) - 4) / 65536 END,
    CASE WHEN typname = 'numeric' THEN 10 WHEN typname IN ('int2', 'int4', 'int8', 'float4', 'float8') THEN 2 END,
    CASE WHEN typname = 'numeric' THEN (nullif(atttypmod, -1) - 4) % 65536 WHEN typname IN ('int2', 'int4', 'int8') THEN 0 END,
    CASE WHEN typname = 'date' THEN 0 WHEN typcategory IN ('D', 'T') THEN coalesce(nullif(atttypmod, -1), 6) END,
    current_database(), typnamespace::regnamespace::text, typname, attnum, 'NO',
    CASE WHEN attidentity IN ('a', 'd') THEN 'YES' ELSE 'NO' END, CASE attidentity WHEN 'a' THEN 'ALWAYS' WHEN 'd' THEN 'BY DEFAULT' END,
    seqstart, seqincrement, seqmax, seqmin, 'NO', 'NEVER',
    CASE WHEN relkind = 'r' AND nspname <> 'pg_catalog' THEN 'YES' ELSE 'NO' END
FROM pg_attribute JOIN pg_class c ON c.oid = attrelid JOIN pg_namespace n ON n.oid = relnamespace JOIN pg_type t ON t.oid = atttypid
    LEFT JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum
    LEFT JOIN (pg_depend JOIN pg_sequence ON seqrelid = objid) ON refobjid = attrelid AND refobjsubid = attnum
WHERE relkind IN ('r', 'v', 'f');

CREATE VIEW information_schema.routines (specific_catalog, specific_schema, specific_name, routine_catalog, routine_schema, routine_name, routine_type, data_type) AS
SELECT current_database(), nspname, proname || '_' || p.oid, current_database(), nspname, proname, CASE WHEN prokind = 'f' THEN 'FUNCTION' END,
    format_type(prorettype, NULL)
FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace;

CREATE VIEW information_schema.table_constraints (constraint_catalog, constraint_schema, constraint_name, table_catalog, table_schema, table_name,
    constraint_type, is_deferrable, initially_deferred, enforced, nulls_distinct) AS
SELECT current_database(), nspname, conname, current_database(), nspname, relname,
    CASE contype WHEN 'c' THEN 'CHECK' WHEN 'f' THEN 'FOREIGN KEY' WHEN 'p' THEN 'PRIMARY KEY' ELSE 'UNIQUE' END,
    CASE WHEN condeferrable THEN 'YES' ELSE 'NO' END, CASE WHEN condeferred THEN 'YES' ELSE 'NO' END,
    CASE WHEN contype = 'f' THEN 'NO' ELSE 'YES' END, CASE WHEN contype = 'u' THEN 'YES' END
FROM pg_constraint JOIN pg_class c ON c.oid = conrelid JOIN pg_namespace n ON n.oid = connamespace;

CREATE VIEW information_schema.check_constraints (constraint_catalog, constraint_schema, constraint_name, check_clause) AS
SELECT current_database(), nspname, conname, conbin FROM pg_constraint JOIN pg_namespace n ON n.oid = connamespace WHERE contype = 'c';

CREATE VIEW information_schema.key_column_usage (constraint_catalog, constraint_schema, constraint_name, table_catalog, table_schema, table_name,
    column_name, ordinal_position, position_in_unique_constraint) AS
SELECT current_database(), nspname, conname, current_database(), nspname, relname, attname, array_position(conkey, attnum),
    array_position(string_to_array(indkey::text, ' '), confkey[array_position(conkey, attnum)]::text)
FROM pg_constraint JOIN pg_class c ON c.oid = conrelid JOIN pg_namespace n ON n.oid = connamespace
    JOIN pg_attribute ON attrelid = conrelid AND attnum = ANY (conkey) LEFT JOIN pg_index ON indexrelid = conindid AND contype = 'f'
WHERE contype <> 'c';

CREATE VIEW information_schema.constraint_column_usage (table_catalog, table_schema, table_name, column_name, constraint_catalog, constraint_schema,
    constraint_name) AS
SELECT current_database(), tn.nspname, relname, attname, current_database(), cn.nspname, conname
FROM pg_constraint JOIN pg_namespace cn ON cn.oid = connamespace JOIN pg_class c ON c.oid = CASE WHEN contype = 'f' THEN confrelid ELSE conrelid END
    JOIN pg_namespace tn ON tn.oid = relnamespace JOIN pg_attribute ON attrelid = c.oid AND attnum = ANY (coalesce(confkey, conkey));

CREATE VIEW information_schema.referential_constraints (constraint_catalog, constraint_schema, constraint_name, unique_constraint_catalog,
    unique_constraint_schema, unique_constraint_name, match_option, update_rule, delete_rule) AS
SELECT current_database(), fn.nspname, f.conname, CASE WHEN k.oid IS NOT NULL THEN current_database() END, kn.nspname, k.conname,
    CASE WHEN f.confmatchtype = 'f' THEN 'FULL' ELSE 'NONE' END,
    CASE f.confupdtype WHEN 'c' THEN 'CASCADE' WHEN 'n' THEN 'SET NULL' WHEN 'd' THEN 'SET DEFAULT' WHEN 'r' THEN 'RESTRICT' ELSE 'NO ACTION' END,
    CASE f.confdeltype WHEN 'c' THEN 'CASCADE' WHEN 'n' THEN 'SET NULL' WHEN 'd' THEN 'SET DEFAULT' WHEN 'r' THEN 'RESTRICT' ELSE 'NO ACTION' END
FROM pg_constraint f JOIN pg_namespace fn ON fn.oid = f.connamespace
    LEFT JOIN pg_constraint k ON k.conindid = f.conindid AND k.contype IN ('p', 'u') LEFT JOIN pg_namespace kn ON kn.oid = k.connamespace
WHERE f.contype = 'f';
