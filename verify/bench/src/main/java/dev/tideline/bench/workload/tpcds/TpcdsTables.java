package dev.tideline.bench.workload.tpcds;

import dev.tideline.bench.workload.GeneratedTable;
import dev.tideline.columns.Batch;
import dev.tideline.columns.Type;
import dev.tideline.columns.VectorBuilder;
import dev.tideline.columns.text.ValueText;
import io.trino.tpcds.Results;
import io.trino.tpcds.Session;
import io.trino.tpcds.Table;
import io.trino.tpcds.column.Column;
import io.trino.tpcds.column.ColumnType;
import java.util.Arrays;
import java.util.Iterator;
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

    /** Each row's texts are parsed at once, while they are in the processor's cache. */
    private static void generate(Table table, Results results, Consumer<Batch> out) {
        Column[] columns = table.getColumns();
        List<Type> types = Arrays.stream(columns).map(TpcdsTables::type).toList();
        for (Iterator<List<List<String>>> rows = results.iterator(); rows.hasNext(); ) {
            List<VectorBuilder> builders =
                    types.stream().map(VectorBuilder::new).toList();
            int size = 0;
            for (; size < BATCH_ROWS && rows.hasNext(); size++) {
                List<String> row = rows.next().getFirst();
                for (int column = 0; column < columns.length; column++) {
                    String text = row.get(columns[column].getPosition());
                    builders.get(column).add(text == null ? null : ValueText.parse(types.get(column), text));
                }
            }
            out.accept(
                    new Batch(size, builders.stream().map(VectorBuilder::build).toList()));
        }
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
