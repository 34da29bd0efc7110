package dev.tideline.operators.percentile;

import dev.tideline.algebra.AggregateFunction.Percentile;
import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.DoubleVector;
import dev.tideline.columns.Interval;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.Sink;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.columns.VectorBuilder;
import dev.tideline.operators.expression.IntervalFunctions;
import dev.tideline.plan.PercentileStep;
import java.util.ArrayList;
import java.util.List;

/** Builds the result for one group after another, from the values at its percentiles' ranks. */
final class RankPicker {
    /** Results that are not yet charged to anyone should stay small, however many and long they are. */
    private static final int MOST_BYTES = 1 << 20;

    private final List<Column> columns;
    private final List<Percentile> percentiles;
    private final int valueColumn;

    /** For each percentile, the rank at or below it and then the rank at or above it, in the group at hand. */
    private final long[] ranks;

    private final List<VectorBuilder> keys = new ArrayList<>();

    /** The values found at each of the ranks. */
    private final List<VectorBuilder> picked = new ArrayList<>();

    /** For each percentile, how far it lies from its lower value to its upper. */
    private final List<VectorBuilder> shares = new ArrayList<>();

    private int groups;
    private long bytes;

    /** How many of the group's values have been passed. */
    private long passed;

    RankPicker(PercentileStep step) {
        this.columns = step.grouping().groupColumns();
        this.percentiles = step.percentiles();
        this.valueColumn = step.keyCount();
        this.ranks = new long[2 * percentiles.size()];
        startBatch();
    }

    /** How many values some of a group's rows stand for. Its NULLs come last, and are not values. */
    long valuesIn(Batch rows, int from, int to) {
        int end = endOfValues(rows, from, to);
        long[] counts = counts(rows);
        if (counts == null) {
            return end - from;
        }
        long values = 0;
        for (int row = from; row < end; row++) {
            values += counts[row];
        }
        return values;
    }

    /** Starts the group that has this row's keys. All its rows must then be passed, in order. */
    void begin(Batch rows, int row, long values) {
        groups++;
        bytes += (long) Long.BYTES * (keys.size() + picked.size() + shares.size());
        passed = 0;
        for (int key = 0; key < keys.size(); key++) {
            copy(rows.column(key), row, keys.get(key));
        }
        for (int call = 0; call < percentiles.size(); call++) {
            double rank = values == 0 ? -1 : percentiles.get(call).rank(values);
            ranks[2 * call] = (long) Math.floor(rank);
            ranks[2 * call + 1] = (long) Math.ceil(rank);
            shares.get(call).addDouble(rank - Math.floor(rank));
        }
        if (values == 0) {
            picked.forEach(VectorBuilder::addNull);
        }
    }

    void pass(Batch rows, int from, int to) {
        long[] counts = counts(rows);
        long values = valuesIn(rows, from, to);
        for (int wanted = 0; wanted < ranks.length; wanted++) {
            long rank = ranks[wanted] - passed;
            if (rank >= 0 && rank < values) {
                int row = counts == null ? from + (int) rank : rowAt(counts, from, rank);
                copy(rows.column(valueColumn), row, picked.get(wanted));
            }
        }
        passed += values;
    }

    /** Call only between groups. */
    void giveIfMany(Sink out) {
        if (groups >= Batch.USUAL_ROWS || bytes > MOST_BYTES) {
            give(out);
        }
    }

    /** Call only between groups. */
    void give(Sink out) {
        if (groups == 0) {
            return;
        }
        List<Vector> result = new ArrayList<>();
        keys.forEach(key -> result.add(key.build()));
        for (int call = 0; call < percentiles.size(); call++) {
            Vector low = picked.get(2 * call).build();
            result.add(
                    percentiles.get(call).continuous()
                            ? between(low, picked.get(2 * call + 1).build(), (DoubleVector)
                                    shares.get(call).build())
                            : low);
        }
        Batch rows = new Batch(groups, result);
        startBatch();
        out.accept(rows);
    }

    private void startBatch() {
        groups = 0;
        bytes = 0;
        List.of(keys, picked, shares).forEach(List::clear);
        columns.subList(0, valueColumn).forEach(key -> keys.add(new VectorBuilder(key.type())));
        for (Column result : columns.subList(valueColumn, columns.size())) {
            picked.add(new VectorBuilder(result.type()));
            picked.add(new VectorBuilder(result.type()));
            shares.add(new VectorBuilder(Type.DOUBLE));
        }
    }

    /** Null if each row stands for one value. */
    private long[] counts(Batch rows) {
        return rows.columns().size() > valueColumn + 1 ? ((LongVector) rows.column(valueColumn + 1)).values() : null;
    }

    private int endOfValues(Batch rows, int from, int to) {
        boolean[] nulls = rows.column(valueColumn).nulls();
        int end = to;
        while (nulls != null && end > from && nulls[end - 1]) {
            end--;
        }
        return end;
    }

    private static int rowAt(long[] counts, int from, long rank) {
        int row = from;
        for (long reached = counts[row]; reached <= rank; ) {
            reached += counts[++row];
        }
        return row;
    }

    /** The two zeros are one value, and which of them is met depends on the plan, so both become 0. */
    private void copy(Vector source, int row, VectorBuilder target) {
        if (source instanceof DoubleVector doubles && !doubles.isNull(row)) {
            target.addDouble(doubles.values()[row] + 0.0);
        } else {
            target.add(source, row);
            bytes += source instanceof TextVector text ? text.dictionary().length(text.codes()[row]) : 0;
        }
    }

    /** Only doubles and intervals are continuous. */
    private static Vector between(Vector low, Vector high, DoubleVector shares) {
        VectorBuilder results = new VectorBuilder(low.layout());
        for (int group = 0; group < low.size(); group++) {
            double share = shares.values()[group];
            if (share == 0) {
                results.add(low, group);
            } else if (low instanceof DoubleVector doubles) {
                double least = doubles.values()[group];
                results.addDouble(least + share * (((DoubleVector) high).values()[group] - least));
            } else {
                results.add(IntervalFunctions.between(
                                Interval.unpack(low.get(group)), Interval.unpack(high.get(group)), share)
                        .pack());
            }
        }
        return results.build();
    }
}
