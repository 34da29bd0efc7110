package dev.tideline.acceptance.sql;

import dev.tideline.acceptance.sql.RandomExpressions.Sort;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Random queries over {@link Twins}' tables. Each has exactly one right answer, and cannot fail. */
final class RandomQueries {
    private static final List<Sort> EVERY_COLUMN =
            List.of(Sort.I, Sort.I, Sort.I, Sort.I, Sort.I, Sort.D, Sort.D, Sort.F, Sort.T, Sort.B, Sort.W, Sort.W);

    private final Random random;
    private final RandomExpressions expressions;
    private int aliases;

    RandomQueries(long seed) {
        random = new Random(new SplittableRandom(seed).nextLong());
        expressions = new RandomExpressions(random, false);
    }

    String query() {
        List<Sort> outputs =
                Stream.generate(expressions::sort).limit(1 + random.nextInt(3)).toList();
        return oneIn(12) ? recursion() : query(outputs, 2);
    }

    private String query(List<Sort> outputs, int depth) {
        String query = select(outputs, List.of(), depth);
        if (oneIn(6)) {
            String operator = pick("UNION", "INTERSECT", "EXCEPT") + pick(" ", " ALL ");
            query += " " + operator + select(outputs, List.of(), depth - 1);
        }
        if (oneIn(4)) {
            query += IntStream.rangeClosed(1, outputs.size())
                    .mapToObj(position -> position + pick("", " DESC", " NULLS FIRST", " DESC NULLS LAST"))
                    .collect(Collectors.joining(
                            ", ", " ORDER BY ", pick("", " LIMIT 5", " LIMIT 3 OFFSET 2", " OFFSET 4")));
        }
        return query;
    }

    private String select(List<Sort> outputs, List<String> outer, int depth) {
        List<String> own = new ArrayList<>();
        String from = from(own, outer, depth);
        String where = oneIn(4) ? "" : " WHERE " + condition(own, outer, depth);
        if (!oneIn(3)) {
            return "SELECT " + pick("", "", "DISTINCT ") + list(outputs, sort -> value(sort, own, outer, depth)) + from
                    + where;
        }
        List<String> keys = new ArrayList<>();
        String items = list(outputs, sort -> {
            if (random.nextBoolean()) {
                return aggregate(sort, own);
            }
            keys.add(oneIn(3) ? "coalesce(%s, %s)".formatted(column(sort, own), scalar(sort, own)) : column(sort, own));
            return keys.getLast();
        });
        if (oneIn(3)) {
            keys.add(column(Sort.I, own));
        }
        String sets = outer.isEmpty() && oneIn(6) ? pick("ROLLUP (%s)", "CUBE (%s)", "GROUPING SETS (%s)") : "%s";
        String groupBy = keys.isEmpty() ? "" : " GROUP BY " + sets.formatted(String.join(", ", keys));
        String having =
                oneIn(2) ? " HAVING " + threshold(own) + (oneIn(3) ? pick(" AND ", " OR ") + threshold(own) : "") : "";
        return "SELECT " + pick("", "", "", "DISTINCT ") + items + from + where + groupBy + having;
    }

    private String threshold(List<String> own) {
        return aggregate(Sort.I, own) + " " + expressions.comparison() + " " + random.nextInt(4);
    }

    private String aggregate(Sort sort, List<String> own) {
        String filter = oneIn(6) ? " FILTER (WHERE " + scalar(Sort.B, own) + ")" : "";
        String argument =
                oneIn(3) ? "coalesce(%s, %s)".formatted(scalar(sort, own), column(sort, own)) : column(sort, own);
        String distinct = oneIn(4) ? "DISTINCT " : "";
        if (sort == Sort.I && oneIn(2)) {
            return (oneIn(2) ? "count(*)" : "count(" + distinct + column(expressions.sort(), own) + ")") + filter;
        }
        String function = switch (sort) {
            case B -> pick("bool_and", "bool_or");
            case T, W -> pick("min", "max");
            default -> pick("min", "max", "sum");
        };
        return function + "(" + distinct + argument + ")" + filter
                + (sort == Sort.I && function.equals("sum") ? "::bigint" : "");
    }

