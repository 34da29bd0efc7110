package dev.tideline.server.system;

import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * psql's {@code \dt} and {@code \d} send fixed queries over far more of PostgreSQL's catalog than
 * {@link PostgresCatalog} has. Those very queries, and no others, are put again in terms of the system tables.
 */
public final class PsqlQueries {
    private static final String LITERAL = PsqlFingerprints.LITERAL;
    private static final Pattern NAME_FILTER =
            Pattern.compile("\\.(relname|proname|rolname|nspname) OPERATOR\\(pg_catalog\\.~\\) +" + LITERAL);
    private static final Pattern RELATION_ID =
            Pattern.compile("(?:WHERE (?:c\\.oid|a\\.attrelid) = |viewdef\\()" + LITERAL);
    private static final Pattern KINDS = Pattern.compile("relkind IN (\\([^)]*\\))");
    private static final String RELATIONS = """
            (SELECT *, CASE WHEN is_view THEN 'v' ELSE 'r' END  AS kind, full_name AS name FROM system.relations) r""";
    private static final String USERS =
            "(SELECT user_name, roles FROM system.users UNION ALL SELECT 'tideline', 'admin') u";

    /** Policies, statistics, publications, parents, children and constraints: no table has any. */
    private static final Pattern ALWAYS_EMPTY =
            Pattern.compile("pg_catalog\\.pg_(policy|statistic_ext|publication|inherits|constraint)\\s");

    private PsqlQueries() {}

    /** Any other text is returned as it is. */
    public static String translate(String text) {
        if (!text.contains("pg_catalog.") || !PsqlFingerprints.isFromPsql(text)) {
            return text;
        }
        Matcher kinds = KINDS.matcher(text);
        if (text.startsWith("SELECT n.nspname as \"Schema\",\n  c.relname as \"Name\",") && kinds.find()) {
            return kinds.group(1).contains("'r'") && !kinds.group(1).contains("'v'")
                    ? "SELECT table_name AS \"Name\", partition_key AS \"Partition key\", partitions AS \"Partitions\","
                            + " row_count AS \"Rows\" FROM system.tables WHERE table_name IN (SELECT name"
                            + relations(text) + ") ORDER BY 1"
                    : "SELECT name AS \"Name\", CASE WHEN is_view THEN 'view' ELSE 'table' END AS \"Type\""
                            + relations(text) + " AND kind IN " + kinds.group(1) + " ORDER BY 1";
        }
        if (text.startsWith("SELECT c.oid,\n  n.nspname,\n  c.relname\nFROM")) {
            return "SELECT relation_id, schema_name, relation_name" + relations(text) + " ORDER BY 2, 3";
        }
        if (text.startsWith("SELECT n.nspname AS \"Name\",")) {
            return "SELECT schema_name AS \"Name\", owner AS \"Owner\" FROM system.schemas"
                    + filters(text, "schema_name", "schema_name")
                    + (text.contains("!~ '^pg_'")
                            ? " AND schema_name !~ '^pg_' AND schema_name <> 'information_schema'"
                            : "")
                    + " ORDER BY 1";
        }
        if (text.matches("(?s)SELECT\\s+d\\.datname as \"Name\",.*")) {
            return "SELECT datname AS \"Name\" FROM pg_database";
        }
        if (text.startsWith("SELECT n.nspname as \"Schema\",\n  p.proname as \"Name\",")) {
            return "SELECT name AS \"Name\", 'agg' AS \"Type\" FROM system.aggregates" + matching(text, "name");
        }
        if (text.startsWith("SELECT r.rolname, r.rolsuper, r.rolinherit,")) {
            // The blank is the description, which only \du+ asks for. Since version 16, psql does not ask for the
            // roles.
            return "SELECT user_name, roles LIKE '%admin%', true, false, false, true, -1, '', "
                    + (text.contains("as memberof") ? "'{' || roles || '}', " : "")
                    + (text.contains("shobj_description") ? "'', " : "") + "false, false FROM " + USERS
                    + matching(text, "user_name");
        }
        Matcher id = RELATION_ID.matcher(text);
        if (text.startsWith("SELECT c.relchecks, c.relkind, c.relhasindex,") && id.find()) {
            // A view, or an ordinary, permanent table, with no indexes, rules or triggers.
            return "SELECT 0, kind, false, false, false, false, false, false, false, '', 0, '', 'p', 'd', ''" + " FROM "
                    + RELATIONS + " WHERE relation_id = " + id.group(1);
        }
        if (text.startsWith("SELECT pg_catalog.pg_get_viewdef(") && id.find()) {
            return "SELECT definition FROM system.views JOIN " + RELATIONS + " ON view_name = name WHERE relation_id = "
                    + id.group(1);
        }
        if (text.startsWith("SELECT a.attname,\n  pg_catalog.format_type(") && id.find()) {
            // The blanks are the collation and so on, including those that only \d+ asks for.
            return "SELECT attname, atttypname, column_default, attnotnull, '', '', '', 'p', "
                    + (text.contains("attcompression") ? "'', " : "") + (text.contains("attstattarget") ? "'', " : "")
                    + "column_comment FROM pg_attribute JOIN system.attributes ON relation_id = attrelid AND ordinal_position = attnum"
                    + " WHERE attrelid = " + id.group(1) + " ORDER BY attnum";
        }
        return ALWAYS_EMPTY.matcher(text).find() ? "VALUES (1) LIMIT 0" : text;
    }

    /** Without a schema in its pattern, psql asks only for what the search path finds. */
    private static String relations(String text) {
        return " FROM " + RELATIONS + filters(text, "schema_name", "relation_name")
                + (text.contains("pg_table_is_visible(") ? " AND is_on_path" : "");
    }

    private static String matching(String text, String name) {
        return filters(text, "'public'", name) + " ORDER BY " + name;
    }

    private static String filters(String text, String schema, String name) {
        StringBuilder where = new StringBuilder(" WHERE true");
        for (MatchResult filter : NAME_FILTER.matcher(text).results().toList()) {
            where.append(" AND %s ~ %s".formatted(filter.group(1).equals("nspname") ? schema : name, filter.group(2)));
        }
        return where.toString();
    }
}
