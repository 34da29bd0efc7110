package dev.tideline.algebra.state;

import dev.tideline.algebra.term.Fold;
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

    private String average(int group) {
        BigDecimal total = new BigDecimal(exact(group).integer(), argument.scale());
        return Numerics.pack(Numerics.quotient(total, BigDecimal.valueOf(rows(group)), result.scale()));
    }
}