    private String from(List<String> own, List<String> outer, int depth) {
        StringBuilder from = new StringBuilder(" FROM " + table(own, depth));
        for (int joins = outer.isEmpty() ? random.nextInt(3) : random.nextInt(4) / 3; joins > 0; joins--) {
            List<String> left = List.copyOf(own);
            String kind = outer.isEmpty() ? pick("", "", " LEFT", " LEFT", " RIGHT", " FULL") : pick("", " LEFT");
            from.append(kind).append(" JOIN ").append(table(own, depth - 1)).append(" ON ");
            Sort sort = expressions.sort();
            String operator = kind.equals(" FULL") || !oneIn(6) ? "=" : pick("<", "IS NOT DISTINCT FROM");
            from.append(column(sort, left) + " " + operator + " " + column(sort, List.of(own.getLast())));
            from.append(oneIn(3) ? " AND " + scalar(Sort.B, both(own, outer)) : "");
        }
        return from.toString();
    }

    private String table(List<String> own, int depth) {
        own.add("t" + ++aliases);
        String alias = own.getLast();
        return depth > 0 && oneIn(5)
                ? "(%s) %s (id, k, i, s, l, d, w, f, t, p, dt, ts)".formatted(query(EVERY_COLUMN, depth - 1), alias)
                : (oneIn(25) ? "nothing" : pick("a", "b", "c", "c")) + " " + alias;
    }

    private String condition(List<String> own, List<String> outer, int depth) {
        List<String> parts = new ArrayList<>();
        if (!outer.isEmpty() && !oneIn(4)) {
            Sort sort = expressions.sort();
            parts.add(column(sort, own) + (oneIn(4) ? " < " : " = ") + column(sort, outer));
        }
        if (depth > 0 && oneIn(2)) {
            parts.add(pick("", "", "NOT ") + test(both(own, outer), depth - 1));
        }
        if (parts.isEmpty() || oneIn(2)) {
            parts.add(scalar(Sort.B, oneIn(4) ? both(own, outer) : own));
        }
        return String.join(oneIn(6) ? " OR " : " AND ", parts);
    }

    /** EXISTS, IN, ANY, ALL, or a comparison with a scalar subquery. */
    private String test(List<String> visible, int depth) {
        Sort sort = expressions.sort();
        List<String> outer = oneIn(3) ? List.of() : visible;
        String left = "(" + scalar(sort, visible) + " ";
        return switch (random.nextInt(6)) {
            case 0 -> "EXISTS (" + select(List.of(sort), outer, depth) + ")";
            case 1, 2 -> left + pick("IN (", "NOT IN (") + select(List.of(sort), outer, depth) + "))";
            case 3 ->
                left + expressions.comparison() + pick(" ANY (", " ALL (") + select(List.of(sort), outer, depth) + "))";
            case 4 ->
                "(" + left + ", " + column(Sort.I, visible) + pick(") IN (", ") NOT IN (")
                        + select(List.of(sort, Sort.I), outer, depth) + "))";
            default -> left + expressions.comparison() + " " + scalarSubquery(sort, outer, depth) + ")";
        };
    }

    private String scalarSubquery(Sort sort, List<String> outer, int depth) {
        List<String> own = new ArrayList<>();
        if (oneIn(4) && !outer.isEmpty()) {
            String from = table(own, 0);
            return "(SELECT %s FROM %s WHERE %s.id = %s)"
                    .formatted(scalar(sort, both(own, outer)), from, own.getFirst(), column(Sort.I, outer));
        }
        String from = from(own, outer, depth);
        String having = oneIn(6) ? " HAVING " + threshold(own) : "";
        return "(SELECT " + aggregate(sort, own) + from + " WHERE " + condition(own, outer, depth) + having + ")";
    }

    private String value(Sort sort, List<String> own, List<String> outer, int depth) {
        if (depth > 0 && oneIn(10)) {
            return sort == Sort.B ? test(own, depth - 1) : scalarSubquery(sort, own, depth - 1);
        }
        return oneIn(2) ? column(sort, own) : scalar(sort, oneIn(5) ? both(own, outer) : own);
    }

    /** Window functions over a join, perhaps with a filter above them. The rows' ids break ties where those matter. */
    String windowQuery() {
        List<String> own = new ArrayList<>();
        String from = from(own, List.of(), 0);
        String ids = own.stream().map(table -> table + ".id").collect(Collectors.joining(", "));
        String shared = column(Sort.I, own);
        String calls = Stream.generate(() -> window(own, ids, shared))
                .limit(1 + random.nextInt(3))
                .collect(Collectors.joining(", "));
        return "SELECT * FROM (SELECT %s, %s, %s%s) q (shared, one)%s"
                .formatted(
                        shared,
                        calls,
                        ids,
                        from,
                        pick("", "", " WHERE shared < 2", " WHERE one IS NOT NULL AND shared = 0"));
    }

