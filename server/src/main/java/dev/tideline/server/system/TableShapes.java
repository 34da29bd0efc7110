package dev.tideline.server.system;

import static dev.tideline.columns.Type.TEXT;

import dev.tideline.columns.table.Privilege;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.columns.wire.Codec;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;

/** Tells {@code salvage} how a table's files map to its present columns. */
final class TableShapes {
    private TableShapes() {}

    static SystemTable<Table> table() {
        return new SystemTable<Table>("system.shapes", (_, viewer) -> readable(viewer))
                .column("table_name", TEXT, Table::name)
                .column(
                        "shape",
                        TEXT,
                        table -> HexFormat.of()
                                .formatHex(Codec.of(Table.class)
                                        .encode(table.withoutDroppedValues().withIndexes(List.of()))))
                .about(Table::name);
    }

    /** A definition holds the values that older rows have in added columns. */
    private static Stream<Table> readable(Viewer viewer) {
        return viewer.get().snapshot().tables().values().stream()
                .map(TableSnapshot::table)
                .filter(table -> viewer.directory()
                        .find(table.id())
                        .filter(found -> viewer.permissions().has(Privilege.SELECT, found))
                        .isPresent());
    }
}
