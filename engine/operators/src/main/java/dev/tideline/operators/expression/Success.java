package dev.tideline.operators.expression;

import dev.tideline.columns.LongVector;
import dev.tideline.columns.Scratchpad;
import dev.tideline.columns.Tentative;
import dev.tideline.columns.Vector;
import dev.tideline.operators.state.Room;
import java.util.Arrays;

/** Whether its argument has a value, and not an error. Rows are halved until those that fail stand alone. */
final class Success extends Evaluator {
    private final Evaluator argument;

    Success(Evaluator argument) {
        this.argument = argument;
    }

    @Override
    Vector evaluate(ActiveRows input) {
        long[] truth = new long[input.size()];
        mark(input, 0, input.size(), truth);
        return new LongVector(truth, null, truth.length);
    }

    private void mark(ActiveRows input, int from, int count, long[] truth) {
        if (succeeds(input.narrow(Room.sequence(from, count), count))) {
            Arrays.fill(truth, from, from + count, 1);
        } else if (count > 1) {
            mark(input, from, count / 2, truth);
            mark(input, from + count / 2, count - count / 2, truth);
        }
    }

    private boolean succeeds(ActiveRows some) {
        try (Scratchpad scratchpad = Scratchpad.open()) {
            ActiveRows tried = new ActiveRows(some.batch(), some.rows(), some.size(), scratchpad);
            return Tentative.value(() -> argument.evaluate(tried)).isPresent();
        }
    }
}
