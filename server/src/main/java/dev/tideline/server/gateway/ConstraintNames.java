package dev.tideline.server.gateway;

import dev.tideline.catalog.state.CatalogObject;
import dev.tideline.catalog.state.Directory;
import dev.tideline.columns.table.RelationName;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Predicate;

/** Makes up the names of constraints and indexes just as PostgreSQL does, since migrations go by them. */
record ConstraintNames(WriteStatement write, CatalogObject table) {
    private static final int LONGEST_BYTES = 63;

    /** For an index or a key. */
    String ofIndex(List<String> columns, String suffix) {
        Directory directory = write.view().names().viewer().directory();
        return firstFree(
                columns,
                suffix,
                name -> directory.hasName(table.schema(), name) || (!suffix.equals("idx") && isOfAConstraint(name)));
    }

    /** For a check or a foreign key. */
    String ofConstraint(List<String> columns, String suffix) {
        return firstFree(columns, suffix, this::isOfAConstraint);
    }

    /** Another table's may have it after all, so the commit does not look again. */
    private boolean isOfAConstraint(String name) {
        Directory directory = write.view().state().directory();
        return directory.relationsIn(table.schema()).stream()
                .anyMatch(other -> other.kind() == CatalogObject.Kind.TABLE && directory.hasConstraint(other, name));
    }

    private String firstFree(List<String> columns, String suffix, Predicate<String> isTaken) {
        String name = fitted(columns, suffix);
        for (int number = 1; isTaken.test(name); number++) {
            name = fitted(columns, suffix + number);
        }
        return name;
    }

    /** The longer of the two parts gives way. */
    private String fitted(List<String> columns, String suffix) {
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
