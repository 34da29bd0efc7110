-- The functions of pg_catalog. A call is bound as the body of the first definition that its arguments suit.
-- fact(subject, key) reads CatalogFacts, and raise(sqlstate, message) fails unless the message is NULL.

-- Names and their OIDs. A cast of a text to regclass calls regclassin, and so on.

CREATE FUNCTION regclassin(name text) RETURN coalesce(substring(name, '^\d+$'), fact('regclass oid', array_to_string(parse_ident(name), '.')),
    raise('42P01', 'relation "' || array_to_string(parse_ident(name), '.') || '" does not exist'))::oid;
CREATE FUNCTION to_regclass(name text) RETURN fact('regclass oid', array_to_string(parse_ident(name), '.'))::oid::regclass;

CREATE FUNCTION regtypein(name text) RETURN coalesce(substring(name, '^\d+$'), to_regtype(name)::oid::text, raise('42704', 'type "' || name || '" does not exist'))::oid;
CREATE FUNCTION to_regtype(name text) RETURN
    fact('regtype oid', CASE WHEN name ~ '["\.]'
        THEN '"' || array_to_string(parse_ident(regexp_replace(name, '(\s|\([\d, ]*\)|\[\d*\])*$', '')), '"."') || CASE WHEN name ~ '\]\s*$' THEN '"[]' ELSE '"' END
        ELSE regexp_replace(regexp_replace(lower(btrim(name)), ' *\([\d, ]*\)', '', 'g'), '\s+', ' ', 'g') END)::oid::regtype;

CREATE FUNCTION regprocin(name text) RETURN coalesce(substring(name, '^\d+$'), to_regproc(name)::oid::text)::oid;
CREATE FUNCTION to_regproc(name text) RETURN
    coalesce(fact('regproc oid', array_to_string(parse_ident(name), '.')), raise('0A000', 'pg_proc does not list every function, and lacks ' || name || '.'))::oid::regproc;

CREATE FUNCTION regnamespacein(name text) RETURN
    coalesce(substring(name, '^\d+$'), to_regnamespace(name)::oid::text, raise('3F000', 'schema "' || name || '" does not exist'))::oid;
CREATE FUNCTION to_regnamespace(name text) RETURN fact('regnamespace oid', array_to_string(parse_ident(name), '.'))::oid::regnamespace;

CREATE FUNCTION regrolein(name text) RETURN coalesce(substring(name, '^\d+$'), to_regrole(name)::oid::text, raise('42704', 'role "' || name || '" does not exist'))::oid;
CREATE FUNCTION to_regrole(name text) RETURN fact('regrole oid', array_to_string(parse_ident(name), '.'))::oid::regrole;

CREATE FUNCTION pg_get_userbyid(role oid) RETURN coalesce(fact('role', role), 'unknown (OID=' || role || ')');

CREATE FUNCTION format_type(type oid, modifier int4) RETURN CASE
    WHEN type IN (1700, 1231) AND modifier >= 4 THEN replace(fact('regtype name', type), 'numeric', 'numeric(' || (modifier - 4) / 65536 || ',' || (modifier - 4) % 65536 || ')')
    WHEN type IN (1043, 1015) AND modifier > 4 THEN replace(fact('regtype name', type), 'varying', 'varying(' || modifier - 4 || ')')
    WHEN type IN (1042, 1014) AND modifier > 4 THEN replace(fact('regtype name', type), 'character', 'character(' || modifier - 4 || ')')
    WHEN type IN (1083, 1114, 1184) AND modifier >= 0 THEN replace(fact('regtype name', type), ' with', '(' || modifier || ') with')
    WHEN type IN (16300, 16302) AND modifier > 0 THEN fact('regtype name', type) || '('
        || split_part('Geometry Point LineString Polygon MultiPoint MultiLineString MultiPolygon', ' ', modifier / 4 % 64 + 1) || coalesce(',' || nullif(modifier / 256, 0), '') || ')'
    WHEN type = 3802 AND modifier >= 0 THEN coalesce(fact('struct', modifier), 'jsonb')
    WHEN type = 1042 AND modifier IS NOT NULL THEN 'bpchar'
    WHEN type = 1014 AND modifier IS NOT NULL THEN 'bpchar[]'
    WHEN type = 0 THEN '-'
    WHEN type IS NOT NULL THEN coalesce(fact('regtype name', type), '???') END;

-- The search path and the session.

