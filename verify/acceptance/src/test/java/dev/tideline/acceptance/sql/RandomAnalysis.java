package dev.tideline.acceptance.sql;

import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Random queries with the analytic forms. Those that PostgreSQL lacks are spelled out for it, by their definitions. */
final class RandomAnalysis {
    static final String TABLE =
            "CREATE TABLE hauls (id integer, g integer, n integer, x float8, t text, d date, s timestamp)";

    /** Several statements may lead up to the query. */
    record Pair(List<String> first, String ours, String postgres) {
        Pair(String ours, String postgres) {
            this(List.of(), ours, postgres);
        }

        Pair(String both) {
            this(both, both);
        }
    }

    private static final List<String> VALUES = List.of(
            "0|1|1|2|3",
            "-3|0|1|1|2|5|40|40000",
            "0|0|-1.5|0.25|1|2|2.5|1024",
            "12| 7 |-1|40000|1.5|n/a||ab|aab",
            "-infinity|2024-02-29|2026-01-01|2026-01-02|2026-01-31|2026-03-08|infinity",
            "-infinity|2026-01-01|2026-01-01 12:00|2026-01-02|2026-03-08 02:30|infinity");

    private final Random random;

    RandomAnalysis(long seed) {
        random = new Random(seed);
    }

    String rows(int firstId) {
        return IntStream.range(firstId, firstId + 15)
                .mapToObj(id -> VALUES.stream()
                        .map(choices -> random.nextInt(6) == 0 ? "NULL" : "'" + oneOf(choices) + "'")
                        .collect(Collectors.joining(", ", "(" + id + ", ", ")")))
                .collect(Collectors.joining(", ", "INSERT INTO hauls VALUES ", ""));
    }

    Pair query() {
        return switch (random.nextInt(14)) {
            case 0 -> regression();
            case 1 ->
                grouped("(mode() WITHIN GROUP (ORDER BY %s%s)%s)::text".formatted(value(), oneOf("| DESC"), filter()));
            case 2 -> grouped("count(DISTINCT (%s, %s))%s".formatted(value(), value(), filter()));
            case 3 -> approximate();
            case 4 -> sample();
            case 5 -> new Pair(ofEachRow("(%s, %s) OVERLAPS (%s, %s)".formatted(time(), end(), time(), end())));
            case 6 ->
                new Pair(ofEachRow(oneOf(
                                "(#)::text|to_char(#, 'YYYY-MM-DD HH24')|extract(doy FROM #)|isfinite(#)|# < s|(#)::date = d")
                        .replace("#", time())));
            case 7 -> new Pair(ofEachRow(severalRows() + " AS u, " + severalRows()));
            case 8 -> prepared();
            case 9 -> asOf();
            case 10 -> qualify();
            case 11 -> tryCast();
            case 12 -> percentile();
            default -> ignoreNulls();
        };
    }

    /** PostgreSQL's sums are not exact, so a result that should be zero is only near it. Away from zero, the usual tolerance serves. */
    private Pair regression() {
        String function = oneOf(
                "corr|covar_pop|covar_samp|regr_avgx|regr_avgy|regr_count|regr_intercept|regr_r2|regr_slope|regr_sxx|regr_sxy|regr_syy");
        return grouped("%s(%s, %s)%s + 1000000".formatted(function, number(), number(), filter()));
    }

    /** A value that may be -0 is planned in a way of its own, which must still give a total of no rows. */
    private Pair percentile() {
        return new Pair("SELECT count(*), percentile_%s(%s) WITHIN GROUP (ORDER BY %s) + 1 FROM hauls WHERE %s%s"
                .formatted(
                        oneOf("cont|disc"),
                        oneOf("0|0.5|1"),
                        oneOf("x|-x|x * 1.5|x / 8|round(x)"),
                        random.nextBoolean() ? condition() : "t = 'none'",
                        oneOf("| GROUP BY g| GROUP BY ROLLUP (g)")));
    }

