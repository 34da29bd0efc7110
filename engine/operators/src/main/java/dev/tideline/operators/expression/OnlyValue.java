package dev.tideline.operators.expression;

import dev.tideline.columns.LongVector;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Vector;

/** The value of a correlated subquery, given how many rows it had. */
final class OnlyValue extends Evaluator {
    private final Evaluator value;
    private final Evaluator rowCount;

    OnlyValue(Evaluator value, Evaluator rowCount) {
        this.value = value;
        this.rowCount = rowCount;
    }

    @Override
    Vector evaluate(ActiveRows input) {
        LongVector counts = (LongVector) rowCount.evaluate(input);
        for (int i = 0; i < input.size(); i++) {
            if (counts.values()[i] > 1 && !counts.isNull(i)) {
                throw new SqlException(
                        SqlState.CARDINALITY_VIOLATION,
                        "more than one row returned by a subquery used as an expression");
            }
        }
        return value.evaluate(input);
    }
}
