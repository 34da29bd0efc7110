package dev.tideline.algebra.state;

import dev.tideline.algebra.term.Fold;
import dev.tideline.columns.WideVector;
import java.math.BigInteger;

/** An accumulator that holds an exact sum, laid out as {@link dev.tideline.algebra.fold.Sums} describes. */
public abstract class Total extends FoldAccumulator {
    /** The tally of a sum that has rows and has not wrapped. */
    static final long PLAIN = 1;

    final int digits;

    Total(Fold fold, int digits) {
        super(fold);
        this.digits = digits;
    }

    long tally(int group) {
        return words.get(group, digits);
    }

    /** Only for the folds of averages. */
    long rows(int group) {
        return words.get(group, digits + 1);
    }

    long[] rows(int[] groups, int count) {
        return words.column(groups, count, digits + 1);
    }

    boolean[] emptyGroups(int[] groups, int count) {
        return words.where(groups, count, digits, 0);
    }

    /** The sum of the group's finite values. */
    Dyadic exact(int group) {
        return new Dyadic(integer(words, group, digits), 0);
    }

    /** The sum of the group's NaNs and infinities, which is zero if it has none. */
    double nonFinite(int group) {
        return 0;
    }

    static BigInteger integer(Words words, int group, int digits) {
        long low = words.get(group, 0);
        BigInteger wrapped = digits == 1 ? BigInteger.valueOf(low) : WideVector.join(words.get(group, 1), low);
        return BigInteger.valueOf(words.get(group, digits) >> 1)
                .shiftLeft(64 * digits)
                .add(wrapped);
    }
}
