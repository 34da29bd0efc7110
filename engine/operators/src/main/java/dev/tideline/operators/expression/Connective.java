package dev.tideline.operators.expression;

import dev.tideline.columns.LongVector;
import dev.tideline.columns.Vector;
import java.util.Arrays;
import java.util.List;

/** AND or OR. Each operand sees only the rows that the earlier ones left undecided, so they can guard it. */
final class Connective extends Evaluator {
    private final boolean isOr;
    private final List<Evaluator> operands;
    private int[] scratch = new int[0];

    Connective(boolean isOr, List<Evaluator> operands) {
        this.isOr = isOr;
        this.operands = operands;
    }

    @Override
    Vector evaluate(ActiveRows input) {
        int size = input.size();
        long decisive = isOr ? 1 : 0;
        long[] values = new long[size];
        Arrays.fill(values, 1 - decisive);
        boolean[] nulls = new boolean[size];
        int[] undecided = Masks.everyPosition(size);
        int count = size;
        for (int index = 0; index < operands.size() && count > 0; index++) {
            LongVector operand = (LongVector) operands.get(index).evaluate(input.narrow(undecided, count));
            int kept = 0;
            for (int i = 0; i < count; i++) {
                int position = undecided[i];
                boolean isNull = operand.isNull(i);
                boolean decides = !isNull & operand.values()[i] == decisive;
                values[position] = decides ? decisive : 1 - decisive;
                nulls[position] = !decides & (isNull | nulls[position]);
                undecided[kept] = position;
                kept += decides ? 0 : 1;
            }
            count = kept;
        }
        return new LongVector(values, nulls, size);
    }

    @Override
    int select(ActiveRows input, int[] positions) {
        if (isOr || operands.isEmpty()) {
            return super.select(input, positions);
        }
        int count = operands.getFirst().select(input, positions);
        if (scratch.length < count) {
            scratch = new int[input.size()];
        }
        for (int index = 1; index < operands.size() && count > 0; index++) {
            count = operands.get(index).select(input.narrow(positions, count), scratch);
            for (int i = 0; i < count; i++) {
                positions[i] = positions[scratch[i]];
            }
        }
        return count;
    }
}
