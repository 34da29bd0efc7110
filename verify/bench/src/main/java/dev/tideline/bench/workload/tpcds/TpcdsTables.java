package dev.tideline.bench.workload.tpcds;

import dev.tideline.bench.workload.GeneratedTable;
import dev.tideline.columns.Batch;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.columns.text.ValueText;
import io.trino.tpcds.Results;
import io.trino.tpcds.Session;
import io.trino.tpcds.Table;
import io.trino.tpcds.column.Column;
import io.trino.tpcds.column.ColumnType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** The 24 tables: how they are declared, and their rows from the generator. */
final class TpcdsTables {
    static final List<Table> ALL = Table.getBaseTables().stream()
            .filter(table -> table != Table.DBGEN_VERSION)
            .toList();

    private static final int BATCH_ROWS = 1 << 13;
    private static final int WORK_PER_ORDER = 30;

    private TpcdsTables() {}

    /** Facts are partitioned by their item, which is in each one's primary key, so returns lie beside their sales. */
    static String definition(Table table) {
        List<String> names =
                Arrays.stream(table.getColumns()).map(Column::getName).toList();
        int partitions = switch (table) {
            case STORE_SALES, STORE_RETURNS, CATALOG_SALES, CATALOG_RETURNS, WEB_SALES, WEB_RETURNS, INVENTORY -> 64;
            case CUSTOMER, CUSTOMER_ADDRESS, CUSTOMER_DEMOGRAPHICS -> 16;
            default -> 1;
        };
        String key = names.stream()
                .filter(name -> partitions > 1 && name.endsWith("_item_sk"))
                .findFirst()
                .orElse(names.getFirst());
        return "CREATE TABLE %s (%s) PARTITION BY HASH (%s) PARTITIONS %d;"
                .formatted(
                        table.getName(),
                        Arrays.stream(table.getColumns())
                                .map(column -> column.getName() + " " + type(column))
                                .collect(Collectors.joining(", ")),
                        key,
                        partitions);
    }

    static GeneratedTable generated(Table table, Session session) {
        long rows = RowCounts.of(table, session.getScaling());
        if (!table.isChild() && !table.hasChild()) {
            return new GeneratedTable(
                    table.getName(),
                    rows,
                    (slice, slices, out) -> generate(
                            table,
                            Results.constructResults(
                                    table,
                                    session.withTable(table)
                                            .withParallelism(slices)
                                            .withChunkNumber(slice + 1)),
                            out));
        }
        // A return is made along with its sale, and the generator itself would not divide fewer than a million orders.
        long orders = session.getScaling().getRowCount(table.isChild() ? table.getParent() : table);
        return new GeneratedTable(
                table.getName(),
                rows,
                orders * WORK_PER_ORDER,
                (slice, slices, out) -> generate(
                        table,
                        Results.constructResults(
                                table,
                                orders * slice / slices + 1,
                                orders * (slice + 1) / slices,
                                session.withTable(table)),
                        out));
    }

    private static void generate(Table table, Results results, Consumer<Batch> out) {
        List<List<String>> rows = new ArrayList<>();
        for (List<List<String>> rowAndChildren : results) {
            rows.add(rowAndChildren.getFirst());
            if (rows.size() == BATCH_ROWS) {
                out.accept(batch(table, rows));
                rows.clear();
            }
        }
        if (!rows.isEmpty()) {
            out.accept(batch(table, rows));
        }
    }

    private static Batch batch(Table table, List<List<String>> rows) {
        return new Batch(
                rows.size(),
                Arrays.stream(table.getColumns())
                        .map(column -> vector(column, rows))
                        .toList());
    }

    private static Vector vector(Column column, List<List<String>> rows) {
        Type type = type(column);
        return Vector.of(
                type,
                rows.stream()
                        .map(row -> row.get(column.getPosition()))
                        .map(text -> text == null ? null : ValueText.parse(type, text))
                        .toList());
    }

    private static Type type(Column column) {
        ColumnType type = column.getType();
        return switch (type.getBase()) {
            case IDENTIFIER -> Type.BIGINT;
            case INTEGER -> Type.INTEGER;
            case DATE -> Type.DATE;
            case DECIMAL ->
                Type.decimal(type.getPrecision().orElseThrow(), type.getScale().orElseThrow());
            case VARCHAR, CHAR, TIME -> Type.TEXT;
        };
    }
}