    private String window(List<String> own, String ids, String shared) {
        String partition =
                pick("", "PARTITION BY " + shared, "PARTITION BY " + scalar(expressions.sort(), own) + ", " + shared);
        String direction = pick("", " DESC", " NULLS FIRST", " DESC NULLS LAST");
        String order = " ORDER BY " + column(expressions.sort(), own) + direction;
        String value = column(expressions.sort(), own);
        String total = pick(
                "count(*)",
                "count(" + value + ")",
                "max(" + column(Sort.T, own) + ")",
                "sum(" + column(Sort.D, own) + ")",
                "avg(" + column(Sort.F, own) + ")");
        String frame = " BETWEEN "
                + pick(
                        "UNBOUNDED PRECEDING AND 1 PRECEDING",
                        "2 PRECEDING AND CURRENT ROW",
                        "3 PRECEDING AND 1 PRECEDING",
                        "7 PRECEDING AND 20 FOLLOWING",
                        "CURRENT ROW AND UNBOUNDED FOLLOWING",
                        "1 FOLLOWING AND 2 FOLLOWING",
                        "0 FOLLOWING AND UNBOUNDED FOLLOWING");
        return switch (random.nextInt(4)) {
            case 0 ->
                pick("rank()", "dense_rank()", "percent_rank()", "cume_dist()", total) + " OVER (" + partition + order
                        + ")";
            case 1 ->
                total + " OVER (" + partition + " ORDER BY "
                        + column(expressions.pick(List.of(Sort.I, Sort.D, Sort.F)), own) + direction + " RANGE" + frame
                        + ")";
            default ->
                pick(
                                        "row_number()",
                                        "ntile(4)",
                                        "lag(%s)",
                                        "lead(%s, 2)",
                                        "first_value(%s)",
                                        "last_value(%s)",
                                        "nth_value(%s, 3)",
                                        total,
                                        total)
                                .formatted(value)
                        + " OVER (" + partition + order + ", " + ids + " ROWS" + frame + ")";
        };
    }

    private String recursion() {
        String join = pick("JOIN", "JOIN", "LEFT JOIN") + " " + pick("a", "b") + " e ON e." + pick("k", "i", "id")
                + " = r.node";
        boolean all = oneIn(3);
        return """
                WITH RECURSIVE r (node, hops) AS (SELECT %s, 0 FROM c WHERE %s UNION %s \
                SELECT e.%s, %s FROM r %s WHERE r.hops < 2 AND %s) %s""".formatted(
                        pick("i", "k", "id"),
                        scalar(Sort.B, List.of("c")),
                        all ? "ALL" : "",
                        pick("i", "k", "id"),
                        all || oneIn(2) ? "r.hops + 1" : "r.hops",
                        join,
                        pick(
                                scalar(Sort.B, List.of("e")),
                                "e.s NOT IN (SELECT k FROM c)",
                                "EXISTS (SELECT 1 FROM c WHERE c.i < e.i)",
                                "e.k >= (SELECT count(*) FROM c WHERE c.k = r.node)"),
                        pick(
                                "SELECT * FROM r",
                                "SELECT node, min(hops), count(*) FROM r GROUP BY node",
                                "SELECT id FROM a WHERE i NOT IN (SELECT node FROM r)",
                                "SELECT b.id, hops FROM b LEFT JOIN r ON r.node = b.k",
                                "SELECT p.node, q.hops FROM r p JOIN r q ON p.node = q.node WHERE p.hops = 0"));
    }

    private String scalar(Sort sort, List<String> tables) {
        return expressions.of(sort, tables, 1 + random.nextInt(2));
    }

    private String column(Sort sort, List<String> tables) {
        return expressions.pick(tables) + "." + expressions.pick(sort.columns);
    }

    private static String list(List<Sort> sorts, java.util.function.Function<Sort, String> item) {
        return sorts.stream().map(item).collect(Collectors.joining(", "));
    }

    private static List<String> both(List<String> own, List<String> outer) {
        return Stream.concat(own.stream(), outer.stream()).toList();
    }

    private String pick(String... choices) {
        return expressions.pick(List.of(choices));
    }

    private boolean oneIn(int chances) {
        return random.nextInt(chances) == 0;
    }
}
