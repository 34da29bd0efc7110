package dev.tideline.algebra.state;

import dev.tideline.algebra.term.Fold;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.columns.WideVector;
import java.math.BigInteger;

/** SUM of integers or decimals. */
public final class IntegerSum extends Total {
    private static final BigInteger DECIMAL_LIMIT = BigInteger.TEN.pow(Type.MAX_PRECISION);
    private static final long SAFE_HIGH_WORD = DECIMAL_LIMIT.shiftRight(64).longValueExact() - 1;

    private final Type result;

    public IntegerSum(Fold fold, Type argument, Type result) {
        super(fold, argument.layout() == Type.Layout.WIDE ? 2 : 1);

        this.result = result;
    }

    @Override
    public Vector finish(int[] groups, int count) {
        return result.layout() == Type.Layout.LONG ? integers(groups, count) : decimals(groups, count);
    }

    private Vector integers(int[] groups, int count) {
        for (int i = 0; i < count; i++) {
            if (wraps(groups[i]) != 0) {
                throw outOfRange();
            }
        }
        return new LongVector(words.column(groups, count, 0), emptyGroups(groups, count), count);
    }

    private Vector decimals(int[] groups, int count) {
        long[] low = words.column(groups, count, 0);
        long[] high = new long[count];
        for (int i = 0; i < count; i++) {
            int group = groups[i];
            high[i] = digits == 1 ? wraps(group) + (low[i] >> 63) : words.get(group, 1);
            boolean surelyFits = wraps(group) == 0 && -SAFE_HIGH_WORD <= high[i] && high[i] <= SAFE_HIGH_WORD;
            if (!surelyFits && exact(group).integer().abs().compareTo(DECIMAL_LIMIT) >= 0) {
                throw outOfRange();
            }
        }
        return new WideVector(high, low, emptyGroups(groups, count), count);
    }

    private long wraps(int group) {
        return tally(group) >> 1;
    }

    private SqlException outOfRange() {
        return new SqlException(SqlState.OVERFLOW, "The sum is out of range for " + result + ".");
    }
}