    /** A few values are counted nearly exactly, and the percentiles of small integers are exact. */
    private Pair approximate() {
        String query = grouped("#").ours();
        if (random.nextBoolean()) {
            return new Pair(
                    query.replace("#", "abs(approx_count_distinct(%s) - count(DISTINCT %<s)) <= 1".formatted(value())),
                    query.replace("#", "count(*) >= 0"));
        }
        String value = oneOf("id|g|n % 500|-id");
        String fraction = oneOf("0|0.25|0.5|0.99|1");
        return new Pair(
                query.replace("#", "approx_percentile(%s, %s)".formatted(value, fraction)),
                query.replace(
                        "#", "percentile_disc(%s) WITHIN GROUP (ORDER BY (%s)::float8)".formatted(fraction, value)));
    }

    /** Any rows may be drawn, but each at most once, and the same ones for the same seed. */
    private Pair sample() {
        String method = oneOf("BERNOULLI|SYSTEM");
        String some = "SELECT * FROM hauls TABLESAMPLE %s (%d) REPEATABLE (%d)"
                .formatted(method, random.nextInt(100), random.nextInt(9));
        return new Pair(
                random.nextBoolean()
                        ? "SELECT id FROM hauls TABLESAMPLE %s (%s) WHERE %s"
                                .formatted(method, oneOf("0|100"), condition())
                        : some + " EXCEPT ALL " + (random.nextBoolean() ? some : "SELECT * FROM hauls"));
    }

    private String severalRows() {
        return oneOf(
                "generate_series(1, g)|generate_series(g, generate_series(0, 2))|unnest(ARRAY[n, g])|1 + unnest(ARRAY[x])|regexp_split_to_table(t, 'a')|regexp_matches(t, '(.)(b)?', 'g')|generate_subscripts(ARRAY[t, t], 1)|string_to_table(t, '0')");
    }

    private Pair prepared() {
        String type = oneOf("integer|bigint|float8|text|boolean|date|timestamp|integer[]|jsonb");
        String call = "EXECUTE asked (%s)"
                .formatted(oneOf(
                        "1|2.5|'1'|'1'::text|true|NULL|NULL::date|date '2026-01-02'|1e10|ARRAY[1.5]|'{}'|'1'::json"));
        return new Pair(
                List.of("DEALLOCATE ALL", "PREPARE asked (%s) AS SELECT $1::text AS v".formatted(type)), call, call);
    }

    private Pair asOf() {
        String key = oneOf("id|n|x|t|d|s");
        String comparison = oneOf(">=|>|<=|<");
        String on = "%sl.%s %s r.%2$s"
                .formatted(
                        oneOf("|l.g = r.g AND |l.g = r.g + 1 AND |l.g = r.g AND l.id % 2 = r.id % 2 AND "),
                        key,
                        comparison);
        String start = "SELECT l.id, r.%s::text AS v FROM hauls l".formatted(key);
        String join = oneOf("JOIN|LEFT JOIN");
        String right = "(SELECT * FROM hauls WHERE %s) r".formatted(condition());
        return new Pair(
                "%s ASOF %s %s ON %s".formatted(start, join, right, on),
                "%s %s LATERAL (SELECT * FROM %s WHERE %s ORDER BY %s %s LIMIT 1) r ON true"
                        .formatted(start, join, right, on, key, comparison.startsWith(">") ? "DESC" : ""));
    }

    private Pair qualify() {
        String function = oneOf("row_number()|rank()|dense_rank()|count(n)|sum(g)");
        String test = "%s OVER (%s ORDER BY %s%s%s) %s"
                .formatted(
                        function,
                        oneOf("|PARTITION BY g|PARTITION BY x, d"),
                        value(),
                        oneOf("| DESC| NULLS FIRST"),
                        function.startsWith("row") ? ", id" : "",
                        oneOf("= 1|<= 2|> 3|BETWEEN 2 AND 4"));
        String rows = "FROM hauls WHERE " + condition();
        return new Pair(
                "SELECT id %s QUALIFY %s".formatted(rows, test),
                "SELECT id FROM (SELECT id, %s AS kept %s) q WHERE kept".formatted(test, rows));
    }

