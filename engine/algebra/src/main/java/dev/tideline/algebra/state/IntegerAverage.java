package dev.tideline.algebra.state;

import dev.tideline.algebra.term.Fold;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.columns.WideVector;
import java.math.BigInteger;

/** AVG of integers or decimals: the exact total, however large, over the count, rounded once and half away from zero. */
public final class IntegerAverage extends Total {
    /** Long division takes nine digits at a step, so a remainder below this cannot overflow. */
    private static final long MOST_ROWS_IN_LONGS = Long.MAX_VALUE / 1_000_000_000;

    private final Type result;
    private final int addedDigits;
    private final long firstStep;
    private final long secondStep;

    /** @param result a wide decimal, with up to 18 more digits after the point than the argument */
    public IntegerAverage(Fold fold, Type argument, Type result) {
        super(fold, argument.layout() == Type.Layout.WIDE ? 2 : 1);
        this.result = result;
        this.addedDigits = result.scale() - argument.scale();
        this.firstStep = Math.powExact(10L, addedDigits / 2);
        this.secondStep = Math.powExact(10L, addedDigits - addedDigits / 2);
    }

    @Override
    public Vector finish(int[] groups, int count) {
        WideVector averages = new WideVector(new long[count], new long[count], emptyGroups(groups, count), count);
        for (int i = 0; i < count; i++) {
            int group = groups[i];
            long rows = rows(group);
            long total = words.get(group, 0);
            boolean oneWord = tally(group) == PLAIN && (digits == 1 || words.get(group, 1) == total >> 63);
            if (oneWord && rows < MOST_ROWS_IN_LONGS) {
                divide(total, rows, averages, i);
            } else if (rows != 0) {
                BigInteger scaled = exact(group).integer().multiply(BigInteger.TEN.pow(addedDigits));
                BigInteger average = Rounding.toDecimal(scaled, BigInteger.valueOf(rows), result);
                averages.high()[i] = average.shiftRight(Long.SIZE).longValue();
                averages.low()[i] = average.longValue();
            }
        }
        return averages;
    }

    @Override
    public long[] weights(int[] groups, int count) {
        return rows(groups, count);
    }

    /** The same without allocating. A long times 10^18 is below 10^38, so this cannot overflow. */
    private void divide(long total, long rows, WideVector averages, int position) {
        long first = total % rows * firstStep;
        long second = first % rows * secondStep;
        long fraction = first / rows * secondStep + second / rows + 2 * (second % rows) / rows;
        long whole = total / rows;
        long unit = firstStep * secondStep;
        long low = whole * unit + fraction;
        long carry = Long.compareUnsigned(low, fraction) < 0 ? 1 : 0;
        averages.high()[position] = Math.multiplyHigh(whole, unit) + (fraction >> 63) + carry;
        averages.low()[position] = low;
    }
}
