package dev.tideline.algebra.state;

import dev.tideline.algebra.term.Fold;
import dev.tideline.columns.FixedPointQuotients;
import dev.tideline.columns.FixedPoints;
import dev.tideline.columns.Numerics;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.columns.VectorBuilder;
import java.math.BigDecimal;

/** AVG of integers or DECIMALs: the exact total, however large, over the count, rounded once as any quotient is. */
public final class IntegerAverage extends Total {
    private final Type argument;
    private final Type result;

    public IntegerAverage(Fold fold, Type argument, Type result) {
        super(fold, argument.layout() == Type.Layout.WIDE ? 2 : 1);
        this.argument = argument;
        this.result = result;
    }

    @Override
    public Vector finish(int[] groups, int count) {
        long[] totals = longTotals(groups, count);
        boolean[] empty = emptyGroups(groups, count);
        FixedPoints quotients = totals == null
                ? null
                : FixedPointQuotients.of(totals, rows(groups, count), argument.scale(), result.scale(), empty, count);
        if (quotients != null) {
            return quotients.toNumerics(empty);
        }
        VectorBuilder averages = new VectorBuilder(result);
        for (int i = 0; i < count; i++) {
            averages.add(rows(groups[i]) == 0 ? null : average(groups[i]));
        }
        return averages.build();
    }

    @Override
    public long[] weights(int[] groups, int count) {
        return rows(groups, count);
    }

    /** Null if one does not fit a long. */
    private long[] longTotals(int[] groups, int count) {
        long[] totals = words.column(groups, count, 0);
        long excess = 0;
        for (int i = 0; i < count; i++) {
            excess |= tally(groups[i]) >> 1 | (digits == 1 ? 0 : words.get(groups[i], 1) ^ totals[i] >> 63);
        }
        return excess == 0 ? totals : null;
    }

    private String average(int group) {
        BigDecimal total = new BigDecimal(exact(group).integer(), argument.scale());
        return Numerics.pack(Numerics.quotient(total, BigDecimal.valueOf(rows(group)), result.scale()));
    }
}
