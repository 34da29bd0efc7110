package dev.tideline.operators.scan;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Type;
import dev.tideline.columns.chunk.LongChunk;
import dev.tideline.columns.chunk.OrderedChunk;
import dev.tideline.columns.chunk.Slice;
import dev.tideline.columns.chunk.ValueSet;
import dev.tideline.columns.table.ColumnStatistics;
import dev.tideline.operators.expression.Evaluator;
import dev.tideline.operators.sort.RowOrder;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.plan.SortKey;
import dev.tideline.plan.estimate.Range;
import dev.tideline.plan.estimate.Ranges;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One way of dropping rows from a stripe's selection. */
abstract sealed class PushedPredicate {
    /** Which of a stripe's rows pass, as far as its statistics tell. */
    enum Outcome {
        ALL,
        NONE,
        UNKNOWN
    }

    /** A stripe's, by the scan's columns. */
    interface Statistics {
        @Nullable
        ColumnStatistics of(int column);
    }

    /** For the stripe at hand. */
    boolean passesAll;

    private long rowsIn = 1;
    private long rowsOut;

    abstract void narrow(Stripe stripe);

    /** Any thread may ask. */
    abstract Outcome foresee(Statistics statistics);

    /** Whether a chunk at hand tells it all that the stripe's statistics would. */
    boolean knowsBounds(Stripe stripe) {
        return false;
    }

    final void apply(Stripe stripe) {
        rowsIn += stripe.selection.count();
        narrow(stripe);
        rowsOut += stripe.selection.count();
    }

    /** Roughly, in tests of a packed value. */
    double costPerRow() {
        return 1;
    }

    /** Going by the rows so far. Sieves are best run in this order. */
    final double costPerRowDropped() {
        return costPerRow() * rowsIn / (rowsIn - rowsOut);
    }

    private static Outcome foresee(@Nullable ColumnStatistics known, ValueSet passing, ValueSet failing) {
        if (known == null || known.hasValues() && !known.hasBounds()) {
            return Outcome.UNKNOWN;
        }
        return holdsAll(passing, known) ? Outcome.ALL : holdsAll(failing, known) ? Outcome.NONE : Outcome.UNKNOWN;
    }

    private static boolean holdsAll(ValueSet set, ColumnStatistics known) {
        return (known.nulls() == 0 || set.holdsNull())
                && (!known.hasValues() || set.holdsAll(known.minimum(), known.maximum()));
    }

    /** Tests one column without unpacking it. */
    static final class Packed extends PushedPredicate {
        private static final double COST_OF_BOUNDS = 0.05;

        private final ColumnTest test;
        private final Expression condition;
        private General fallback;
        private double cost = 1;

        Packed(ColumnTest test, Expression condition) {
            this.test = test;
            this.condition = condition;
        }

        ColumnTest test() {
            return test;
        }

        @Override
        Outcome foresee(Statistics statistics) {
            return PushedPredicate.foresee(
                    statistics.of(test.column()),
                    test.whenTrue(),
                    test.whenTrue().complement());
        }

        @Override
        double costPerRow() {
            return COST_OF_BOUNDS + cost;
        }

        @Override
        boolean knowsBounds(Stripe stripe) {
            return stripe.hasOrdered(test.column());
        }

        Packed and(Packed other) {
            return new Packed(test.and(other.test), Expressions.and(List.of(condition, other.condition)));
        }

        @Override
        void narrow(Stripe stripe) {
            if (stripe.chunk(test.column()) instanceof OrderedChunk chunk) {
                cost += (chunk.keep(stripe.selection, test.whenTrue()) - cost) / 2;
            } else {
                fallback = fallback == null ? new General(condition) : fallback;
                fallback.narrow(stripe);
            }
        }
    }

    /** Looks each value up in a key filter, once the filter's range has dropped what it can. */
    static final class Keys extends PushedPredicate {
        private final RuntimeFilter filter;
        private final ValueSet range;
        private final boolean isOnlyARange;

        Keys(RuntimeFilter filter) {
            this.filter = filter;
            isOnlyARange = filter.isOnlyARange();
            range = ValueSet.above(filter.minimum(), true).intersection(ValueSet.below(filter.maximum(), true));
        }

        @Override
        Outcome foresee(Statistics statistics) {
            return PushedPredicate.foresee(statistics.of(filter.column()), ValueSet.EMPTY, range.complement());
        }

