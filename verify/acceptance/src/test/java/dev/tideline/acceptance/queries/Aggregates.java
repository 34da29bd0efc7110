package dev.tideline.acceptance.queries;

import java.util.List;

/** Random aggregate calls, and the HAVING conditions that streaming rules reason about. */
record Aggregates(Dice dice, Scalars scalars, List<Term> scope) {
    String of(Kind kind) {
        String call = call(kind);
        return call.formatted(dice.oneIn(8) ? " FILTER (WHERE " + scalars.condition(scope) + ")" : "");
    }

    /** One that may also run over a window, whose clause goes in place of %1$s. */
    String plain(Kind kind) {
        return switch (kind) {
            case TRUTH -> on(dice.pick("bool_and", "bool_or"), kind);
            case TEXT -> dice.oneIn(4) ? average("") + "::text" : extreme(kind);
            case DAY, TIME -> extreme(kind);
            case SMALL -> dice.oneIn(4) ? "count(*)%1$s" : dice.oneIn(6) ? on("count", Kind.any(dice)) : additive(kind);
            case WHOLE -> dice.oneIn(4) ? on(dice.pick("bit_and", "bit_or"), kind) : extreme(kind);
            case DOUBLE ->
                dice.oneIn(3)
                        ? dice.oneIn(2) ? on("avg", dice.pick(List.of(Kind.REAL, kind))) : average("") + "::float8"
                        : additive(kind);
            case WIDE ->
                dice.oneIn(3)
                        ? dice.oneIn(2) ? on("sum", Kind.WHOLE) : "round(" + average("") + ", 4)"
                        : additive(kind);
            case DECIMAL, REAL, SPAN -> additive(kind);
        };
    }

    String threshold() {
        if (dice.oneIn(4)) {
            return dice.pick("(", "(", "(", "NOT (") + threshold() + dice.pick(" AND ", " OR ") + threshold() + ")";
        }
        Kind kind = dice.oneIn(2) ? Kind.SMALL : Kind.any(dice);
        if (dice.oneIn(5)) {
            return scalars.condition(List.of(new Term(of(kind), kind), new Term(of(Kind.SMALL), Kind.SMALL)));
        }
        boolean summed = List.of(Kind.SMALL, Kind.DECIMAL, Kind.WIDE, Kind.DOUBLE, Kind.REAL)
                        .contains(kind)
                && dice.oneIn(2);
        String value = summed ? on("sum", kind).formatted("") : of(kind);
        if (dice.oneIn(3)) {
            value = kind == Kind.SMALL ? asSmall(value) : value;
            value = scalars.of(kind, List.of(new Term(value, kind), new Term(of(kind), kind)));
        }
        return value + " " + dice.pick(">", ">=", "<", "<=", scalars.comparison()) + " " + kind.literal(dice)
                + (summed && kind != Kind.DOUBLE && kind != Kind.REAL && dice.oneIn(3)
                        ? dice.pick(" * 3", " * 20")
                        : "");
    }

    private String call(Kind kind) {
        if (!dice.oneIn(5)) {
            return plain(kind);
        }
        String fraction = dice.pick("0", "0.25", "0.5", "0.5", "0.75", "1");
        if (kind != Kind.TRUTH && dice.oneIn(4)) {
            return "percentile_disc(%s) WITHIN GROUP (ORDER BY %s%s)%%1$s"
                    .formatted(fraction, argument(kind), dice.pick("", " DESC"));
        }
        return switch (kind) {
            case SMALL -> dice.oneIn(3) ? asSmall(distinct("sum", kind)) : distinct("count", Kind.any(dice));
            case TEXT -> {
                String text = argument(kind);
                String order = dice.oneIn(2) ? "" : escaped(scalars.key(scope).sql()) + scalars.direction() + ", ";
                yield "left(string_agg(%s%s, ',' ORDER BY %s%2$s)%%1$s, 300)"
                        .formatted(order.isEmpty() ? dice.pick("", "DISTINCT ") : "", text, order);
            }
            case DOUBLE ->
                dice.oneIn(2)
                        ? distinct(dice.pick("sum", "avg"), kind)
                        : "percentile_cont(%s) WITHIN GROUP (ORDER BY %s)%%1$s"
                                .formatted(fraction, argument(Kind.SMALL));
            // The odd offset keeps the last digits, in which the two may differ, away from where rounding turns.
            case DECIMAL ->
                dice.oneIn(2)
                        ? distinct("sum", kind)
                        : "(%s(%s %%%% 50)%%1$s + 0.000012347)::numeric(12,2)"
                                .formatted(
                                        dice.pick("var_pop", "variance", "stddev", "stddev_pop"),
                                        argument(dice.pick(List.of(Kind.SMALL, Kind.DECIMAL))));
            case WIDE -> dice.oneIn(2) ? "round(" + average("DISTINCT ") + ")" : plain(kind);
            case WHOLE, REAL, TRUTH, DAY, TIME, SPAN -> plain(kind);
        };
    }

    private String additive(Kind kind) {
        if (dice.oneIn(2)) {
            return extreme(kind);
        }
        return kind == Kind.SMALL ? asSmall(on("sum", kind)) : on("sum", kind);
    }

    /** A sum of BIGINTs is a decimal, which the templates for integers cannot take. */
    private static String asSmall(String sum) {
        return "(" + sum + ")::bigint";
    }

    /** Of exact numbers. */
    private String average(String quantifier) {
        Kind kind = dice.pick(List.of(Kind.SMALL, Kind.WHOLE, Kind.DECIMAL, Kind.WIDE));
        return "(avg(" + quantifier + argument(kind) + ")%1$s)";
    }

    private String extreme(Kind kind) {
        return on(dice.pick("min", "max"), kind);
    }

    private String on(String function, Kind kind) {
        return function + "(" + argument(kind) + ")%1$s";
    }

    private String distinct(String function, Kind kind) {
        return function + "(DISTINCT " + argument(kind) + ")%1$s";
    }

    private String argument(Kind kind) {
        return escaped(scalars.of(kind, scope));
    }

    private static String escaped(String sql) {
        return sql.replace("%", "%%");
    }
}
