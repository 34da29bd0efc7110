package dev.tideline.acceptance.queries;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Random queries that cannot fail, and have exactly one right bag of rows. */
final class Selects {
    final Scalars scalars;
    final Sources sources;
    private final Dice dice;

    Selects(Dice dice, World world) {
        this.dice = dice;
        scalars = new Scalars(dice, world.key);
        sources = new Sources(dice, scalars, this, world);
    }

    /**
     * @param outer the columns of enclosing queries
     * @param depth how much further queries may nest
     * @param budget about how many rows its FROM may have
     */
    Relation query(List<Kind> kinds, List<Term> outer, int depth, double budget) {
        Relation query = unsorted(kinds, outer, depth, budget);
        if (!dice.oneIn(8)) {
            return query;
        }
        String order = dice.shuffled(positions(kinds)).stream()
                .map(position -> position + scalars.direction())
                .collect(Collectors.joining(", "));
        String limit =
                dice.pick(" LIMIT 1", " LIMIT 5", " LIMIT 30 OFFSET 2", " OFFSET 4", " FETCH FIRST 3 ROWS ONLY", "");
        return query.spelled("(" + query.sql() + ") ORDER BY " + order + limit);
    }

    Relation unsorted(List<Kind> kinds, List<Term> outer, int depth, double budget) {
        if (!outer.isEmpty() || !dice.oneIn(9)) {
            return select(kinds, sources.from(outer, depth, budget), outer, depth);
        }
        Relation left = query(kinds, outer, depth - 1, budget / 2);
        Relation right = query(kinds, outer, depth - 1, budget / 2);
        String operator = kinds.contains(Kind.SPAN)
                ? "UNION ALL"
                : dice.pick("UNION", "UNION", "INTERSECT", "EXCEPT") + dice.pick("", " ALL");
        return Relation.query(
                "(%s) %s (%s)".formatted(left.sql(), operator, right.sql()), kinds, left.rows() + right.rows());
    }

    /** EXISTS, IN, ANY, ALL, or a comparison with a scalar subquery. */
    String test(List<Term> visible, int depth, double budget) {
        List<Term> outer = dice.oneIn(2) ? List.of() : visible;
        Term left = scalars.key(visible);
        List<Kind> kind = List.of(left.kind());
        String inside = switch (dice.below(7)) {
            case 0, 1 ->
                "EXISTS ("
                        + query(kind, dice.oneIn(6) ? List.of() : visible, depth, budget)
                                .sql() + ")";
            case 2, 3 ->
                left.sql() + dice.pick(" IN (", " IN (", " NOT IN (")
                        + query(kind, outer, depth, budget).sql() + ")";
            case 4 ->
                left.sql() + " " + scalars.comparison() + dice.pick(" ANY (", " ALL (")
                        + query(kind, outer, depth, budget).sql() + ")";
            case 5 -> {
                Term second = scalars.key(visible);
                Relation pairs = query(List.of(left.kind(), second.kind()), outer, depth, budget);
                yield "(%s, %s) %s (%s)".formatted(left.sql(), second.sql(), dice.pick("IN", "NOT IN"), pairs.sql());
            }
            default -> {
                Term value = new Term(scalarSubquery(left.kind(), outer, depth, budget), left.kind());
                yield left.sql() + " " + scalars.comparison() + " " + scalars.of(left.kind(), List.of(value));
            }
        };
        return dice.pick("(", "(", "(NOT ") + inside + ")";
    }

    Relation ofOneTable(List<Kind> kinds, Relation table) {
        return dice.oneIn(2) ? grouped(kinds, table, " FROM " + table.sql(), true) : select(kinds, table, List.of(), 0);
    }

    Relation select(List<Kind> kinds, Relation from, List<Term> outer, int depth) {
        List<Term> own = from.columns();
        String source = " FROM " + from.sql() + where(from, outer, depth);
        if (dice.below(5) < 2) {
            return grouped(kinds, from, source, outer.isEmpty());
        }
        if (dice.oneIn(7) && from.rows() < 700) {
            List<Term> few = Stream.concat(
                            Stream.of(scalars.column(own), scalars.column(own)),
                            kinds.stream()
                                    .flatMap(kind -> dice.shuffled(own).stream()
                                            .filter(term -> term.kind() == kind)
                                            .limit(1)))
                    .toList();
            return Relation.query("SELECT " + windowed(kinds, few) + source, kinds, from.rows());
        }
        String items = list(
                kinds,
                kind -> depth > 0 && from.rows() < 700 && dice.oneIn(12)
                        ? kind == Kind.TRUTH
                                ? test(own, depth - 1, room(from))
                                : scalarSubquery(kind, own, depth - 1, room(from))
                        : scalars.of(kind, dice.oneIn(6) ? both(own, outer) : own));
        if (dice.oneIn(30)) {
            String order = positions(kinds).stream()
                    .map(position -> position + scalars.direction())
                    .collect(Collectors.joining(", "));
            return Relation.query(
                    "SELECT * FROM (SELECT DISTINCT ON (1) %s%s ORDER BY %s) firsts".formatted(items, source, order),
                    kinds,
                    from.rows());
        }
        return Relation.query("SELECT " + dice.pick("", "", "", "DISTINCT ") + items + source, kinds, from.rows());
    }