        @Override
        double costPerRow() {
            return isOnlyARange ? 1 : filter.exact() ? 8 : 24;
        }

        @Override
        boolean knowsBounds(Stripe stripe) {
            return stripe.hasOrdered(filter.column());
        }

        @Override
        void narrow(Stripe stripe) {
            LongChunk chunk = (LongChunk) stripe.chunk(filter.column());
            chunk.keep(stripe.selection, range);
            if (isOnlyARange) {
                return;
            }
            Slice slice = stripe.slice;
            for (slice.rewind(); slice.next(); ) {
                filter.test(chunk.peek(slice), slice.size(), stripe.passed);
                // Where most rows find their key, a Bloom filter only adds a cache miss to the join's own.
                if (!filter.exact() && RuntimeFilter.dropsFew(stripe.passed, slice.size())) {
                    return;
                }
                slice.keep(stripe.passed);
            }
        }
    }

    /**
     * Drops the rows that so many others of the stripe come before, by the first key of a top-N. The last of the best in
     * one slice is a bar for all, and the rows that pass it give a higher one.
     */
    static final class Best extends PushedPredicate {
        private final SortKey key;
        private final Reference column;
        private final int limit;

        Best(SortKey key, Type type, int limit) {
            this.key = key;
            this.column = new Reference(key.column(), type);
            this.limit = limit;
        }

        @Override
        Outcome foresee(Statistics statistics) {
            return Outcome.UNKNOWN;
        }

        @Override
        void narrow(Stripe stripe) {
            Slice slice = stripe.trial();
            for (int before = Integer.MAX_VALUE; stripe.selection.count() < before / 2; ) {
                before = stripe.selection.count();
                slice.rewind();
                if (!slice.next() || slice.size() <= 2 * limit) {
                    return;
                }
                slice.recycle();
                Batch keys = stripe.read(new int[] {key.column()}, slice);
                int[] best = RowOrder.of(keys, List.of(new SortKey(0, key.descending(), key.nullsFirst())), limit);
                Expression passes = noLaterThan(keys.column(0).get(best[limit - 1]));
                ColumnTest.of(passes)
                        .<PushedPredicate>map(test -> new Packed(test, passes))
                        .orElseGet(() -> new General(passes))
                        .narrow(stripe);
            }
        }

        private Expression noLaterThan(@Nullable Object bar) {
            Expression isNull = Expressions.test(Function.IS_NULL, column);
            if (bar == null) {
                return key.nullsFirst() ? isNull : Expression.TRUE;
            }
            Expression reaches = Expressions.test(
                    key.descending() ? Function.GREATER_OR_EQUAL : Function.LESS_OR_EQUAL,
                    column,
                    new Literal(bar, column.type()));
            return key.nullsFirst() ? Expressions.test(Function.OR, isNull, reaches) : reaches;
        }
    }

    /** Decodes the columns that a condition reads, for the rows that are left, and evaluates it. */
    static final class General extends PushedPredicate {
        private final int[] columns;
        private final Evaluator evaluator;
        private final int[] rows = new int[Slice.MAX_ROWS];

        private final Expression condition;

        General(Expression condition) {
            this.condition = condition;
            columns = Expressions.columnsUsed(condition).stream().toArray();
            evaluator = Evaluator.of(Expressions.remap(condition, column -> Arrays.binarySearch(columns, column)));
        }

        @Override
        Outcome foresee(Statistics statistics) {
            Range truth = Ranges.of(
                    condition,
                    column -> statistics.of(column) instanceof ColumnStatistics known ? Range.of(known) : Range.ANY);
            if (truth.mayFail()) {
                return Outcome.UNKNOWN;
            }
            return !truth.mayBeTrue()
                    ? Outcome.NONE
                    : truth.mayBeFalse() || truth.nullable() ? Outcome.UNKNOWN : Outcome.ALL;
        }

        @Override
        void narrow(Stripe stripe) {
            Slice slice = stripe.trial();
            for (slice.rewind(); slice.next(); ) {
                slice.recycle();
                int count = evaluator.select(stripe.read(columns, slice), rows);
                Arrays.fill(stripe.passed, 0);
                for (int i = 0; i < count; i++) {
                    stripe.passed[rows[i] >>> 6] |= 1L << rows[i];
                }
                slice.keep(stripe.passed);
            }
        }
    }
}
