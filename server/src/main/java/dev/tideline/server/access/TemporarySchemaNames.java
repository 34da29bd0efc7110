package dev.tideline.server.access;

import dev.tideline.catalog.state.CatalogState;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.RelationName;
import java.util.UUID;

/** A temporary schema is named after its node, the catalog's version when it was made, and a random number. */
public final class TemporarySchemaNames {
    private TemporarySchemaNames() {}

    public static String prefix(int node) {
        return RelationName.TEMPORARY + "_" + node + "_";
    }

    public static String draw(int node, long version) {
        return prefix(node) + version + "_" + Long.toHexString(UUID.randomUUID().getLeastSignificantBits());
    }

    /** Whether other nodes may have emptied the schema. Its session's names would then mean permanent tables. */
    public static boolean isLost(String schema, CatalogState state) {
        String[] parts = schema.substring(RelationName.TEMPORARY.length() + 1).split("_", -1);
        return state.members().get(Integer.parseInt(parts[0])).sessionsEndedAt() > Long.parseLong(parts[1]);
    }

    public static void requireKept(String schema, CatalogState state) {
        if (isLost(schema, state)) {
            throw new SqlException(
                    SqlState.WRONG_STATE,
                    "this session's temporary tables were dropped while its node was out of reach. Run DISCARD TEMP, or connect again.");
        }
    }
}
