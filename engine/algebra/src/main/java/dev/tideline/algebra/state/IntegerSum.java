package dev.tideline.algebra.state;

import dev.tideline.algebra.term.Fold;
import dev.tideline.columns.DoubleVector;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.columns.WideVector;
import java.math.BigInteger;

/** SUM or AVG of integers or decimals. */
public final class IntegerSum extends Total {
    private static final BigInteger DECIMAL_LIMIT = BigInteger.TEN.pow(Type.MAX_PRECISION);
    private static final long SAFE_HIGH_WORD = DECIMAL_LIMIT.shiftRight(64).longValueExact() - 1;
    private static final long EXACT_IN_DOUBLE = 1L << 53;

    private final Type argument;
    private final Type result;

    public IntegerSum(Fold fold, Type argument, Type result) {
        super(fold, argument.layout() == Type.Layout.WIDE ? 2 : 1);
        this.argument = argument;
        this.result = result;
    }

    @Override
    public Vector finish(int[] groups, int count) {
        return switch (result.layout()) {
            case LONG -> integers(groups, count);
            case WIDE -> decimals(groups, count);
            case DOUBLE -> averages(groups, count);
            case TEXT -> throw new IllegalStateException("A sum is not text");
        };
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

    private Vector averages(int[] groups, int count) {
        BigInteger unit = BigInteger.TEN.pow(argument.scale());
        double roughUnit = unit.doubleValue();
        double[] averages = new double[count];
        for (int i = 0; i < count; i++) {
            int group = groups[i];
            long low = words.get(group, 0);
            double divisor = rows(group) * roughUnit;
            boolean oneWord = tally(group) == PLAIN && (digits == 1 || words.get(group, 1) == low >> 63);
            if (oneWord && -EXACT_IN_DOUBLE < low && low < EXACT_IN_DOUBLE && divisor < EXACT_IN_DOUBLE) {
                averages[i] = low / divisor; // Both are exact, so this rounds once.
            } else if (rows(group) != 0) {
                averages[i] = Rounding.quotient(exact(group), unit.multiply(BigInteger.valueOf(rows(group))));
            }
        }
        return new DoubleVector(averages, emptyGroups(groups, count), count);
    }

    private long wraps(int group) {
        return tally(group) >> 1;
    }

    private SqlException outOfRange() {
        return new SqlException(SqlState.OVERFLOW, "The sum is out of range for " + result + ".");
    }
}