CREATE FUNCTION current_schemas(with_implicit bool) RETURN fact('search path', with_implicit)::text[];
CREATE FUNCTION pg_table_is_visible(relation oid) RETURN fact('is on path', relation)::bool;
CREATE FUNCTION pg_type_is_visible(type oid) RETURN coalesce(fact('enum is on path', type)::bool, fact('regtype name', type) <> '');
CREATE FUNCTION pg_function_is_visible(function oid) RETURN fact('regproc name', function) <> '';
CREATE FUNCTION pg_collation_is_visible(id oid) RETURN nullif(id IN (100, 950, 951), false);
CREATE FUNCTION pg_my_temp_schema() RETURN coalesce(fact('regnamespace oid', 'pg_temp'), '0')::oid;
-- No session is shown another's temporary schema.
CREATE FUNCTION pg_is_other_temp_schema(schema oid) RETURN schema <> schema;

CREATE FUNCTION current_setting(name text) RETURN current_setting(name, false);
CREATE FUNCTION current_setting(name text, may_be_missing bool) RETURN CASE WHEN may_be_missing THEN fact('setting', lower(name))
    WHEN NOT may_be_missing THEN coalesce(fact('setting', lower(name)), raise('42704', 'unrecognized configuration parameter "' || name || '"')) END;

CREATE FUNCTION pg_is_in_recovery() RETURN false;
CREATE FUNCTION getdatabaseencoding() RETURN 'UTF8'::text;
CREATE FUNCTION pg_client_encoding() RETURN 'UTF8'::text;
CREATE FUNCTION pg_encoding_to_char(encoding int4) RETURN
    CASE WHEN encoding = 6 THEN 'UTF8' WHEN encoding < 0 THEN '' ELSE raise('0A000', 'The encoding ' || encoding || ' is not supported.') END;
CREATE FUNCTION pg_char_to_encoding(name text) RETURN
    CASE WHEN upper(name) = 'UTF8' THEN 6 ELSE raise('0A000', 'The encoding ' || name || ' is not supported.')::int4 END;
-- Pools call it. No lock can be taken, so there is none to give up.

-- Definitions, comments and sizes.

CREATE FUNCTION pg_get_expr(expression text, relation oid) RETURN expression;
CREATE FUNCTION pg_get_expr(expression text, relation oid, pretty bool) RETURN expression;
CREATE FUNCTION pg_get_viewdef(view regclass) RETURN fact('view', view);
CREATE FUNCTION pg_get_viewdef(view regclass, pretty bool) RETURN fact('view', view);
CREATE FUNCTION pg_get_viewdef(view regclass, width int4) RETURN fact('view', view);
CREATE FUNCTION pg_get_ruledef(rule oid) RETURN 'CREATE RULE "_RETURN" AS ON SELECT TO ' || rule::regclass || ' DO INSTEAD ' || fact('view', rule);
CREATE FUNCTION pg_get_ruledef(rule oid, pretty bool) RETURN pg_get_ruledef(rule);
CREATE FUNCTION pg_get_indexdef(index oid) RETURN fact('index', index || ' 0');
CREATE FUNCTION pg_get_indexdef(index oid, place int4, pretty bool) RETURN fact('index', index || ' ' || place);
CREATE FUNCTION pg_get_serial_sequence(relation text, name text) RETURN fact('sequence', regclassin(relation) || ' ' || name);
CREATE FUNCTION pg_sequence_last_value(sequence regclass) RETURN fact('last value', sequence)::int8;
CREATE FUNCTION pg_get_constraintdef(id oid) RETURN fact('constraint', id);
CREATE FUNCTION pg_get_constraintdef(id oid, pretty bool) RETURN fact('constraint', id);
CREATE FUNCTION pg_get_function_result(function oid) RETURN fact('function result', function);
CREATE FUNCTION pg_get_function_arguments(function oid) RETURN fact('function arguments', function);
CREATE FUNCTION pg_get_function_identity_arguments(function oid) RETURN fact('function identity', function);
CREATE FUNCTION pg_get_function_sqlbody(function oid) RETURN fact('function body', function);
CREATE FUNCTION pg_get_functiondef(function oid) RETURN fact('function', function);

CREATE FUNCTION obj_description(object oid, catalog text) RETURN fact('comment', catalog || ' ' || object || ' 0');
CREATE FUNCTION obj_description(object oid) RETURN coalesce(obj_description(object, 'pg_class'), obj_description(object, 'pg_namespace'));
CREATE FUNCTION shobj_description(object oid, catalog text) RETURN NULL::text;
CREATE FUNCTION col_description(relation oid, place int4) RETURN fact('comment', 'pg_class ' || relation || ' ' || place);