    private Pair tryCast() {
        String text = oneOf("t|concat(t, g)|n::text|left(t, 1)|d::text");
        String query = ofEachRow("#");
        return new Pair(
                query.replace("#", "TRY_CAST(%s AS smallint)".formatted(text)),
                query.replace(
                        "#",
                        "CASE WHEN # !~ '^ *-?\\d+ *$' THEN NULL WHEN abs((#)::bigint) < 32768 THEN (#)::smallint END"
                                .replace("#", text)));
    }

    private Pair ignoreNulls() {
        String value = value();
        int count = 1 + random.nextInt(3);
        String frame =
                oneOf("UNBOUNDED PRECEDING AND CURRENT ROW|2 PRECEDING AND 1 FOLLOWING|1 FOLLOWING AND 3 FOLLOWING");
        String window = oneOf("|PARTITION BY g ") + "ORDER BY id";
        String function = oneOf("first_value|last_value|nth_value|lag|lead");
        boolean takesCount = !function.endsWith("st_value");
        String reach = switch (function) {
            case "lag" -> "UNBOUNDED PRECEDING AND 1 PRECEDING";
            case "lead" -> "1 FOLLOWING AND UNBOUNDED FOLLOWING";
            default -> frame;
        };
        String place = (function.startsWith("la") ? "cardinality(a) + 1 - " : "") + (takesCount ? count : 1);
        return new Pair(
                "SELECT id, (%s(%s%s IGNORE NULLS) OVER (%s ROWS BETWEEN %s))::text AS v FROM hauls"
                        .formatted(function, value, takesCount ? ", " + count : "", window, frame),
                "SELECT id, a[%s]::text AS v FROM (SELECT id, array_agg(%s) FILTER (WHERE (%<s) IS NOT NULL) OVER (%s ROWS BETWEEN %s) AS a FROM hauls) q"
                        .formatted(place, value, window, reach));
    }

    private Pair grouped(String aggregate) {
        String key = oneOf("|g|t|x|d");
        return new Pair(
                key.isEmpty()
                        ? "SELECT %s AS v FROM hauls WHERE %s".formatted(aggregate, condition())
                        : "SELECT %s::text AS k, %s AS v%s FROM hauls WHERE %s GROUP BY %1$s"
                                .formatted(key, aggregate, oneOf("|, count(*)"), condition()));
    }

    private String ofEachRow(String value) {
        return "SELECT id, %s AS v FROM hauls WHERE %s".formatted(value, condition());
    }

    private String filter() {
        return random.nextInt(3) == 0 ? " FILTER (WHERE " + condition() + ")" : "";
    }

    private String condition() {
        return random.nextInt(5) == 0
                ? time() + oneOf(" < | >= | = ") + time()
                : oneOf("true|true|id < 3|id % 3 > 0|n > 0|x <= 1|t IS NOT NULL|id > 99");
    }

    private String number() {
        return oneOf("id|g|n % 100|x|x * g|1|id / 4.0");
    }

    private String value() {
        return oneOf("g|n|x|t|d|s|id % 7|n > 1");
    }

    private String time() {
        return oneOf(
                        "d|s|s::timestamptz|d + g|d - 1|s + #|d - #|s::timestamptz + #|d + time '12:00'|timestamp 'infinity'|date '2026-01-02'")
                .replace("#", interval());
    }

    private String end() {
        return random.nextBoolean() ? time() : interval();
    }

    private String interval() {
        return oneOf("interval '1 day'|interval '-12 hours'|interval '1 month'|g * interval '1 day'");
    }

    private String oneOf(String choices) {
        String[] each = choices.split("\\|", -1);
        return each[random.nextInt(each.length)];
    }
}
