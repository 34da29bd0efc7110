package dev.tideline.plan;

import dev.tideline.algebra.AggregateFunction;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.Table;
import dev.tideline.plan.source.StoredSource;
import dev.tideline.plan.source.TableSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** What a query means: each step is a bag of rows. When rows may leave is the certifier's business. */
public sealed interface Plan {
    List<Column> columns();

    List<Plan> inputs();

    default List<Type> types() {
        return columns().stream().map(Column::type).toList();
    }

    sealed interface Leaf extends Plan {
        @Override
        default List<Plan> inputs() {
            Cancellation.check();
            return List.of();
        }
    }

    sealed interface Unary extends Plan {
        Plan input();

        @Override
        default List<Plan> inputs() {
            // Planning walks a plan many times over, and every walk ends up here or at a leaf.
            Cancellation.check();
            return List.of(input());
        }

        @Override
        default List<Column> columns() {
            return input().columns();
        }
    }

    /** A step that merges its input's rows by key. Without keys there is one group, even with no rows. */
    sealed interface Grouped extends Unary {
        List<Integer> keys();

        List<AggregateCall> calls();

        default List<Column> keyColumns() {
            return keys().stream().map(input().columns()::get).toList();
        }

        /**
         * The first aggregate whose merge laws are not proved. If there is one, a group's rows must meet in one place.
         * Percentiles are not among them, since {@linkplain PercentileStep counted values} merge.
         */
        default Optional<AggregateCall> unmergeable() {
            return calls().stream()
                    .filter(call -> !(call.function() instanceof AggregateFunction.Percentile)
                            && !call.bind(input()).mergeable())
                    .findFirst();
        }

        /** Whether some of a group's rows can be replaced by one partial state. */
        default boolean hasOneStatePerGroup() {
            return unmergeable().isEmpty() && PercentileStep.of(this).isEmpty();
        }

        /** A finalized group: its keys, then its aggregates. */
        default List<Column> groupColumns() {
            List<Column> columns = new ArrayList<>(keyColumns());
            calls().forEach(call -> columns.add(call.result()));
            return columns;
        }
    }

    /** Reads the given columns of a table. */
    record Scan(Table table, List<Integer> ordinals, TableSource source) implements Leaf {

        public Scan(Table table, List<Integer> ordinals) {
            this(table, ordinals, TableSource.STORED);
        }

        /** Whether it reads segments, whose partitions and bounds the seals go by. */
        public boolean isStored() {
            return source instanceof StoredSource;
        }

        /** Whether it tells where each row lies. Upkeep changes that. */
        public boolean readsPlaces() {
            return ordinals.contains(table.placeOrdinal());
        }

        @Override
        public List<Column> columns() {
            return ordinals.stream().map(table::column).toList();
        }
    }

    record Rows(List<Column> columns, List<List<Object>> rows) implements Leaf {}

    /** Inside a {@link Recursion}'s step: the rows that the recursion with this id has found. */
    record WorkTable(int id, List<Column> columns) implements Leaf {}

    /** Rows from another part of a plan that has been cut up to run on several machines. */
    record RemoteSource(int id, List<Column> columns) implements Leaf {}

    /** Here and in every condition on rows, a conjunct sees only the rows for which the earlier ones were TRUE. */
    record Filter(Plan input, Expression condition) implements Unary {}

    record Project(Plan input, List<Expression> expressions, List<Column> columns) implements Unary {}

    /** GROUP BY. Without calls it is DISTINCT. */
    record Aggregate(Plan input, List<Integer> keys, List<AggregateCall> calls) implements Grouped {
        @Override
        public List<Column> columns() {
            return groupColumns();
        }
    }

    /** Only the keys of the groups that meet a condition over {@link #groupColumns}. */
    record Having(Plan input, List<Integer> keys, List<AggregateCall> calls, Expression condition) implements Grouped {
        @Override
        public List<Column> columns() {
            return keyColumns();
        }
    }

    /** ORDER BY, keeping the first {@code limit} rows. Order lasts only through filters, projections and limits. */
    record Sort(Plan input, List<SortKey> keys, long limit) implements Unary {
        public static final long ALL = Long.MAX_VALUE;
    }

