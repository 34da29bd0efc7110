package dev.tideline.operators.join;

import dev.tideline.columns.Batch;
import dev.tideline.operators.expression.Evaluator;
import dev.tideline.plan.Expression;
import java.util.Arrays;

/** Which rows of a join's inputs no row to come can match. */
final class SettledRows {
    private static final class Input {
        Expression seal = Expression.FALSE;
        Evaluator test;
        boolean otherHasEnded;
    }

    private final Input left = new Input();
    private final Input right = new Input();

    /** Returns whether that is news. */
    boolean seal(boolean isLeft, Expression settled) {
        Input input = input(isLeft);
        if (input.otherHasEnded || settled.equals(input.seal) || settled.equals(Expression.FALSE)) {
            return false;
        }
        input.seal = settled;
        input.test = null;
        return true;
    }

    void ended(boolean isLeft) {
        input(!isLeft).otherHasEnded = true;
    }

    /** Whether the other input has ended. */
    boolean haveMetAllPartners(boolean isLeft) {
        return input(isLeft).otherHasEnded;
    }

    boolean areNone(boolean isLeft) {
        return !haveMetAllPartners(isLeft) && input(isLeft).seal.equals(Expression.FALSE);
    }

    /** A flag for each row. */
    boolean[] among(boolean isLeft, Batch rows) {
        Input input = input(isLeft);
        boolean[] flags = new boolean[rows.size()];
        if (input.otherHasEnded) {
            Arrays.fill(flags, true);
        } else if (!areNone(isLeft)) {
            input.test = input.test == null ? Evaluator.of(input.seal) : input.test;
            int[] chosen = new int[rows.size()];
            for (int i = input.test.select(rows, chosen) - 1; i >= 0; i--) {
                flags[chosen[i]] = true;
            }
        }
        return flags;
    }

    private Input input(boolean isLeft) {
        return isLeft ? left : right;
    }
}
