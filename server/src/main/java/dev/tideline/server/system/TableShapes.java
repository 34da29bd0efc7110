package dev.tideline.server.system;

import static dev.tideline.columns.Type.TEXT;

import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.columns.wire.Codec;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Tells {@code salvage} how a table's files map to its present columns. */
final class TableShapes {
    private TableShapes() {}

    static SystemTable<TableSnapshot> table() {
        return new SystemTable<TableSnapshot>("system.shapes", (_, viewer) -> readable(viewer))
                .column("table_name", TEXT, content -> content.table().name())
                .column(
                        "shape",
                        TEXT,
                        content -> HexFormat.of()
                                .formatHex(Codec.of(Table.class)
                                        .encode(content.table()
                                                .withoutDroppedValues()
                                                .withIndexes(List.of())
                                                .withSortKey(List.of()))))
                .column("nulls", TEXT, TableShapes::nulls)
                .aboutRowsOf(content -> content.table().name());
    }

    /** Of each visible column, counting rows that are only masked. */
    private static String nulls(TableSnapshot content) {
        return content.table().visibleOrdinals().stream()
                .map(column -> Long.toString(content.statistics(column).nulls()))
                .collect(Collectors.joining(" "));
    }

    /** A definition holds the values that older rows have in added columns. */
    private static Stream<TableSnapshot> readable(Viewer viewer) {
        return viewer.get().snapshot().tables().values().stream()
                .filter(content -> viewer.directory()
                        .find(content.table().id())
                        .filter(found -> viewer.permissions().mayRead(found))
                        .isPresent());
    }
}
