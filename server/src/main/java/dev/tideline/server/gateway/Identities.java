package dev.tideline.server.gateway;

import dev.tideline.catalog.state.CatalogObject;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.IdentityColumn;
import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.Column;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Tentative;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.columns.table.RowChecks;
import dev.tideline.columns.table.RowChecksum;
import dev.tideline.columns.table.Table;
import dev.tideline.sql.Statement;
import dev.tideline.sql.bind.ColumnLists;
import dev.tideline.sql.tree.Correction;
import dev.tideline.sql.tree.ExpressionNode;
import dev.tideline.sql.tree.QueryNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Gives one transaction's rows the values of their identity columns. Such rows reach it with NULL there. */
final class Identities {
    static final long ANY_NUMBER = Long.MAX_VALUE;

    private record Drawn(long table, long count) {}

    private final IdentityCache cache;

    /** By generation, those that the transaction has made or restarted. Nobody else can draw from them yet. */
    private final Map<Long, Drawn> own = new HashMap<>();

    Identities(IdentityCache cache) {
        this.cache = cache;
    }

    static Optional<IdentityColumn> of(Table table, CatalogState state) {
        return state.directory().details(CatalogObject.of(table)).identity();
    }

    /** How many values of its table's identity column an INSERT leaves to be drawn. Fails with 428C9 if it gives any that it may not. */
    static long leftOpenBy(Statement.Insert insert, IntSupplier givenColumns, Table table, IdentityColumn identity) {
        int place = ColumnLists.ordinals(insert.columns(), table).indexOf(identity.column());
        QueryNode source = insert.source().tree();
        List<Boolean> areOpen = source instanceof QueryNode.ValuesList values
                ? values.rows().stream()
                        .map(row -> place < 0
                                || place >= row.size()
                                || row.get(place) instanceof ExpressionNode.DefaultValue)
                        .toList()
                : List.of(place < 0 || (insert.columns().isEmpty() && place >= givenColumns.getAsInt()));
        if (identity.isAlways() && areOpen.contains(false) && !insert.overridesIdentity()) {
            throw new SqlException(
                    SqlState.GENERATED_ALWAYS,
                    "cannot insert a non-DEFAULT value into column \"%s\". Use OVERRIDING SYSTEM VALUE."
                            .formatted(table.column(identity.column()).name()));
        }
        return areOpen.contains(false) ? Collections.frequency(areOpen, true) : ANY_NUMBER;
    }

    /** For SET, and the INSERT of a MERGE, which draw no values. */
    static void checkAssignments(
            List<Correction.Assignment> assignments, boolean inserts, Table table, CatalogState state) {
        of(table, state).ifPresent(identity -> {
            String name = table.column(identity.column()).name();
            Optional<Boolean> isGiven = assignments.stream()
                    .flatMap(assignment -> {
                        int place = assignment.columns().isEmpty()
                                ? table.visibleOrdinals().indexOf(identity.column())
                                : assignment.columns().indexOf(name);
                        return place < 0
                                        || (assignment.query() == null
                                                && place >= assignment.values().size())
                                ? Stream.empty()
                                : Stream.of(assignment.query() != null
                                        || !(assignment.values().get(place) instanceof ExpressionNode.DefaultValue));
                    })
                    .findFirst();
            if (!isGiven.orElse(!inserts)) {
                throw SqlException.notSupported(
                        "Drawing a value of the identity column \"" + name + "\" in an UPDATE or a MERGE");
            }
            if (isGiven.isPresent() && identity.isAlways()) {
                throw new SqlException(
                        SqlState.GENERATED_ALWAYS,
                        "column \"" + name + "\" is GENERATED ALWAYS, and cannot be given a value");
            }
        });
    }

