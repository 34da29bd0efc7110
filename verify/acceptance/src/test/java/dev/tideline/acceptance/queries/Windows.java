package dev.tideline.acceptance.queries;

import java.util.List;
import java.util.stream.Collectors;

/**
 * Random window calls for one SELECT, whose other outputs must keep to the same scope. Calls that depend on the order
 * of ties share one window, sorted by the whole scope, so that ties are rows that cannot be told apart.
 */
final class Windows {
    private static final List<String> FRAMES = List.of(
            "UNBOUNDED PRECEDING AND CURRENT ROW",
            "UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING",
            "UNBOUNDED PRECEDING AND %s PRECEDING",
            "%s PRECEDING AND CURRENT ROW",
            "%s PRECEDING AND %s PRECEDING",
            "%s PRECEDING AND %s FOLLOWING",
            "CURRENT ROW AND UNBOUNDED FOLLOWING",
            "CURRENT ROW AND CURRENT ROW",
            "%s FOLLOWING AND %s FOLLOWING",
            "%s FOLLOWING AND UNBOUNDED FOLLOWING");

    private final Dice dice;
    private final Scalars scalars;
    private final List<Term> scope;
    private final String partition;
    private final String total;

    Windows(Dice dice, Scalars scalars, List<Term> scope) {
        this.dice = dice;
        this.scalars = scalars;
        this.scope = scope;
        partition = partition();
        total = dice.shuffled(scope).stream()
                .map(term -> term.sql() + scalars.direction())
                .collect(Collectors.joining(", ", partition + " ORDER BY ", frame(" ROWS", "0", "1", "2", "7")));
    }

    String of(Kind kind) {
        String aggregate = new Aggregates(dice, scalars, scope).plain(kind);
        boolean overGroups = scope.stream().anyMatch(term -> term.sql().contains("("));
        String filter = !overGroups && dice.oneIn(8) ? " FILTER (WHERE " + scalars.condition(scope) + ")" : "";
        String by = dice.oneIn(3) ? partition() : partition;
        String ordered = by + " ORDER BY " + scalars.key(scope).sql() + scalars.direction();
        return switch (dice.below(6)) {
            case 0 -> aggregate.formatted(filter + over(dice.oneIn(2) ? by : ordered));
            case 1 -> aggregate.formatted(filter + over(by + range()));
            case 2 -> aggregate.formatted(filter + over(total));
            case 3, 4 ->
                switch (kind) {
                    case SMALL ->
                        dice.oneIn(2)
                                ? dice.pick("rank()", "dense_rank()") + over(ordered)
                                : dice.pick("row_number()", "ntile(4)") + over(total);
                    case DOUBLE -> dice.pick("percent_rank()", "cume_dist()") + over(ordered);
                    default -> neighbour(kind);
                };
            default -> neighbour(kind);
        };
    }

    private String neighbour(Kind kind) {
        String call = dice.pick(
                "lag({_})",
                "lead({_}, 2)",
                "lag({_}, 3, {_})",
                "first_value({_})",
                "last_value({_})",
                "nth_value({_}, 3)");
        return scalars.fill(call, kind, scope, 0) + over(total);
    }

    private String range() {
        Term key = dice.pick(scope);
        String order = " ORDER BY " + key.sql() + scalars.direction();
        return order
                + switch (key.kind()) {
                    case SMALL, WHOLE -> frame(" RANGE", "0", "1", "3", "20");
                    case DECIMAL, WIDE, DOUBLE, REAL -> frame(" RANGE", "0", "0.25", "2");
                    case DAY, TIME -> frame(" RANGE", "INTERVAL '1 day'", "INTERVAL '9 hours'", "INTERVAL '40 days'");
                    case TEXT, TRUTH, SPAN -> " RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING";
                };
    }

    private String frame(String unit, String... offsets) {
        return dice.oneIn(4)
                ? ""
                : unit + " BETWEEN " + dice.pick(FRAMES).formatted(dice.pick(offsets), dice.pick(offsets));
    }

    private String partition() {
        return dice.oneIn(5) ? "" : "PARTITION BY " + Term.list(dice.some(2, () -> scalars.key(scope)));
    }

    private static String over(String window) {
        return " OVER (" + window + ")";
    }
}