-- A table's indexes are inside its segments.
CREATE FUNCTION pg_relation_size(relation regclass) RETURN fact('bytes', relation)::int8;
CREATE FUNCTION pg_table_size(relation regclass) RETURN pg_relation_size(relation);
CREATE FUNCTION pg_total_relation_size(relation regclass) RETURN pg_relation_size(relation);
CREATE FUNCTION pg_indexes_size(relation regclass) RETURN 0 * pg_relation_size(relation);
CREATE FUNCTION pg_database_size(name text) RETURN fact('bytes', name)::int8;
CREATE FUNCTION pg_database_size(database oid) RETURN CASE WHEN database = 5 THEN pg_database_size('tideline') END;
CREATE FUNCTION pg_stat_get_live_tuples(relation oid) RETURN fact('rows', relation)::int8;
CREATE FUNCTION pg_tablespace_location(tablespace oid) RETURN ''::text;

-- Privileges. A fact lists those that the user has, and the question is whether any that is asked for is among them.

CREATE FUNCTION "has any"(held text, asked text, known text) RETURN CASE
    WHEN upper(asked) ~ ('^ *(' || known || ') *(, *(' || known || ') *)*$') THEN string_to_array(held, ',') && string_to_array(replace(upper(asked), ' ', ''), ',')
    ELSE raise(CASE WHEN upper(asked) LIKE '%WITH % OPTION%' THEN '0A000' ELSE '22023' END, 'unrecognized privilege type: "' || asked || '"')::bool END;

CREATE FUNCTION has_table_privilege(relation regclass, asked text) RETURN has_table_privilege(current_user, relation, asked);
CREATE FUNCTION has_table_privilege(who text, relation regclass, asked text) RETURN
    "has any"(fact('relation privileges of ' || who, relation), asked, 'SELECT|INSERT|UPDATE|DELETE|TRUNCATE|REFERENCES|TRIGGER|RULE');
CREATE FUNCTION has_any_column_privilege(relation regclass, asked text) RETURN has_any_column_privilege(current_user, relation, asked);
CREATE FUNCTION has_any_column_privilege(who text, relation regclass, asked text) RETURN
    "has any"(fact('column privileges of ' || who, relation), asked, 'SELECT|INSERT|UPDATE|REFERENCES');
CREATE FUNCTION has_column_privilege(relation regclass, name text, asked text) RETURN has_column_privilege(current_user, relation, name, asked);
CREATE FUNCTION has_column_privilege(relation regclass, place int4, asked text) RETURN has_column_privilege(current_user, relation, place, asked);
CREATE FUNCTION has_column_privilege(who text, relation regclass, name text, asked text) RETURN "has any"(coalesce(
    fact('column privileges of ' || who, relation || ' named ' || name), raise('42703', 'column "' || name || '" does not exist')), asked, 'SELECT|INSERT|UPDATE|REFERENCES');
CREATE FUNCTION has_column_privilege(who text, relation regclass, place int4, asked text) RETURN
    "has any"(fact('column privileges of ' || who, relation || ' ' || place), asked, 'SELECT|INSERT|UPDATE|REFERENCES');
CREATE FUNCTION row_security_active(relation regclass) RETURN fact('row security', relation)::bool;

CREATE FUNCTION has_schema_privilege(schema text, asked text) RETURN has_schema_privilege(current_user, schema, asked);
CREATE FUNCTION has_schema_privilege(schema oid, asked text) RETURN has_schema_privilege(current_user, schema, asked);
CREATE FUNCTION has_schema_privilege(who text, schema text, asked text) RETURN has_schema_privilege(who, regnamespacein(quote_ident(schema)), asked);
CREATE FUNCTION has_schema_privilege(who text, schema oid, asked text) RETURN "has any"(fact('schema privileges of ' || who, schema), asked, 'USAGE|CREATE');

CREATE FUNCTION has_database_privilege(database text, asked text) RETURN has_database_privilege(current_user, database, asked);
CREATE FUNCTION has_database_privilege(database oid, asked text) RETURN CASE WHEN database = 5 THEN has_database_privilege('tideline', asked) END;
CREATE FUNCTION has_database_privilege(who text, database text, asked text) RETURN
    "has any"(fact('database privileges of ' || who, database), asked, 'CREATE|CONNECT|TEMP|TEMPORARY');
CREATE FUNCTION has_type_privilege(type oid, asked text) RETURN "has any"(CASE WHEN fact('regtype name', type) <> '' THEN 'USAGE' END, asked, 'USAGE');
CREATE FUNCTION has_function_privilege(function oid, asked text) RETURN "has any"(CASE WHEN pg_function_is_visible(function) THEN 'EXECUTE' END, asked, 'EXECUTE');

