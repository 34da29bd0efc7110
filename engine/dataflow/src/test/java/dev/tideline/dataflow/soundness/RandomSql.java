package dev.tideline.dataflow.soundness;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * Draws queries of the {@link AwkwardTables} that have just one right answer. Every step gives the same columns as the
 * tables have, so any step can stand on any other.
 */
final class RandomSql {
    private static final List<String> COLUMNS = List.of("k", "d", "n", "x", "m", "t", "s", "i", "b");
    private static final String ALL = String.join(", ", COLUMNS);

    /** @param isOrdered whether only one order of its rows is right */
    record Query(String sql, boolean isOrdered) {}

    private final Random random;

    RandomSql(Random random) {
        this.random = random;
    }

    Query query() {
        String from = relation(1 + random.nextInt(3));
        List<String> shown = some(1 + random.nextInt(4));
        // Equal intervals can be written differently, and any of them may stand for a group.
        shown.replaceAll(column -> column.equals("i") ? "i > INTERVAL '1 day'" : column);
        String select = "SELECT %s FROM %s z".formatted(String.join(", ", shown), from);
        return random.nextInt(3) > 0
                ? new Query(select, false)
                : new Query(select + " ORDER BY " + order(shown) + oneOf("", " LIMIT 5", " LIMIT 40 OFFSET 3"), true);
    }

    /** A grouping of rows that come from one step in two ways. */
    Query repeating() {
        String other = random.nextBoolean() ? "twice" : "(" + grouping("twice") + ")";
        String both = switch (random.nextInt(4)) {
            case 0, 1 -> join("twice", other);
            case 2 -> lookUp("twice", other);
            default -> setOperation("twice", other);
        };
        return new Query(
                "WITH twice AS (SELECT * FROM %s z) SELECT d, count(*), sum(n), avg(m), max(t) FROM (%s) z GROUP BY %s"
                        .formatted(relation(1 + random.nextInt(2)), both, oneOf("d", "ROLLUP (d, b)", "d, d + 1")),
                false);
    }

    private String relation(int depth) {
        if (depth == 0) {
            return oneOf("a", "a", "b", "c", "e");
        }
        String input = relation(depth - 1);
        if (random.nextInt(3) == 0) {
            input = "(SELECT * FROM %s z WHERE %s)".formatted(input, condition());
        }
        if (random.nextInt(3) == 0) {
            input = "(SELECT %s FROM %s z)"
                    .formatted(each(column -> random.nextInt(3) == 0 ? expression(column) : column), input);
        }
        String other = relation(random.nextInt(depth));
        return "("
                + switch (random.nextInt(16)) {
                    case 0, 1, 2 -> grouping(input);
                    case 3 -> threshold(input);
                    case 4, 5 -> window(input);
                    case 6, 7, 8 -> join(input, other);
                    case 9 -> lookUp(input, other);
                    case 10 -> setOperation(input, other);
                    case 12 -> shortestDistances(input);
                    case 13 ->
                        "WITH twice AS %s %s".formatted("(SELECT * FROM " + input + " z)", join("twice", "twice"));
                    case 14 -> join(input, listed());
                    case 11 -> "SELECT * FROM %s z UNION ALL SELECT * FROM %s z".formatted(input, other);
                    default ->
                        "SELECT * FROM %s z ORDER BY %s, %s LIMIT %s"
                                .formatted(input, order(List.of(column())), ALL, oneOf("3", "30", "1000"));
                }
                + ")";
    }

    private String grouping(String input) {
        List<String> keys = some(random.nextInt(3));
        String kind = oneOf("min", "max", "either", "any");
        String by =
                keys.isEmpty() ? "" : oneOf(" GROUP BY %s", " GROUP BY %s", " GROUP BY %s", " GROUP BY ROLLUP (%s)");
        return "SELECT %s FROM %s z%s"
                .formatted(
                        each(column -> keys.contains(column) ? column : aggregate(kind, column)),
                        input,
                        by.formatted(String.join(", ", keys)));
    }

    private String aggregate(String kind, String column) {
        if (column.equals("b")) {
            return oneOf("bool_or(b)", "bool_and(b)");
        }
        if (kind.equals("any") && "kdn".contains(column)) {
            return oneOf(
                            "count(*)",
                            "count(DISTINCT ?)",
                            "CAST(sum(?) AS BIGINT)",
                            "percentile_disc(0.5) WITHIN GROUP (ORDER BY ?)",
                            "arg_max(?, s)",
                            "max(?) FILTER (WHERE b)")
                    .replace("?", column);
        }
        return "%s(%s)".formatted(kind.startsWith("m") ? kind : oneOf("min", "max"), column);
    }

