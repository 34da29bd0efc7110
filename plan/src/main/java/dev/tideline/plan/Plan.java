package dev.tideline.plan;

import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.Table;
import java.util.ArrayList;
import java.util.List;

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
            return List.of();
        }
    }

    sealed interface Unary extends Plan {
        Plan input();

        @Override
        default List<Plan> inputs() {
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

        /** A finalized group: its keys, then its aggregates. */
        default List<Column> groupColumns() {
            List<Column> columns = new ArrayList<>(keyColumns());
            calls().forEach(call -> columns.add(call.result()));
            return columns;
        }
    }

    /** Reads the given columns of a table. */
    record Scan(Table table, List<Integer> ordinals) implements Leaf {
        @Override
        public List<Column> columns() {
            return ordinals.stream().map(table.columns()::get).toList();
        }
    }

    record Rows(List<Column> columns, List<List<Object>> rows) implements Leaf {}

    /** Inside a {@link Recursion}'s step: the rows that the recursion with this id has found. */
    record Found(int id, List<Column> columns) implements Leaf {}

    /** Rows from another part of a plan that has been cut up to run on several machines. */
    record Received(int id, List<Column> columns) implements Leaf {}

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

    /** ORDER BY, keeping the first {@code limit} rows. Order lasts only through projections and limits. */
    record Sort(Plan input, List<SortKey> keys, long limit) implements Unary {
        public static final long ALL = Long.MAX_VALUE;
    }

    record Limit(Plan input, long offset, long count) implements Unary {}

    /**
     * Two rows match if their keys are equal and the residual, over both rows' columns, is true.
     * Paired keys have the same type. With no keys, the residual alone decides.
     */
    record Join(JoinKind kind, Plan left, Plan right, List<Key> keys, Expression residual) implements Plan {
        /** Each column is numbered within its own input. */
        public record Key(int left, int right, boolean nullsMatch) {}

        @Override
        public List<Plan> inputs() {
            return List.of(left, right);
        }

        @Override
        public List<Column> columns() {
            List<Column> columns = new ArrayList<>();
            left.columns().forEach(column -> columns.add(kind == JoinKind.FULL ? column.orNull() : column));
            if (kind.keepsRightColumns()) {
                right.columns().forEach(column -> columns.add(kind == JoinKind.INNER ? column : column.orNull()));
            }
            return columns;
        }
    }

    /** UNION ALL of inputs that have the same types. */
    record Union(List<Plan> inputs, List<Column> columns) implements Plan {}

    /**
     * INTERSECT ALL or EXCEPT ALL of inputs that have the same types. The forms without ALL are
     * semi and anti joins of distinct rows.
     */
    record Tally(Kind kind, Plan left, Plan right) implements Plan {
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
     * The seed, and all that the step derives from it. The step reads {@link Found} once, through
     * filters, projections, unions and joins that treat each found row on its own.
     *
     * @param distinct true for UNION, false for UNION ALL
     */
    record Recursion(int id, Plan seed, Plan step, boolean distinct, List<Column> columns) implements Plan {
        @Override
        public List<Plan> inputs() {
            return List.of(seed, step);
        }
    }
}