    /**
     * Each input row, followed by values worked out from the rows of its partition. Promises no order.
     *
     * @param tieBreakers settle the order among peers, where a sorted subquery gave them one or a plan must be repeatable
     */
    record Window(
            Plan input, List<Integer> partition, List<SortKey> order, List<SortKey> tieBreakers, List<WindowCall> calls)
            implements Unary {
        @Override
        public List<Column> columns() {
            List<Column> columns = new ArrayList<>(input.columns());
            calls.forEach(call -> columns.add(call.result()));
            return columns;
        }

        /** Its ORDER BY, less the columns that are the same throughout a partition. */
        public List<SortKey> orderWithinPartition() {
            return order.stream()
                    .filter(key -> !partition.contains(key.column()))
                    .toList();
        }

        /** The order in which it takes its rows. */
        public List<SortKey> sortKeys() {
            List<SortKey> keys = new ArrayList<>();
            partition.forEach(column -> keys.add(new SortKey(column, false, false)));
            // DISTINCT ON begins its order with its keys, which would decide nothing a second time.
            keys.addAll(orderWithinPartition());
            for (SortKey next : tieBreakers) {
                if (keys.stream().noneMatch(key -> key.column() == next.column())) {
                    keys.add(next);
                }
            }
            return keys;
        }

        /** Whether its rows are the same in whatever order its input arrives. */
        public boolean isRepeatable() {
            return tieBreakers.stream().map(SortKey::column).distinct().count()
                            == input.columns().size()
                    || calls.stream().noneMatch(WindowCall::tellsPeersApart);
        }

        /** The same window, with the ties that remain settled by all other columns. */
        public Window withoutTies() {
            List<SortKey> all = new ArrayList<>(tieBreakers);
            IntStream.range(0, input.columns().size())
                    .filter(column -> tieBreakers.stream().noneMatch(key -> key.column() == column))
                    .forEach(column -> all.add(new SortKey(column, false, false)));
            return new Window(input, partition, order, all, calls);
        }

        /** The same window over an input whose columns are numbered differently. */
        public Window remap(Plan newInput, IntUnaryOperator newColumn) {
            return new Window(
                    newInput,
                    partition.stream().map(newColumn::applyAsInt).toList(),
                    remap(order, newColumn),
                    remap(tieBreakers, newColumn),
                    calls.stream().map(call -> call.remap(newColumn)).toList());
        }

        private static List<SortKey> remap(List<SortKey> keys, IntUnaryOperator newColumn) {
            return keys.stream()
                    .map(key -> new SortKey(newColumn.applyAsInt(key.column()), key.descending(), key.nullsFirst()))
                    .toList();
        }
    }

    /**
     * Each input row once for each place in the longest of some arrays, followed by the elements there and by the place.
     * A shorter array gives NULLs. It is not {@link Unary}, since those steps give no more rows than they take.
     *
     * @param series the places among the arrays of those that hold only {@link Function#SERIES_BOUNDS}, and are counted out
     */
    record Unnest(Plan input, List<Integer> arrays, List<Integer> series) implements Plan {
        @Override
        public List<Plan> inputs() {
            Cancellation.check();
            return List.of(input);
        }

        @Override
        public List<Column> columns() {
            List<Column> columns = new ArrayList<>(input.columns());
            arrays.forEach(array ->
                    columns.add(new Column("element", columns.get(array).type().element(), true)));
            columns.add(new Column("ordinality", Type.BIGINT, false));
            return columns;
        }
    }

    record Limit(Plan input, long offset, long count) implements Unary {}

    /**
     * Two rows match if their keys are equal and the residual, over both rows' columns, is true.
     * Paired keys have the same type. With no keys, the residual alone decides.
     */
    record Join(JoinKind kind, Plan left, Plan right, List<Key> keys, Expression residual) implements Plan {
        /** Each column is numbered within its own input. */
        public record Key(int left, int right, boolean nullsMatch) {}

        /** The keys by which its rows can be kept apart. NOT IN has none, since a NULL on the right matters to every left row. */
        public List<Key> hashableKeys() {
            return kind == JoinKind.NOT_IN ? List.of() : keys;
        }

