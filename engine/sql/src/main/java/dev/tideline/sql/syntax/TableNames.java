package dev.tideline.sql.syntax;

import java.util.List;
import java.util.Set;

/** Tables live in the schema "public", which is left out of their names. Other schemas stay in. */
public final class TableNames {
    private static final Set<String> SCHEMAS = Set.of("public", "system", "pg_catalog", "information_schema");

    private TableNames() {}

    /** Whether there is such a schema. The database's name may come first. */
    public static boolean isSchema(List<String> parts) {
        return SCHEMAS.contains(parts.getLast())
                && (parts.size() == 1 || parts.size() == 2 && parts.getFirst().equals("tideline"));
    }

    public static String of(List<String> parts) {
        boolean hasDatabase = parts.size() == 3 && parts.getFirst().equals("tideline");
        List<String> local = hasDatabase ? parts.subList(1, 3) : parts;
        return local.size() == 2 && local.getFirst().equals("public") ? local.getLast() : String.join(".", local);
    }
}
