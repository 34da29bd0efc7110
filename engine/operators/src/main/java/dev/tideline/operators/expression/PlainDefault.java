package dev.tideline.operators.expression;

import dev.tideline.columns.LongVector;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.operators.state.Room;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Function;
import java.util.Arrays;
import java.util.List;

/**
 * The commonest CASE and COALESCE: a long, with one branch and then a column or a constant. That default costs nothing and cannot
 * fail, so every row starts with it, and no list of the rows that take it is needed.
 */
final class PlainDefault extends Evaluator {
    /** Null for COALESCE. */
    private final Evaluator condition;

    private final Evaluator branch;
    private final Evaluator otherwise;
    private int[] chosen = Room.NO_INTS;

    PlainDefault(List<Evaluator> arguments) {
        this.condition = arguments.size() == 3 ? arguments.getFirst() : null;
        this.branch = arguments.get(arguments.size() - 2);
        this.otherwise = arguments.getLast();
    }

    static boolean suits(Call call, List<Evaluator> arguments) {
        return call.type().layout() == Type.Layout.LONG
                && arguments.size() == (call.function() == Function.CASE ? 3 : 2)
                && (arguments.getLast() instanceof ColumnValue || arguments.getLast() instanceof Constant);
    }

    @Override
    Vector evaluate(ActiveRows input) {
        return condition == null ? coalesce(input) : choose(input);
    }

    private Vector choose(ActiveRows input) {
        int size = input.size();
        int[] chosen = this.chosen = Room.ensure(this.chosen, size);
        int count = size == 0 ? 0 : condition.select(input, chosen);
        if (count == 0) {
            return otherwise.evaluate(input);
        }
        LongVector taken = (LongVector) branch.evaluate(input.narrow(chosen, count));
        if (count == size) {
            return taken;
        }
        LongVector rest = (LongVector) otherwise.evaluate(input);
        long[] result = input.newLongs();
        System.arraycopy(rest.values(), 0, result, 0, size);
        long[] values = taken.values();
        for (int i = 0; i < count; i++) {
            result[chosen[i]] = values[i];
        }
        return new LongVector(result, nulls(taken, count, rest), size);
    }

    private boolean[] nulls(LongVector taken, int count, LongVector rest) {
        if (taken.nulls() == null && rest.nulls() == null) {
            return null;
        }
        boolean[] nulls = rest.nulls() == null ? new boolean[rest.size()] : Arrays.copyOf(rest.nulls(), rest.size());
        for (int i = 0; i < count; i++) {
            nulls[chosen[i]] = taken.isNull(i);
        }
        return nulls;
    }

    private Vector coalesce(ActiveRows input) {
        int size = input.size();
        LongVector first = (LongVector) branch.evaluate(input);
        if (first.nulls() == null) {
            return first;
        }
        LongVector rest = (LongVector) otherwise.evaluate(input);
        if (Masks.isAll(first.nulls(), size)) {
            return rest;
        }
        long[] result = input.newLongs();
        blend(first.values(), first.nulls(), rest.values(), result, size);
        return new LongVector(result, Masks.both(first.nulls(), rest.nulls(), size), size);
    }

    private static void blend(long[] values, boolean[] nulls, long[] defaults, long[] result, int size) {
        for (int i = 0; i < size; i++) {
            long isNull = nulls[i] ? 1 : 0;
            result[i] = values[i] ^ (values[i] ^ defaults[i]) & -isNull;
        }
    }
}
