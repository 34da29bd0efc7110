package dev.tideline.server.system;

/** The JDBC driver knows all our types but INTERVAL, and asks PostgreSQL's catalog about that one. Its three questions are recognised. */
public final class DriverQueries {
    private DriverQueries() {}

    /** Any other text is returned as it is. */
    public static String translate(String text) {
        if (!text.contains("FROM pg_catalog.pg_type") || text.contains("typelem")) {
            return text;
        }
        if (text.startsWith("SELECT typinput")) {
            return "SELECT false AS is_array, 'b' AS typtype, 'interval' AS typname, 1186 AS oid WHERE $1 = 1186";
        }
        if (text.startsWith("SELECT pg_type.oid, typname")) {
            return "SELECT 1186 AS oid, 'interval' AS typname WHERE $1 = 'interval'";
        }
        return text.contains(", n.nspname, t.typname FROM")
                ? "SELECT true, 'pg_catalog', 'interval' WHERE $1 = 1186"
                : text;
    }
}
