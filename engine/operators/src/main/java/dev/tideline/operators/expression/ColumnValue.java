package dev.tideline.operators.expression;

import dev.tideline.columns.Vector;

final class ColumnValue extends Evaluator {
    private final int column;

    ColumnValue(int column) {
        this.column = column;
    }

    @Override
    public long newBytes(Vector result) {
        return 0;
    }

    @Override
    Vector evaluate(ActiveRows input) {
        return input.column(column);
    }
}