    private String threshold(String input) {
        List<String> keys = some(1 + random.nextInt(2));
        return "SELECT %s FROM %s z GROUP BY %s%s"
                .formatted(
                        each(column -> keys.contains(column) ? column : constant(column)),
                        input,
                        String.join(", ", keys),
                        oneOf("", " HAVING " + test(), " HAVING " + test() + oneOf(" OR ", " AND ") + test()));
    }

    private String test() {
        return oneOf(
                        "count(*)",
                        "sum(n)",
                        "sum(m)",
                        "max(x)",
                        "min(n)",
                        "max(x) - min(x)",
                        "max(m) - min(m)",
                        "greatest(max(n), count(*))",
                        "least(max(x), max(n))",
                        "greatest(min(n), min(d))")
                + oneOf(" > ", " > ", " < ", " >= ", " = ")
                + oneOf("-3", "0", "2", "7", "20");
    }

    private String window(String input) {
        List<String> keys = some(random.nextInt(3));
        String partition = keys.isEmpty() ? "" : "PARTITION BY " + String.join(", ", keys);
        String order = order(random.nextBoolean() ? List.of(oneOf("d", "s", "t", "x")) : some(2));
        String call = random.nextBoolean()
                ? oneOf("rank()", "dense_rank()", "count(*)", "max(n)", "count(x)") + " OVER (%s ORDER BY %s)"
                : oneOf("row_number()", "lag(n)", "lead(n)", "first_value(n)", "ntile(3)") + " OVER (%s ORDER BY %s, "
                        + ALL + ")";
        String replaced = oneOf("k", "d", "n", "n");
        return "SELECT %s FROM %s z"
                .formatted(each(column -> column.equals(replaced) ? call.formatted(partition, order) : column), input);
    }

    private String join(String left, String right) {
        return "SELECT %s FROM %s l %s JOIN %s r ON %s"
                .formatted(
                        each(column ->
                                oneOf("l.?", "l.?", "r.?", "coalesce(l.?, r.?)").replace("?", column)),
                        left,
                        oneOf("INNER", "LEFT", "LEFT", "RIGHT", "FULL"),
                        right,
                        match());
    }

    private String lookUp(String left, String right) {
        String column = oneOf("k", "k", "d", "s", "t", "x");
        return "SELECT * FROM %s l WHERE %s"
                .formatted(
                        left,
                        random.nextInt(3) > 0
                                ? "%s (SELECT 1 FROM %s r WHERE %s)"
                                        .formatted(oneOf("EXISTS", "NOT EXISTS", "NOT EXISTS"), right, match())
                                : "%s NOT IN (SELECT %1$s FROM %s r WHERE %s)"
                                        .formatted(column, right, oneOf(column + " IS NOT NULL", condition())));
    }

    private String match() {
        return oneOf("l.k = r.k", "l.k = r.k", "l.k = r.n", "l.s = r.s", "l.k + 1 = r.k", "l.m = r.k", "l.t = r.t")
                + oneOf(
                        "",
                        " AND l.d = r.d",
                        " AND l.d = r.d",
                        " AND l.d < r.d",
                        " AND l.x = r.x",
                        " AND l.i = r.i",
                        " AND l.k = r.d",
                        " AND l.x IS NOT DISTINCT FROM r.x");
    }

    private String setOperation(String left, String right) {
        List<String> kept = some(2 + random.nextInt(2));
        // Intervals are not supported here.
        kept.remove(kept.contains("i") ? "i" : kept.getLast());
        String columns = String.join(", ", kept);
        return "SELECT %s FROM (SELECT %s FROM %s z %s SELECT %2$s FROM %s z) z"
                .formatted(
                        each(column -> kept.contains(column) ? column : constant(column)),
                        columns,
                        left,
                        oneOf("EXCEPT", "EXCEPT ALL", "EXCEPT ALL", "INTERSECT ALL", "UNION"),
                        right);
    }

    /** Rows are edges from k to n. A step multiplies rows, so the number of hops is bounded. */
    private String shortestDistances(String edges) {
        String column = oneOf("d", "m", "x");
        String weight = column.equals("d")
                ? oneOf("e.d", "1", "abs(e.n)", "e.n")
                : oneOf("abs(e.?)", "e.d", "e.?").replace("?", column);
        String type = column.equals("d") ? "BIGINT" : column.equals("m") ? "DECIMAL(34,3)" : "DOUBLE PRECISION";
        return ("WITH RECURSIVE way(k, ?, hops) AS (SELECT CAST(k AS BIGINT), CAST(? AS %s), 0 FROM c WHERE %s"
                        + " UNION SELECT CAST(e.n AS BIGINT), CAST(way.? + %s AS %1$s), hops + 1 FROM way JOIN %s e ON e.k = way.k WHERE hops < 3)"
                        + " SELECT %s FROM way GROUP BY k")
                .replace("?", column)
                .formatted(
                        type,
                        condition(),
                        weight,
                        edges,
                        each(other -> other.equals("k")
                                ? "k"
                                : other.equals(column) ? "min(" + column + ")" : constant(other)));
    }