    private Relation grouped(List<Kind> kinds, Relation from, String source, boolean uncorrelated) {
        List<Term> own = from.columns();
        Aggregates aggregates = new Aggregates(dice, scalars, own);
        boolean sets = uncorrelated && dice.oneIn(10);
        boolean onlyKeys = dice.oneIn(4);
        List<Term> keys = new ArrayList<>();
        if (!dice.oneIn(6)) {
            keys.add(sets ? scalars.column(own) : scalars.key(own));
        }
        for (Kind kind : kinds) {
            List<Term> fitting =
                    own.stream().filter(term -> term.kind() == kind).toList();
            boolean covered = keys.stream().anyMatch(key -> key.kind() == kind);
            if (!fitting.isEmpty() && !covered && (onlyKeys || dice.oneIn(4))) {
                keys.add(scalars.column(fitting));
            }
        }
        if (sets) {
            // PostgreSQL 15 thinks that WHERE k = 0 still holds after ROLLUP (k), and sorts and drops rows wrongly.
            keys.replaceAll(key -> new Term("«%1$s¦coalesce(%1$s)»".formatted(key.sql()), key.kind()));
        }
        List<Term> unshown = new ArrayList<>(keys);
        List<Term> values = new ArrayList<>();
        for (Kind kind : kinds) {
            Term key = (onlyKeys ? keys : unshown)
                    .stream().filter(term -> term.kind() == kind).findFirst().orElse(null);
            unshown.remove(key);
            boolean marks = key == null && sets && kind == Kind.SMALL && !keys.isEmpty() && dice.oneIn(2);
            values.add(
                    key != null
                            ? key
                            : new Term(marks ? "grouping(" + Term.list(keys) + ")" : aggregates.of(kind), kind));
        }
        String shape = !sets
                ? "%s"
                : dice.pick(
                        "ROLLUP (%s)",
                        keys.size() > 3 ? "%s" : "CUBE (%s)", "GROUPING SETS (%s)", "GROUPING SETS ((%s), (), ())");
        String groupBy = keys.isEmpty() ? "" : " GROUP BY " + shape.formatted(Term.list(keys));
        String having = onlyKeys || dice.oneIn(3) ? " HAVING " + aggregates.threshold() : "";
        if (having.isEmpty() && dice.oneIn(15)) {
            having = " HAVING %s %s %s"
                    .formatted(
                            aggregates.of(Kind.SMALL),
                            scalars.comparison(),
                            scalarSubquery(Kind.SMALL, List.of(), 0, 300));
        }
        String items = !keys.isEmpty() && dice.oneIn(12)
                ? windowed(kinds, values)
                : list(
                        values,
                        value -> !keys.isEmpty() && dice.oneIn(6) ? scalars.of(value.kind(), values) : value.sql());
        return Relation.query(
                "SELECT " + (dice.oneIn(10) ? "DISTINCT " : "") + items + source + groupBy + having,
                kinds,
                keys.isEmpty() ? 1 : from.rows() / (keys.size() > 1 ? 1 : 2));
    }

    private String windowed(List<Kind> kinds, List<Term> scope) {
        Windows windows = new Windows(dice, scalars, scope);
        return list(kinds, kind -> kinds.size() == 1 || dice.oneIn(2) ? windows.of(kind) : scalars.of(kind, scope));
    }

    private String where(Relation from, List<Term> outer, int depth) {
        List<Term> own = from.columns();
        List<String> parts = new ArrayList<>();
        if (!outer.isEmpty() && !dice.oneIn(8)) {
            parts.add(sources.match(outer, own, dice.oneIn(4) ? " " + scalars.comparison() + " " : " = "));
        }
        if (depth > 0 && from.rows() < 1000 && dice.oneIn(3)) {
            parts.add(test(dice.oneIn(3) ? both(own, outer) : own, depth - 1, outer.isEmpty() ? room(from) : 9));
        }
        if (dice.oneIn(parts.isEmpty() ? 2 : 5)) {
            // Most conditions are seldom true, and an empty answer shows little.
            parts.add(dice.pick("%s", "%s", "%s IS NOT TRUE", "NOT %s")
                    .formatted(scalars.condition(dice.oneIn(4) ? both(own, outer) : own)));
        }
        return parts.isEmpty() ? "" : " WHERE " + String.join(dice.oneIn(5) ? " OR " : " AND ", parts);
    }

    private String scalarSubquery(Kind kind, List<Term> outer, int depth, double budget) {
        if (dice.oneIn(4)) {
            Relation table = sources.table(budget);
            String value = scalars.of(kind, both(table.columns(), outer));
            String id = table.columns().getFirst().sql();
            return dice.oneIn(2)
                    ? "(SELECT %s FROM %s WHERE %s = %s)"
                            .formatted(value, table.sql(), id, scalars.of(Kind.SMALL, outer))
                    : "(SELECT %s FROM %s%s ORDER BY %s%s, %s LIMIT 1)"
                            .formatted(
                                    value,
                                    table.sql(),
                                    where(table, outer, 0),
                                    scalars.key(table.columns()).sql(),
                                    scalars.direction(),
                                    id);
        }
        Relation from = sources.from(outer, depth, budget);
        Aggregates aggregates = new Aggregates(dice, scalars, from.columns());
        String having = dice.oneIn(8) ? " HAVING " + aggregates.threshold() : "";
        return "(SELECT " + aggregates.of(kind) + " FROM " + from.sql() + where(from, outer, depth) + having + ")";
    }

    /** PostgreSQL may run a subquery once for each row. */
    private static double room(Relation from) {
        return Math.min(300, 8000 / Math.max(1, from.rows()));
    }

    static List<Integer> positions(List<Kind> kinds) {
        return IntStream.rangeClosed(1, kinds.size()).boxed().toList();
    }

    static <T> String list(List<T> items, Function<T, String> spelling) {
        return IntStream.range(0, items.size())
                .mapToObj(index -> spelling.apply(items.get(index)) + " AS c" + (index + 1))
                .collect(Collectors.joining(", "));
    }

    private static List<Term> both(List<Term> own, List<Term> outer) {
        return Stream.concat(own.stream(), outer.stream()).toList();
    }
}
