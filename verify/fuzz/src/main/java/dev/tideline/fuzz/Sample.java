package dev.tideline.fuzz;

import dev.tideline.cli.files.DataFiles;
import dev.tideline.cli.files.ReadOptions;
import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.columns.VectorBuilder;
import dev.tideline.columns.text.ValueText;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** A table with a column of each type. */
final class Sample {
    static final List<Column> COLUMNS = List.of(
            new Column("i", Type.INTEGER, true),
            new Column("l", Type.BIGINT, true),
            new Column("b", Type.BOOLEAN, true),
            new Column("f", Type.DOUBLE, true),
            new Column("n", Type.decimal(12, 2), true),
            new Column("w", Type.decimal(30, 4), true),
            new Column("s", Type.TEXT, true),
            new Column("d", Type.DATE, true),
            new Column("t", Type.TIMESTAMP, true));
    static final String DEFINITION =
            COLUMNS.stream().map(column -> column.name() + " " + column.type()).collect(Collectors.joining(", "));
    static final String ROW =
            "1,-9000000000,true,1.5e-3,12.25,123456789012345678901.5,\"café, \"\"x\"\"\",2026-02-28,2026-01-02 03:04:05.678";

    /** A file can truly hold any number of rows in a few bytes. Reading them is not a hang. */
    private static final int ENOUGH_ROWS = 50_000;

    private static final class Enough extends RuntimeException {}

    private Sample() {}

    static Batch batch(int rows) {
        List<Vector> vectors = new ArrayList<>();
        for (Column column : COLUMNS) {
            VectorBuilder out = new VectorBuilder(column.type());
            for (int row = 0; row < rows; row++) {
                String text = switch (column.name()) {
                    case "b" -> "" + (row % 2 == 0);
                    case "s" -> "depot " + (rows > 100 ? row % 5 : row);
                    case "d", "t" -> "2026-01-1" + row % 10;
                    case "f", "n", "w" -> row + ".25";
                    default -> "" + row * 37 % 101;
                };
                out.add(row % 7 == 3 ? null : ValueText.parse(column.type(), text));
            }
            vectors.add(out.build());
        }
        return new Batch(rows, vectors);
    }

    /** Reads as {@code ./tideline load} does, and prints each value, as a query would. */
    static void load(Path file, byte[] content) throws IOException {
        Files.write(file, content);
        long[] rows = {0};
        try (var _ = new Allocation()) {
            DataFiles.read(file, "sample", COLUMNS, new ReadOptions(), _ -> {}, batch -> {
                for (int column = 0; column < COLUMNS.size(); column++) {
                    for (int row = 0; row < Math.min(batch.size(), 20); row++) {
                        if (!batch.column(column).isNull(row)) {
                            ValueText.utf8(COLUMNS.get(column).type(), batch.column(column), row);
                        }
                    }
                }
                if ((rows[0] += batch.size()) > ENOUGH_ROWS) {
                    throw new Enough();
                }
            });
        } catch (SqlException refusal) {
            if (refusal.state() == SqlState.INTERNAL
                    || refusal.getSuppressed().length > 0 && refusal.getSuppressed()[0] instanceof AssertionError) {
                throw refusal;
            }
        } catch (Enough _) {
            // It was sound so far.
        }
    }
}
