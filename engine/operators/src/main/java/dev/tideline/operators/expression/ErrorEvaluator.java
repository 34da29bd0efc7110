package dev.tideline.operators.expression;

import dev.tideline.columns.LongVector;
import dev.tideline.columns.RowErrors;
import dev.tideline.columns.Scratchpad;
import dev.tideline.columns.Vector;
import dev.tideline.operators.state.Room;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.function.Implementation.ErrorKernel;
import java.util.Arrays;
import java.util.List;

/** Turns errors into values, and back. */
final class ErrorEvaluator extends Evaluator {
    private final ErrorKernel kernel;
    private final Call call;
    private final List<Evaluator> arguments;

    ErrorEvaluator(ErrorKernel kernel, Call call, List<Evaluator> arguments) {
        this.kernel = kernel;
        this.call = call;
        this.arguments = arguments;
    }

    @Override
    Vector evaluate(ActiveRows input) {
        RowErrors.Computation first = (from, count) -> tried(input.narrow(Room.sequence(from, count), count));
        return switch (kernel) {
            case TRY ->
                RowErrors.values(
                        first,
                        input.size(),
                        call.type(),
                        ((Literal) call.arguments().getLast()).value());
            case ERROR_OF -> RowErrors.errors(first, input.size());
            case SUCCEEDS -> {
                Vector errors = RowErrors.errors(first, input.size());
                long[] truth = new long[input.size()];
                Arrays.setAll(truth, row -> errors.isNull(row) ? 1 : 0);
                yield new LongVector(truth, null, truth.length);
            }
            case CHECKED -> {
                Vector errors = arguments.getFirst().evaluate(input);
                for (int row = 0; row < input.size(); row++) {
                    // A dictionary may have an empty entry for its NULLs.
                    if (errors.get(row) instanceof String error && !error.isEmpty()) {
                        throw RowErrors.parse(error);
                    }
                }
                yield arguments.getLast().evaluate(input);
            }
        };
    }

    /** On a scratchpad of its own, since there may be thousands of tries. */
    private Vector tried(ActiveRows some) {
        try (Scratchpad scratchpad = Scratchpad.open()) {
            return scratchpad.lasting(
                    arguments.getFirst().evaluate(new ActiveRows(some.batch(), some.rows(), some.size(), scratchpad)));
        }
    }
}
