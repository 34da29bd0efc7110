package dev.tideline.server.system;

import dev.tideline.catalog.state.CatalogObject;
import dev.tideline.columns.table.RelationName;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** The names that PostgreSQL makes up for a table's constraints, indexes and sequences. */
public final class GeneratedNames {
    private static final int LONGEST_BYTES = 63;

    private GeneratedNames() {}

    /** The longer of the two parts gives way. */
    public static String of(CatalogObject table, List<String> columns, String suffix) {
        byte[] first = RelationName.of(table.name()).name().getBytes(StandardCharsets.UTF_8);
        byte[] second = String.join("_", columns).replace('.', '_').getBytes(StandardCharsets.UTF_8);
        int room = LONGEST_BYTES - suffix.length() - (columns.isEmpty() ? 1 : 2);
        int ofSecond = Math.min(second.length, Math.max(room / 2, room - first.length));
        return start(first, room - ofSecond) + (columns.isEmpty() ? "" : "_" + start(second, ofSecond)) + "_" + suffix;
    }

    /** As many whole characters as fit. */
    private static String start(byte[] text, int bytes) {
        int end = Math.min(bytes, text.length);
        while (end < text.length && (text[end] & 0xC0) == 0x80) {
            end--;
        }
        return new String(text, 0, end, StandardCharsets.UTF_8);
    }
}
