package dev.tideline.bench.workload;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Vector;
import io.trino.tpch.RandomBoundedInt;
import io.trino.tpch.TpchColumn;
import io.trino.tpch.TpchEntity;
import io.trino.tpch.TpchTable;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** TPC-H's tables, and its 22 queries with their validation parameters. This is not an audited TPC result. */
public final class Tpch {
    private static final int QUERIES = 22;
    private static final double LINES_AT_SCALE_ONE = 6_000_000;

    /** The generator's own seed for the number of lines in each order. */
    private static final long LINE_COUNT_SEED = 1434868289;

    /** No query reads these, and they would be half of what is stored. */
    private static final Set<String> LEFT_OUT = Set.of("l_comment", "ps_comment");

    private final double scale;

    private Tpch(double scale) {
        this.scale = scale;
    }

    /** With about this many line items: six million are scale factor one. */
    public static Workload workload(long rows) {
        Tpch tpch = new Tpch(rows / LINES_AT_SCALE_ONE);
        return new Workload(
                rows,
                TpchTable.getTables().stream().map(Tpch::definition).collect(Collectors.joining("\n")),
                TpchTable.getTables().stream().map(tpch::table).toList(),
                IntStream.rangeClosed(1, QUERIES).mapToObj(tpch::query).toList());
    }

    /** Each table is partitioned by its first column, so line items lie beside their orders, and offers beside their parts. */
    private static String definition(TpchTable<?> table) {
        int partitions = switch (table.getTableName()) {
            case "lineitem", "orders" -> 128;
            case "part", "partsupp", "customer" -> 32;
            case "supplier" -> 8;
            default -> 1;
        };
        return "CREATE TABLE %s (%s) PARTITION BY HASH (%s) PARTITIONS %d;"
                .formatted(
                        table.getTableName(),
                        columns(table).stream()
                                .map(column -> column.getColumnName() + " " + type(column) + " NOT NULL")
                                .collect(Collectors.joining(", ")),
                        table.getColumns().getFirst().getColumnName(),
                        partitions);
    }

    private static String type(TpchColumn<?> column) {
        return switch (column.getType().getBase()) {
            case IDENTIFIER -> "BIGINT";
            case DOUBLE -> "DECIMAL(15,2)";
            case INTEGER, DATE, VARCHAR -> column.getType().getBase().name();
        };
    }

    private static <E extends TpchEntity> List<TpchColumn<E>> columns(TpchTable<E> table) {
        return table.getColumns().stream()
                .filter(column -> !LEFT_OUT.contains(column.getColumnName()))
                .toList();
    }

    private <E extends TpchEntity> GeneratedTable table(TpchTable<E> table) {
        return new GeneratedTable(table.getTableName(), rows(table.getTableName()), (slice, slices, out) -> {
            Iterator<E> all = table.createGenerator(scale, slice + 1, slices).iterator();
            while (all.hasNext()) {
                List<E> rows = new ArrayList<>();
                while (all.hasNext() && rows.size() < GeneratedTable.BATCH_ROWS) {
                    rows.add(all.next());
                }
                out.accept(new Batch(
                        rows.size(),
                        columns(table).stream()
                                .map(column -> vector(column, rows))
                                .toList()));
            }
        });
    }

    private static <E extends TpchEntity> Vector vector(TpchColumn<E> column, List<E> rows) {
        Generator values = switch (column.getType().getBase()) {
            case IDENTIFIER -> Generator.longs(row -> column.getIdentifier(rows.get((int) row)));
            case INTEGER -> Generator.longs(row -> column.getInteger(rows.get((int) row)));
            case DATE -> Generator.longs(row -> column.getDate(rows.get((int) row)));
            case DOUBLE -> Generator.longs(row -> Math.round(100 * column.getDouble(rows.get((int) row))));
            case VARCHAR -> Generator.texts(row -> column.getString(rows.get((int) row)));
        };
        return values.generate(LongStream.range(0, rows.size()).toArray(), rows.size());
    }

    private long rows(String table) {
        return switch (table) {
            case "region" -> 5;
            case "nation" -> 25;
            case "supplier" -> (long) (10_000 * scale);
            case "customer" -> (long) (150_000 * scale);
            case "part" -> (long) (200_000 * scale);
            case "partsupp" -> 4 * rows("part");
            case "orders" -> (long) (1_500_000 * scale);
            default -> lineItems();
        };
    }

    private long lineItems() {
        RandomBoundedInt linesOfOrder = new RandomBoundedInt(LINE_COUNT_SEED, 1, 7);
        long lines = 0;
        for (long order = rows("orders"); order > 0; order--) {
            lines += linesOfOrder.nextValue();
            linesOfOrder.rowFinished();
        }
        return lines;
    }

    /** A view becomes a common table, and Trino's spellings become standard ones. Query 11's share follows the scale, and its ties get an order. */
    private Template query(int number) {
        String text = text(number)
                .replaceAll("--.*", "")
                .replaceFirst("(?s)CREATE OR REPLACE VIEW (\\w+) AS(.*?);", "WITH $1 AS ($2)")
                .replaceAll("decimal '([0-9.]+)'", "$1")
                .replaceAll("date\\(('.*?')\\)", "DATE $1")
                .replace(
                        "0.0001",
                        BigDecimal.valueOf(0.0001)
                                .divide(BigDecimal.valueOf(scale), MathContext.DECIMAL32)
                                .toPlainString())
                .replace("value DESC", "value DESC, ps_partkey")
                .replace(";", "")
                .strip();
        String name = "q%02d".formatted(number);
        boolean givesQuotients = text.substring(0, text.indexOf("FROM")).matches("(?s).*(avg|/).*");
        return new Template(name, 1, "barrier", name, givesQuotients ? Template.ROUNDED + text : text);
    }

    private static String text(int number) {
        try (InputStream in = TpchTable.class.getResourceAsStream("queries/q" + number + ".sql")) {
            return new String(in.readAllBytes(), StandardCharsets.UTF_8);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
