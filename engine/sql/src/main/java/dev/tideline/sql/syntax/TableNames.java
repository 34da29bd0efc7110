package dev.tideline.sql.syntax;

import java.util.List;

/** Tables live in the schema "public", which is left out of their names. Other schemas stay in. */
public final class TableNames {
    private TableNames() {}

    public static String of(List<String> parts) {
        boolean hasDatabase = parts.size() == 3 && parts.getFirst().equals("tideline");
        List<String> local = hasDatabase ? parts.subList(1, 3) : parts;
        return local.size() == 2 && local.getFirst().equals("public") ? local.getLast() : String.join(".", local);
    }
}