    private String listed() {
        return "(SELECT %s FROM %s v(k))"
                .formatted(
                        each(column -> column.equals("k") ? column : constant(column)),
                        oneOf("generate_series(0, 9)", "(VALUES (1), (7), (NULL))"));
    }

    private String condition() {
        String column = column();
        return random.nextInt(3) == 0
                ? oneOf("k = n", "k = d", "b", "NOT b", "x IS NULL", "k IS NOT NULL", "d IN (0, 3)", "d < 2 OR n > 0")
                : oneOf(column, expression(column)) + oneOf(" < ", " > ", " >= ", " <= ", " <> ") + constant(column);
    }

    private String expression(String column) {
        return switch (column) {
            case "k", "d", "n" ->
                oneOf(
                                "? + 1",
                                "? * 2 - 1",
                                "? / 2",
                                "-?",
                                "3 - ?",
                                "? % 3",
                                "abs(?)",
                                "CAST(? AS BIGINT)",
                                "coalesce(?, d)",
                                "nullif(?, 1)",
                                "greatest(?, d)",
                                "CASE WHEN d < 2 THEN ? ELSE k END",
                                "CASE WHEN x > 0 THEN ? END",
                                "CAST(m AS INTEGER)",
                                "CAST(extract(day FROM s) AS INTEGER)",
                                "CAST(extract(month FROM s) AS INTEGER)",
                                "CAST(extract(hour FROM s) AS INTEGER)",
                                "length(t)",
                                "k")
                        .replace("?", column);
            case "x" ->
                oneOf("-x", "1 - x", "x * -2", "x + 1", "floor(x)", "abs(x)", "x * 0", "CAST(k AS DOUBLE PRECISION)");
            case "m" -> oneOf("-m", "round(m)", "m * 2", "m + 0.005", "CAST(k AS DECIMAL(30,2))", "trunc(m, -1)");
            case "t" ->
                oneOf(
                        "CAST(k AS TEXT)",
                        "CAST(CAST(s AS DATE) AS TEXT)",
                        "to_char(s, 'YYYY-MM')",
                        "left(t, 1)",
                        "upper(t)",
                        "t || 'a'");
            case "s" ->
                oneOf(
                        "date_trunc('month', s)",
                        "date_trunc('week', s)",
                        "date_trunc('day', s)",
                        "s + INTERVAL '1 month'",
                        "s - INTERVAL '36 hours'",
                        "CAST(CAST(s AS DATE) + d AS TIMESTAMP)");
            case "i" -> oneOf("-i", "s - TIMESTAMP '2025-12-30 00:00:00'");
            default -> oneOf("NOT b", "(d > 1)", "x IS NULL", "b AND (n > 0)", "d IN (1, 2)");
        };
    }

    private String constant(String column) {
        return switch (column) {
            case "k", "d", "n" -> oneOf("1", "2", "7");
            case "x" -> "CAST('%s' AS DOUBLE PRECISION)".formatted(oneOf("0", "0.1", "NaN", "-Infinity"));
            case "m" -> oneOf("0.50", "-2.25");
            case "t" -> oneOf("'b'", "'é'", "'3'");
            case "s" -> "TIMESTAMP '2026-01-31 00:00:00'";
            case "i" -> "INTERVAL '24 hours'";
            default -> oneOf("TRUE", "FALSE");
        };
    }

    private String order(List<String> columns) {
        return columns.stream()
                .map(column -> column + oneOf("", "", " DESC", " NULLS FIRST", " DESC NULLS LAST"))
                .collect(Collectors.joining(", "));
    }

    private String each(UnaryOperator<String> value) {
        return COLUMNS.stream()
                .map(column -> value.apply(column) + " AS " + column)
                .collect(Collectors.joining(", "));
    }

    /** Most often those that say most about where a row lies. */
    private List<String> some(int most) {
        List<String> chosen = new ArrayList<>(COLUMNS);
        chosen.addAll(List.of("k", "k", "k", "d", "d", "s"));
        Collections.shuffle(chosen, random);
        return chosen.stream().distinct().limit(most).collect(Collectors.toList());
    }

    private String column() {
        return some(1).getFirst();
    }

    private String oneOf(String... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
