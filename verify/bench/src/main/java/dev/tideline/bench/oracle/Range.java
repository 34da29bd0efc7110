package dev.tideline.bench.oracle;

/** A condition: the field is at least {@code from}, and below {@code to}. NULL is in no range. */
record Range(Field field, long from, long to) {
    private static final long LOWEST = Field.NULL + 1;

    static Range equal(Field field, long value) {
        return new Range(field, value, value + 1);
    }

    static Range atLeast(Field field, long from) {
        return new Range(field, from, Long.MAX_VALUE);
    }

    static Range below(Field field, long to) {
        return new Range(field, LOWEST, to);
    }

    String sql() {
        if (from == LOWEST) {
            return field.sql + " < " + field.literal(to);
        }
        if (to == from + 1) {
            return field.sql + " = " + field.literal(from);
        }
        String lower = field.sql + " >= " + field.literal(from);
        return to == Long.MAX_VALUE ? lower : lower + " AND " + below(field, to).sql();
    }
}