    /**
     * Call while the snapshot is open. If there are more NULLs than the most, the statement has given one, and fails.
     *
     * @param areUntold whether each row is simply added, and its client hears of no value. Only then may a repeat draw others.
     */
    UnaryOperator<Batch> filling(
            Table table, IdentityColumn identity, long most, boolean areUntold, WriteStatement write) {
        StatementSnapshot view = write.view();
        boolean mayBeRepeated = areUntold && !write.caller().loadIdOfCommit().isEmpty();
        AtomicLong left = new AtomicLong(most);
        boolean isCommitted = of(table, view.committed())
                .filter(saved -> saved.generation() == identity.generation())
                .isPresent();
        return rows -> {
            Vector given = rows.column(identity.column());
            int[] open = IntStream.range(0, rows.size()).filter(given::isNull).toArray();
            if (left.addAndGet(-open.length) < 0) {
                return rows;
            }
            long[] drawn =
                    isCommitted ? cache.draw(table.id(), identity, open.length) : drawOwn(table, identity, open.length);
            Column column = table.column(identity.column());
            if (column.type().firstUnsound(new LongVector(drawn, null, drawn.length), drawn.length) < drawn.length) {
                throw new SqlException(
                        SqlState.OVERFLOW,
                        "The identity column \"%s\" has run out of values of type %s. Widen it, or restart it."
                                .formatted(column.name(), column.type()));
            }
            long[] values = Arrays.copyOf(((LongVector) given).values(), rows.size());
            for (int index = 0; index < open.length; index++) {
                values[open[index]] = drawn[index];
            }
            Batch numbered = with(rows, identity.column(), new LongVector(values, null, values.length));
            if (mayBeRepeated && open.length > 0) {
                discount(table, identity, numbered, given, view);
            }
            return numbered;
        };
    }

    /** For rows whose values were all drawn before it was known which of them would be added. It takes those that are. */
    static Consumer<Batch> discounting(Table table, IdentityColumn identity, WriteStatement write) {
        if (write.caller().loadIdOfCommit().isEmpty()) {
            return _ -> {};
        }
        Type type = table.column(identity.column()).type();
        return rows -> discount(table, identity, rows, Batches.constant(type, null, rows.size()), write.view());
    }

    /** Makes the transaction's checksum that of the rows as they were given. */
    private static void discount(
            Table table, IdentityColumn identity, Batch numbered, Vector given, StatementSnapshot view) {
        // A bad row is for the write to report.
        Tentative.value(() -> RowChecks.admit(table, numbered))
                .ifPresent(stored -> view.changes()
                        .correctChecksum(
                                table,
                                RowChecksum.of(table, with(stored, identity.column(), given))
                                        .minus(RowChecksum.of(table, stored))));
    }

    private static Batch with(Batch rows, int column, Vector values) {
        List<Vector> columns = new ArrayList<>(rows.columns());
        columns.set(column, values);
        return new Batch(rows.size(), columns);
    }

    boolean hasOwn() {
        return !own.isEmpty();
    }

    /** Call before the commit, so that others go on after the values that this transaction has used. */
    void save(StatementSnapshot view) {
        own.forEach((generation, drawn) -> {
            // A dropped table counts too, since it may come back.
            boolean stands = view.state()
                    .table(drawn.table())
                    .flatMap(content -> of(content.table(), view.state()))
                    .filter(now -> now.generation() == generation)
                    .isPresent();
            for (long left = drawn.count(); stands && left > 0; left -= Integer.MAX_VALUE) {
                view.define(
                        new Command.DrawIdentities(drawn.table(), generation, Math.clamp(left, 1, Integer.MAX_VALUE)));
            }
        });
    }

    private long[] drawOwn(Table table, IdentityColumn identity, int count) {
        long earlier = own.getOrDefault(identity.generation(), new Drawn(table.id(), 0))
                .count();
        IdentityColumn before = identity.after(earlier);
        // It fails if the values run out.
        IdentityColumn _ = before.after(count);
        own.put(identity.generation(), new Drawn(table.id(), earlier + count));
        return LongStream.range(0, count)
                .map(index -> before.next() + index * before.step())
                .toArray();
    }
}