        @Override
        public List<Plan> inputs() {
            return List.of(left, right);
        }

        @Override
        public List<Column> columns() {
            List<Column> columns = new ArrayList<>(padded(left.columns(), kind == JoinKind.FULL));
            if (kind.keepsRightColumns()) {
                columns.addAll(padded(right.columns(), kind != JoinKind.INNER));
            }
            return columns;
        }

        private static List<Column> padded(List<Column> columns, boolean mayBeMissing) {
            return mayBeMissing ? columns.stream().map(Column::orNull).toList() : columns;
        }
    }

    /** UNION ALL of inputs that have the same types. */
    record Union(List<Plan> inputs, List<Column> columns) implements Plan {}

    /**
     * INTERSECT ALL or EXCEPT ALL of inputs that have the same types. The forms without ALL are
     * semi and anti joins of distinct rows.
     */
    record SetOperation(Kind kind, Plan left, Plan right) implements Plan {
        public enum Kind {
            INTERSECT,
            EXCEPT
        }

        @Override
        public List<Plan> inputs() {
            return List.of(left, right);
        }

        @Override
        public List<Column> columns() {
            return left.columns();
        }
    }

    /**
     * The seed, and all that the step derives from it. The step reads {@link WorkTable} once, through
     * filters, projections, unions and joins that treat each found row on its own.
     *
     * @param distinct true for UNION, false for UNION ALL
     * @param best allows dropping a row once one as good has been found for its key. Which rows are
     *     dropped depends on timing, so only each key's best value may be read from the result.
     * @param countsDepth its last column says in how many steps each row was derived, and a sort by that may be all that ends it
     * @param inLevels no row leaves before all those that are derived in fewer steps, since a LIMIT takes the first
     */
    record Recursion(
            int id,
            Plan seed,
            Plan step,
            boolean distinct,
            List<Column> columns,
            Optional<Best> best,
            boolean countsDepth,
            boolean inLevels)
            implements Plan {
        /**
         * The column whose least, or greatest, value is wanted. All other columns are the key. Arithmetic does not keep
         * the order of NaN and the infinities, so a row that has one neither replaces a different row nor is replaced.
         */
        public record Best(int column, boolean least) {}

        public Recursion(int id, Plan seed, Plan step, boolean distinct, List<Column> columns) {
            this(id, seed, step, distinct, columns, Optional.empty());
        }

        public Recursion(int id, Plan seed, Plan step, boolean distinct, List<Column> columns, Optional<Best> best) {
            this(id, seed, step, distinct, columns, best, false, false);
        }

        public Recursion levelByLevel() {
            return new Recursion(id, seed, step, distinct, columns, best, countsDepth, true);
        }

        @Override
        public List<Plan> inputs() {
            return List.of(seed, step);
        }

        /** Whether it is one chain in which every row derives another, as in counting with no WHERE. Only a LIMIT or a repeat ends it. */
        public boolean isEndless() {
            Plan source = step;
            while (source instanceof Project project) {
                source = project.input();
            }
            return source instanceof WorkTable && Plans.hasAtMostOneRow(seed);
        }

        /** Whether each row is derived from the one before it and from nothing else, as in counting. */
        public boolean isChain() {
            Plan source = step;
            while (Plans.isRowByRow(source)) {
                source = source.inputs().getFirst();
            }
            return source instanceof WorkTable && Plans.hasAtMostOneRow(seed);
        }

        /** The rows of one that counts depth. Under UNION a row may be derived at several, and the least counts. */
        public Plan atLeastDepths() {
            List<Integer> depth = List.of(columns.size() - 1);
            return distinct
                    ? new Aggregate(
                            this,
                            keys(),
                            List.of(new AggregateCall(AggregateFunction.BuiltIn.MIN, depth, columns.getLast())))
                    : this;
        }

        /** The columns that tell found rows apart: all but the one whose best value is wanted. */
        public List<Integer> keys() {
            return IntStream.range(0, columns.size())
                    .filter(column -> best.isEmpty() || column != best.get().column())
                    .boxed()
                    .toList();
        }
    }
}
