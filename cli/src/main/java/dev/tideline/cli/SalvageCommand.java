package dev.tideline.cli;

import dev.tideline.cli.client.Connections;
import dev.tideline.cli.salvage.Inventory;
import dev.tideline.cli.salvage.MaskedRows;
import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.RowSet;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.wire.Codec;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "salvage",
        sortOptions = false,
        description = {
            "Guesses at the rows of an unreadable table in files that an earlier release merged.",
            "It changes neither that table nor the files. See docs/operate/restarts.md."
        })
final class SalvageCommand implements Callable<Integer> {
    @Option(names = "--url", paramLabel = "URL", description = "Any node.")
    private String url = Connections.DEFAULT_URL;

    @Option(
            names = "--into",
            paramLabel = "NEW",
            description =
                    "Loads the rows into this empty table, of the same types. Without it, the files are only listed.")
    private String into = "";

    @Option(
            names = "--inexact",
            description = "Loads them even if some are missing or surplus, or deleted ones may come back.")
    private boolean inexact;

    @Parameters(index = "0", paramLabel = "TABLE")
    private String table = "";

    @Parameters(
            index = "1..*",
            arity = "1..*",
            paramLabel = "PATH",
            description = "Nodes' storage folders, copies of them, or single files in them.")
    private List<Path> paths = List.of();

    @Override
    public Integer call() throws IOException, SQLException {
        Loader loader = new Loader(url);
        Table shape = shape();
        List<Type> types = shape.visibleColumns().stream().map(Column::type).toList();
        if (!into.isEmpty()
                && !(types(loader, into).equals(types(loader, table))
                        && rowsBySegment(into).isEmpty())) {
            throw new IllegalArgumentException(
                    "\"%s\" must be empty, and have the types of \"%s\": %s.".formatted(into, table, types));
        }
        Map<Long, String> listed = rowsBySegment(table);
        Inventory inventory = new Inventory(paths, shape, listed.keySet());
        boolean countsAgree = show(
                        inventory,
                        listed.values().stream().mapToLong(Long::parseLong).sum())
                && nullsAgree(inventory, shape);
        MaskedRows deleted = new MaskedRows(inventory, masks(table));
        if (deleted.known() + deleted.unknown() > 0) {
            System.out.printf(
                    "Of those, %d are deleted, and are left out. Another %d were deleted from files that are gone.%n",
                    deleted.known(), deleted.unknown());
            System.out.println(
                    "Those come back, and so may rows that were deleted later. Repeat the deletes on the new table.");
        }
        if (!into.isEmpty()) {
            if (!inexact && (!countsAgree || deleted.unknown() > 0)) {
                throw new IllegalArgumentException("Nothing was saved, since these are not exactly the table's rows. "
                        + "Try SALVAGE TABLE first, or give --inexact to load them all the same.");
            }
            long rows = loader.load(into, out -> deleted.liveRows().forEach(out));
            System.out.printf("Saved %d rows in %s. Check them before you rely on them.%n", rows, into);
        }
        return 0;
    }

    /** Returns whether the files have as many rows as the catalog lists. */
    private boolean show(Inventory inventory, long listedRows) {
        for (Inventory.Item item : inventory.items()) {
            System.out.printf(
                    "%-9s %10d rows  %s%s%n",
                    item.listed() ? "listed" : "set aside",
                    item.rows(),
                    item.file().path(),
                    inventory
                            .containerOf(item)
                            .map(whole -> "  left out: its rows are in "
                                    + whole.file().path().getFileName())
                            .orElse(""));
        }
        inventory.damaged().forEach(path -> System.out.println("damaged, and left out:     " + path));
        long rows =
                inventory.distinct().stream().mapToLong(Inventory.Item::rows).sum();
        System.out.printf("These files have %d rows. The catalog lists %d for %s.%n", rows, listedRows, table);
        if (rows < listedRows) {
            System.out.println("Some are missing. Give the storage folders of more nodes.");
        } else if (rows > listedRows) {
            System.out.println("The others are of writes that were given up, or of another table with such columns.");
        }
        return rows == listedRows;
    }

    /** A file has NULL for a column that was dropped or widened before it was written, and an override may have undone that. */
    private boolean nullsAgree(Inventory inventory, Table shape) throws SQLException {
        long[] listed = Pattern.compile(" ")
                .splitAsStream(described("nulls"))
                .mapToLong(Long::parseLong)
                .toArray();
        List<Column> columns = shape.visibleColumns();
        long[] found = inventory.nulls(columns.size());
        for (int column = 0; column < Math.min(found.length, listed.length); column++) {
            if (found[column] != listed[column]) {
                System.out.printf(
                        "They have %d NULLs in \"%s\", and the catalog counts %d. Its values were erased, or these are other rows.%n",
                        found[column], columns.get(column).name(), listed[column]);
            }
        }
        return Arrays.equals(found, listed);
    }

    private static List<Type> types(Loader loader, String name) throws IOException, SQLException {
        return loader.columns(name).stream().map(Column::type).toList();
    }

    private Table shape() throws SQLException {
        return Codec.of(Table.class).decode(HexFormat.of().parseHex(described("shape")));
    }

    private String described(String column) throws SQLException {
        String text = bySegment("SELECT 0, " + column + " FROM system.shapes WHERE table_name = ?", table)
                .get(0L);
        if (text == null) {
            throw new IllegalArgumentException(
                    "There is no table \"%s\" that you may read. Name it as system.tables does.".formatted(table));
        }
        return text;
    }

    private Map<Long, RowSet> masks(String name) throws SQLException {
        Map<Long, RowSet> masks = new HashMap<>();
        bySegment("SELECT segment, mask FROM system.masks WHERE table_name = ?", name)
                .forEach((segment, hex) ->
                        masks.put(segment, new RowSet(HexFormat.of().parseHex(hex))));
        return masks;
    }

    private Map<Long, String> rowsBySegment(String name) throws SQLException {
        return bySegment("SELECT segment, row_count FROM system.replicas WHERE table_name = ?", name);
    }

    private Map<Long, String> bySegment(String sql, String name) throws SQLException {
        try (Connection connection = Connections.open(url);
                PreparedStatement query = connection.prepareStatement(sql)) {
            query.setString(1, name);
            Map<Long, String> values = new HashMap<>();
            try (ResultSet rows = query.executeQuery()) {
                while (rows.next()) {
                    values.put(rows.getLong(1), rows.getString(2));
                }
            }
            return values;
        }
    }
}
