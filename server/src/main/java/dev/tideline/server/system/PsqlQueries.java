package dev.tideline.server.system;

import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * psql's {@code \dt} and {@code \d} send fixed queries over far more of PostgreSQL's catalog than
 * {@link PostgresCatalog} has. Those queries are recognised, and put again in terms of the system tables. A table's name
 * serves as its object id, since psql only ever quotes an id back to us.
 */
public final class PsqlQueries {
    private static final String LITERAL = "(E?'(?:[^']|'')*+')";
    private static final Pattern NAME_FILTER =
            Pattern.compile("\\.(relname|proname|rolname|nspname) OPERATOR\\(pg_catalog\\.~\\) " + LITERAL);
    private static final Pattern TABLE_ID = Pattern.compile("WHERE a\\.attrelid = " + LITERAL);
    private static final Pattern RELATION_ID = Pattern.compile("(?:WHERE c\\.oid = |viewdef\\()" + LITERAL);
    private static final String VIEWS = "SELECT view_name AS table_name, 'view' AS kind FROM system.views";
    private static final String RELATIONS = "(" + VIEWS + " UNION ALL SELECT table_name, 'table' FROM system.tables) r";
    private static final String USERS =
            "(SELECT user_name, roles FROM system.users UNION ALL SELECT 'tideline', 'admin') u";

    /** Policies, statistics, publications, parents and children: no table has any. */
    private static final List<String> ALWAYS_EMPTY = List.of(
            "SELECT pol.polname, pol.polpermissive,",
            "SELECT oid, stxrelid::pg_catalog.regclass,",
            "SELECT pubname\n",
            "SELECT c.oid::pg_catalog.regclass\nFROM pg_catalog.pg_class c, pg_catalog.pg_inherits",
            "SELECT c.oid::pg_catalog.regclass, c.relkind, inhdetachpending,");

    private PsqlQueries() {}

    /** Any other text is returned as it is. */
    public static String translate(String text) {
        if (!text.contains("pg_catalog.")) {
            return text;
        }
        if (text.startsWith("SELECT n.nspname as \"Schema\",\n  c.relname as \"Name\",")
                && text.contains("relkind IN ('r',")
                && !text.contains("'v',")) {
            return """
                    SELECT table_name AS "Name", partition_key AS "Partition key", partitions AS "Partitions", row_count AS "Rows" \
                    FROM system.tables""" + matching(text);
        }
        if (text.startsWith("SELECT n.nspname as \"Schema\",\n  c.relname as \"Name\",") && text.contains("'v',")) {
            return "SELECT table_name AS \"Name\", kind AS \"Type\" FROM "
                    + (text.contains("IN ('r',") ? RELATIONS : "(" + VIEWS + ") v") + matching(text);
        }
        if (text.startsWith("SELECT c.oid,\n  n.nspname,\n  c.relname\nFROM")) {
            return "SELECT table_name AS id, 'public' AS schema_name, table_name FROM " + RELATIONS + matching(text);
        }
        if (text.startsWith("SELECT n.nspname AS \"Name\",")
                && !NAME_FILTER.matcher(text).find()) {
            return "SELECT nspname AS \"Name\" FROM pg_namespace WHERE nspname IN ('public', 'system') ORDER BY 1";
        }
        if (text.startsWith("SELECT d.datname as \"Name\",") && !text.contains("WHERE")) {
            return "SELECT datname AS \"Name\" FROM pg_database";
        }
        if (text.startsWith("SELECT n.nspname as \"Schema\",\n  c.relname as \"Name\",")) {
            // Indexes, sequences, materialized views and foreign tables: there are none.
            return "SELECT '' AS \"Name\" LIMIT 0";
        }
        if (text.startsWith("SELECT n.nspname as \"Schema\",\n  p.proname as \"Name\",")
                && !text.contains("p.prokind =")
                && !text.contains("p.prokind <>")) {
            return "SELECT name AS \"Name\", 'agg' AS \"Type\" FROM system.aggregates" + matching(text, "name");
        }
        if (text.startsWith("SELECT r.rolname, r.rolsuper, r.rolinherit,")) {
            // The blank is the description, which only \du+ asks for.
            return "SELECT user_name, roles LIKE '%admin%', true, false, false, true, -1, '', '{' || roles || '}', "
                    + (text.contains("shobj_description") ? "'', " : "") + "false, false FROM " + USERS
                    + matching(text, "user_name");
        }
        Matcher relation = RELATION_ID.matcher(text);
        if (text.startsWith("SELECT c.relchecks, c.relkind, c.relhasindex,") && relation.find()) {
            // A view, or an ordinary, permanent table, with no indexes, rules or triggers.
            return "SELECT 0, CASE kind WHEN 'view' THEN 'v' ELSE 'r' END, false, false, false, false, false, false, false, '', 0, '', 'p', 'd', ''"
                    + " FROM " + RELATIONS + " WHERE table_name = " + relation.group(1);
        }
        if (text.startsWith("SELECT pg_catalog.pg_get_viewdef(") && relation.find()) {
            return "SELECT definition FROM system.views WHERE view_name = " + relation.group(1);
        }
        Matcher table = TABLE_ID.matcher(text);
        if (text.startsWith("SELECT a.attname,\n  pg_catalog.format_type(") && table.find()) {
            // The blanks are the default, the collation and so on, including those that only \d+ asks for.
            return "SELECT column_name, lower(data_type), '', NOT nullable, '', '', '', 'p', '', '', '' FROM system.columns"
                    + " WHERE table_name = " + table.group(1) + " ORDER BY ordinal_position";
        }
        return ALWAYS_EMPTY.stream().anyMatch(text::startsWith) ? "VALUES (1) LIMIT 0" : text;
    }

    private static String matching(String text) {
        return matching(text, "table_name");
    }

    private static String matching(String text, String column) {
        StringBuilder query = new StringBuilder(" WHERE true");
        for (MatchResult filter : NAME_FILTER.matcher(text).results().toList()) {
            query.append(filter.group(1).equals("nspname") ? " AND 'public' ~ " : " AND " + column + " ~ ")
                    .append(filter.group(2));
        }
        return query + " ORDER BY " + column;
    }
}
