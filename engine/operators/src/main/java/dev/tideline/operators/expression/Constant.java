package dev.tideline.operators.expression;

import dev.tideline.columns.Batches;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.Vector;
import dev.tideline.plan.Expression.Literal;
import java.util.Collections;

/** A literal. Vectors are immutable and their arrays may be too long, so one filling serves every batch. */
final class Constant extends Evaluator {
    private Vector filled;

    Constant(Literal literal) {
        filled = Vector.of(literal.type(), Collections.singletonList(literal.value()));
    }

    @Override
    Vector evaluate(ActiveRows input) {
        Cancellation.check();
        int size = input.size();
        if (filled.size() < size) {
            filled = filled.gather(new int[size], size);
        }
        return Batches.first(filled, size);
    }
}
