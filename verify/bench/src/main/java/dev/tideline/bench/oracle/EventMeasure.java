package dev.tideline.bench.oracle;

import org.jspecify.annotations.Nullable;

/** An aggregate of one field. */
record EventMeasure(Function function, EventField field) {
    static final EventMeasure COUNT = new EventMeasure(Function.COUNT, EventField.SHIPMENT);

    enum Function {
        COUNT,
        SUM,
        MIN,
        MAX
    }

    static EventMeasure sum(EventField field) {
        return new EventMeasure(Function.SUM, field);
    }

    static EventMeasure min(EventField field) {
        return new EventMeasure(Function.MIN, field);
    }

    static EventMeasure max(EventField field) {
        return new EventMeasure(Function.MAX, field);
    }

    long lift(long value) {
        return function == Function.COUNT ? 1 : value;
    }

    long merge(long left, long right) {
        if (left == EventField.NULL || right == EventField.NULL) {
            return left == EventField.NULL ? right : left;
        }
        return switch (function) {
            case COUNT, SUM -> Math.addExact(left, right);
            case MIN -> Math.min(left, right);
            case MAX -> Math.max(left, right);
        };
    }

    String sql() {
        return function == Function.COUNT ? "COUNT(*)" : function + "(" + field.sql + ")";
    }

    @Nullable
    String text(long value) {
        return field.text(value);
    }
}
