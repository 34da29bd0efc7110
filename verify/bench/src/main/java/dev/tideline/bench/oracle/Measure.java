package dev.tideline.bench.oracle;

import org.jspecify.annotations.Nullable;

/** An aggregate of one field. */
record Measure(Function function, Field field) {
    static final Measure COUNT = new Measure(Function.COUNT, Field.SHIPMENT);

    enum Function {
        COUNT,
        SUM,
        MIN,
        MAX
    }

    static Measure sum(Field field) {
        return new Measure(Function.SUM, field);
    }

    static Measure min(Field field) {
        return new Measure(Function.MIN, field);
    }

    static Measure max(Field field) {
        return new Measure(Function.MAX, field);
    }

    long lift(long value) {
        return function == Function.COUNT ? 1 : value;
    }

    long merge(long left, long right) {
        if (left == Field.NULL || right == Field.NULL) {
            return left == Field.NULL ? right : left;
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
