package dev.tideline.operators.recursion;

import dev.tideline.columns.Batch;
import dev.tideline.columns.DoubleVector;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.Type;
import dev.tideline.columns.Values;
import dev.tideline.columns.Vector;
import dev.tideline.columns.VectorBuilder;
import dev.tideline.operators.state.Room;
import dev.tideline.plan.Plan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** What USING KEY means: which rows compete, and which of them wins. Keeps the best value of each group. */
final class BestValues {
    private static final int BOXED_BYTES = 40;

    private final Plan.Recursion.Best best;
    private final Type type;
    private final List<Type> keyTypes;

    /** Every group starts at NULL, which any value beats. */
    private boolean[] hasValue = Room.NO_BOOLEANS;

    private long[] numbers = Room.NO_LONGS;
    private Object[] others = {};

    BestValues(List<Type> types, Plan.Recursion.Best best) {
        this.best = best;
        this.keyTypes = new ArrayList<>(types);
        this.type = keyTypes.remove(best.column());
        if (type.layout() == Type.Layout.DOUBLE) {
            keyTypes.add(Type.DOUBLE);
        }
    }

    List<Type> keyTypes() {
        return keyTypes;
    }

    List<Vector> keysOf(Batch rows) {
        List<Vector> keys = new ArrayList<>(rows.columns());
        if (keys.remove(best.column()) instanceof DoubleVector doubles) {
            keys.add(nonFinite(doubles));
        }
        return keys;
    }

    Vector of(Batch rows) {
        return rows.column(best.column());
    }

    void makeRoom(int groups) {
        hasValue = Room.ensure(hasValue, groups);
        if (type.layout() == Type.Layout.LONG) {
            numbers = Room.ensure(numbers, groups);
        } else if (others.length < groups) {
            others = Arrays.copyOf(others, hasValue.length);
        }
    }

    /** Keeps the row's value if it beats the group's. Returns above zero if it did, and zero if they are equal. */
    int offer(int group, Vector offered, int row) {
        if (offered.isNull(row)) {
            return hasValue[group] ? -1 : 0;
        }
        int order;
        if (offered instanceof LongVector longs) {
            order = merit(group, Long.compare(longs.values()[row], numbers[group]));
            numbers[group] = order > 0 ? longs.values()[row] : numbers[group];
        } else {
            Object value = offered.get(row);
            order = merit(group, hasValue[group] ? compare(value, others[group]) : 0);
            others[group] = order > 0 ? value : others[group];
        }
        hasValue[group] = true;
        return order;
    }

    /** Offers each row's value to its group, and sets the bit of each group that is the better for it. */
    void improve(int[] groups, Vector offered, int count, long[] improved) {
        if (!(offered instanceof LongVector longs && longs.nulls() == null)) {
            for (int row = 0; row < count; row++) {
                improved[groups[row] / Long.SIZE] |= offer(groups[row], offered, row) > 0 ? 1L << groups[row] : 0;
            }
            return;
        }
        // Whether a value wins cannot be predicted, so this loop has no branch on it, and its cache misses overlap.
        long[] values = longs.values();
        long order = best.least() ? 0 : -1;
        for (int row = 0; row < count; row++) {
            int group = groups[row];
            long known = numbers[group];
            long wins = ((values[row] ^ order) < (known ^ order) ? 1 : 0) | (hasValue[group] ? 0 : 1);
            numbers[group] = known ^ (known ^ values[row]) & -wins;
            hasValue[group] = true;
            improved[group >>> 6] |= wins << group;
        }
    }

    Vector gather(int[] groups, int count) {
        if (type.layout() == Type.Layout.LONG && allHaveValues(groups, count)) {
            return new LongVector(numbers, null, numbers.length).gather(groups, count);
        }
        VectorBuilder values = new VectorBuilder(type);
        for (int index = 0; index < count; index++) {
            int group = groups[index];
            values.add(!hasValue[group] ? null : type.layout() == Type.Layout.LONG ? numbers[group] : others[group]);
        }
        return values.build();
    }

    /** Whole rows, from these groups' keys. The list is used up. */
    Batch rows(List<Vector> keys, int[] groups, int count) {
        if (type.layout() == Type.Layout.DOUBLE) {
            keys.removeLast();
        }
        keys.add(best.column(), gather(groups, count));
        return new Batch(count, keys);
    }

    long retainedBytes() {
        return hasValue.length + 8L * numbers.length + (long) BOXED_BYTES * others.length;
    }

    private boolean allHaveValues(int[] groups, int count) {
        boolean all = true;
        for (int index = 0; index < count; index++) {
            all &= hasValue[groups[index]];
        }
        return all;
    }

    private int merit(int group, int comparison) {
        return !hasValue[group] ? 1 : best.least() ? -Integer.signum(comparison) : comparison;
    }

    /** As in MIN and MAX, minus zero is below zero, or whichever came first would stay. */
    private static int compare(Object value, Object known) {
        return value instanceof Double number ? number.compareTo((Double) known) : Values.compare(value, known);
    }

    /** Zero for an ordinary value. As part of the key, it keeps NaN and each infinity from competing with other values. */
    private static Vector nonFinite(DoubleVector offered) {
        double[] kinds = new double[offered.size()];
        for (int row = 0; row < kinds.length; row++) {
            kinds[row] = offered.isNull(row) || Double.isFinite(offered.values()[row]) ? 0 : offered.values()[row];
        }
        return new DoubleVector(kinds, null, kinds.length);
    }
}