CREATE FUNCTION pg_has_role(role text, asked text) RETURN pg_has_role(current_user, role, asked);
CREATE FUNCTION pg_has_role(role oid, asked text) RETURN pg_has_role(current_user, role, asked);
CREATE FUNCTION pg_has_role(who text, role text, asked text) RETURN "has any"(CASE
    WHEN fact('regrole oid', role) IS NOT NULL THEN fact('role privileges of ' || who, fact('regrole oid', role))
    -- A role that is hidden from the user is one that it is not in, and looks the same as one that does not exist.
    WHEN fact('sees', 'all roles')::bool THEN raise('42704', 'role "' || role || '" does not exist')
    WHEN role || who IS NOT NULL THEN '' END, asked, 'USAGE|MEMBER');
CREATE FUNCTION pg_has_role(who text, role oid, asked text) RETURN "has any"(fact('role privileges of ' || who, role), asked, 'USAGE|MEMBER');

-- A dump revokes what is listed here and not granted. A restored table may get a default grant to reader, so for a dump that is
-- listed under a grantor that no real grant has: it is always revoked, and then granted again if it was there.
CREATE FUNCTION acldefault(kind "char", owner oid) RETURN
    ARRAY[fact('role in access list', owner) || CASE kind WHEN 'r' THEN '=arwdD/' WHEN 'n' THEN '=UC/' WHEN 'f' THEN '=X/' ELSE '=U/' END || fact('role in access list', owner)]
    || CASE WHEN kind = 'r' AND fact('sees', 'a dump')::bool AND fact('role', owner) <> 'reader' THEN ARRAY['reader=r/reader'] END;

-- Functions that return rows: an array for each column.

CREATE FUNCTION pg_available_extensions.name() RETURN ARRAY['tideline'];
CREATE FUNCTION pg_available_extensions.default_version() RETURN ARRAY['1.0'];
CREATE FUNCTION pg_available_extensions.comment() RETURN ARRAY[NULL::text];
CREATE FUNCTION pg_get_keywords.word() RETURN string_to_array(fact('keywords', 'words'), ' ');
CREATE FUNCTION pg_get_keywords.catcode() RETURN string_to_array(fact('keywords', 'categories'), ' ')::"char"[];
CREATE FUNCTION pg_options_to_table.option_name(options text[]) RETURN
    string_to_array(regexp_replace(array_to_string(options, chr(31)), '=[^' || chr(31) || ']*', '', 'g'), chr(31));
CREATE FUNCTION pg_options_to_table.option_value(options text[]) RETURN
    (regexp_split_to_array(chr(31) || array_to_string(options, chr(31)), chr(31) || '[^=' || chr(31) || ']+=?'))[2:];
CREATE FUNCTION pg_partition_ancestors.relid(relation regclass) RETURN '{}'::regclass[];

-- There are none of the things that these describe, and PostgreSQL too gives NULL for an OID that is not one.

CREATE FUNCTION pg_get_triggerdef(id oid) RETURN NULL::text;
CREATE FUNCTION pg_get_triggerdef(id oid, pretty bool) RETURN NULL::text;
CREATE FUNCTION pg_get_partkeydef(id oid) RETURN NULL::text;
CREATE FUNCTION pg_get_partition_constraintdef(id oid) RETURN NULL::text;
CREATE FUNCTION pg_get_statisticsobjdef(id oid) RETURN NULL::text;
CREATE FUNCTION pg_get_statisticsobjdef_columns(id oid) RETURN NULL::text;
CREATE FUNCTION pg_operator_is_visible(id oid) RETURN NULL::bool;
CREATE FUNCTION pg_opclass_is_visible(id oid) RETURN NULL::bool;
CREATE FUNCTION pg_opfamily_is_visible(id oid) RETURN NULL::bool;
CREATE FUNCTION pg_conversion_is_visible(id oid) RETURN NULL::bool;
CREATE FUNCTION pg_statistics_obj_is_visible(id oid) RETURN NULL::bool;
CREATE FUNCTION pg_ts_config_is_visible(id oid) RETURN NULL::bool;
CREATE FUNCTION pg_ts_dict_is_visible(id oid) RETURN NULL::bool;
CREATE FUNCTION pg_ts_parser_is_visible(id oid) RETURN NULL::bool;
CREATE FUNCTION pg_ts_template_is_visible(id oid) RETURN NULL::bool;
CREATE FUNCTION pg_relation_is_publishable(relation regclass) RETURN relation <> relation;
