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
        long[] values = input.newLongs();
        Arrays.fill(values, 0, size, 1 - decisive);
        boolean[] nulls = null;
        int[] undecided = Masks.everyPosition(size);
        int count = size;
        for (int index = 0; index < operands.size() && count > 0; index++) {
            LongVector operand = (LongVector) operands.get(index).evaluate(input.narrow(undecided, count));
            if (operand.nulls() == null) {
                count = take(operand.values(), undecided, count, values);
            } else {
                nulls = nulls == null ? new boolean[size] : nulls;
                count = take(operand.values(), operand.nulls(), undecided, count, values, nulls);
            }
        }
        return new LongVector(values, nulls == null ? null : onlyAt(nulls, undecided, count), size);
    }

    /** Returns how many rows are still undecided. It has no branch, since which those are cannot be predicted. */
    private int take(long[] operand, int[] undecided, int count, long[] values) {
        int decisive = isOr ? 1 : 0;
        int kept = 0;
        for (int i = 0; i < count; i++) {
            int position = undecided[i];
            int isOpen = ((int) operand[i] ^ decisive) & 1;
            values[position] = decisive ^ isOpen;
            undecided[kept] = position;
            kept += isOpen;
        }
        return kept;
    }

    private int take(long[] operand, boolean[] unknown, int[] undecided, int count, long[] values, boolean[] nulls) {
        int decisive = isOr ? 1 : 0;
        int kept = 0;
        for (int i = 0; i < count; i++) {
            int position = undecided[i];
            int isOpen = (((int) operand[i] ^ decisive) & 1) | (unknown[i] ? 1 : 0);
            values[position] = decisive ^ isOpen;
            nulls[position] |= unknown[i];
            undecided[kept] = position;
            kept += isOpen;
        }
        return kept;
    }

    private static boolean[] onlyAt(boolean[] nulls, int[] positions, int count) {
        boolean[] kept = new boolean[nulls.length];
        for (int i = 0; i < count; i++) {
            kept[positions[i]] = nulls[positions[i]];
        }
        return kept;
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
