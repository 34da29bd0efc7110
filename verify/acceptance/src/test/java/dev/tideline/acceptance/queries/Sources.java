package dev.tideline.acceptance.queries;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Random FROM clauses. Each keeps roughly to a budget of rows, or PostgreSQL would take all day. */
final class Sources {
    private static final Map<Kind, Kind> COMPARABLE = Map.of(
            Kind.SMALL, Kind.DECIMAL,
            Kind.WHOLE, Kind.DOUBLE,
            Kind.DECIMAL, Kind.WIDE,
            Kind.WIDE, Kind.WHOLE,
            Kind.DOUBLE, Kind.REAL,
            Kind.REAL, Kind.SMALL,
            Kind.DAY, Kind.TIME,
            Kind.TIME, Kind.DAY);

    /** The WITH queries that are in scope. */
    final List<Relation> named = new ArrayList<>();

    private final Dice dice;
    private final Scalars scalars;
    private final Selects selects;
    private final World world;
    private int aliases;

    Sources(Dice dice, Scalars scalars, Selects selects, World world) {
        this.dice = dice;
        this.scalars = scalars;
        this.selects = selects;
        this.world = world;
    }

    Relation from(List<Term> outer, int depth, double budget) {
        if (outer.isEmpty() && budget >= 300 && dice.oneIn(30)) {
            return using();
        }
        int joins = dice.oneIn(2) ? 0 : 1 + dice.skewedBelow(outer.isEmpty() ? 5 : 2);
        Relation from = item(depth, joins == 0 ? budget : Math.min(budget, 300));
        for (; joins > 0 && from.rows() <= budget; joins--) {
            from = join(from, outer, depth, budget);
        }
        return from;
    }

    Relation table(double budget) {
        List<Relation> fitting = world.tables.stream()
                .filter(table -> table.rows() <= Math.max(9, budget))
                .toList();
        Relation table =
                fitting.get(dice.oneIn(8) ? dice.below(fitting.size()) : dice.below(Math.min(4, fitting.size() - 2)));
        return aliased(table.rows() > 1000 && !dice.oneIn(3) ? fitting.get(1) : table);
    }

    /** An equality between two scopes, most often of columns with one name. */
    String match(List<Term> left, List<Term> right, String operator) {
        Term one = scalars.column(right);
        if (!dice.oneIn(4)) {
            one = right.stream()
                    .filter(term -> term.name().equals(world.key) && dice.oneIn(2))
                    .findFirst()
                    .orElse(one);
            String name = one.name();
            Kind kind = one.kind();
            List<Term> twins = left.stream()
                    .filter(term -> term.name().equals(name) && term.kind() == kind)
                    .toList();
            if (!twins.isEmpty()) {
                return dice.pick(twins).sql() + operator + one.sql();
            }
        }
        Kind other = dice.oneIn(4) ? COMPARABLE.getOrDefault(one.kind(), one.kind()) : one.kind();
        List<Term> fitting = left.stream().filter(term -> term.kind() == other).toList();
        String value = fitting.isEmpty()
                ? scalars.of(other, left)
                : scalars.from(dice.pick(fitting)).sql();
        return value + operator + one.sql();
    }

    /** It is wrapped, so that the merged column's bare name cannot be taken for an output's or an inner table's. */
    private Relation using() {
        Relation left = table(90);
        Relation right = table(25);
        Term merged = scalars.column(left.columns());
        List<Term> shown = List.of(
                new Term(merged.name(), merged.kind()),
                left.columns().getFirst(),
                dice.pick(left.columns()),
                dice.pick(right.columns()),
                right.columns().get(3));
        String query = "(SELECT %s FROM %s%s JOIN %s USING (%s))"
                .formatted(
                        Term.list(shown),
                        left.sql(),
                        dice.pick("", " LEFT", " RIGHT", " FULL", " FULL"),
                        right.sql(),
                        merged.name());
        Relation joined =
                aliased(Relation.query(query, shown.stream().map(Term::kind).toList(), 300));
        return joined.spelled(joined.sql() + " (c1, c2, c3, c4, c5)");
    }

    private Relation join(Relation left, List<Term> outer, int depth, double budget) {
        double room = budget / Math.max(1, left.rows());
        if (depth > 0 && left.rows() <= 300 && dice.oneIn(12)) {
            Relation query = selects.query(kinds(), left.columns(), 0, Math.max(room * 4, 25));
            Relation right = aliased(query.spelled("LATERAL (" + query.sql() + ")"));
            return joined(left, dice.pick(" JOIN ", " LEFT JOIN "), right, " ON TRUE", 0.25);
        }
        if (dice.oneIn(25) && room >= 9) {
            return joined(left, " CROSS JOIN ", item(depth - 1, room), "", 1);
        }
        String kind =
                outer.isEmpty() ? dice.pick("", "", "", " LEFT", " LEFT", " RIGHT", " FULL") : dice.pick("", " LEFT");
        boolean full = kind.equals(" FULL");
        Relation right = item(depth - dice.below(2), Math.min(300, room * 8));
        String operator =
                full || !dice.oneIn(8) ? " = " : dice.pick(" IS NOT DISTINCT FROM ", " IS NOT DISTINCT FROM ", " < ");
        String on = " ON " + match(left.columns(), right.columns(), operator);
        double share = share(on, left, right);
        if (dice.oneIn(10) || right.rows() * share > 2 * room) {
            on += " AND " + match(left.columns(), right.columns(), dice.pick(" = ", " IS NOT DISTINCT FROM ", " >= "));
            share /= 3;
        }
        if (dice.oneIn(6)) {
            List<Term> all = Stream.of(left.columns(), right.columns(), outer)
                    .flatMap(List::stream)
                    .toList();
            on += " AND "
                    + (depth > 0 && !full && dice.oneIn(8)
                            ? selects.test(right.columns(), 0, 25)
                            : scalars.condition(dice.pick(List.of(all, left.columns(), right.columns()))));
        }
        return joined(left, kind + " JOIN ", right, on, share);
    }

    /** The share of all pairs of rows that might match. Skew compounds, so later joins match more than the first. */
    private static double share(String on, Relation left, Relation right) {
        if (on.contains(" < ") || on.contains(" DISTINCT ") || on.endsWith(".p")) {
            return 0.5;
        }
        return on.endsWith(".id") ? 1 / Math.max(1, right.rows()) : left.sql().contains(" JOIN ") ? 0.25 : 0.125;
    }

    static Relation joined(Relation left, String join, Relation right, String on, double share) {
        return new Relation(
                left.sql() + join + right.sql() + on,
                Stream.concat(left.columns().stream(), right.columns().stream()).toList(),
                Math.max(left.rows() * right.rows() * share, Math.max(left.rows(), right.rows())));
    }

    private Relation item(int depth, double budget) {
        if (depth > 0 && dice.oneIn(3)) {
            Relation query = selects.query(kinds(), List.of(), depth - 1, budget);
            return aliased(query.spelled("(" + query.sql() + ")"));
        }
        List<Relation> others = (named.isEmpty() ? world.views : named)
                .stream().filter(other -> other.rows() <= budget * 2).toList();
        if (!others.isEmpty() && dice.oneIn(named.isEmpty() ? 14 : 2)) {
            return aliased(dice.pick(others));
        }
        return dice.oneIn(40) ? constants() : table(budget);
    }

    private Relation constants() {
        if (dice.oneIn(2)) {
            Relation series = aliased(Relation.query("generate_series(-2, 6)", List.of(Kind.SMALL), 9));
            return series.spelled(series.sql() + " (c1)");
        }
        List<Kind> kinds = List.of(Kind.SMALL, Kind.any(dice));
        String rows = dice
                .some(
                        5,
                        () -> "(" + kinds.getFirst().literal(dice) + ", "
                                + kinds.getLast().literal(dice) + ")")
                .stream()
                .collect(Collectors.joining(", ", "(VALUES ", ")"));
        Relation values = aliased(Relation.query(rows, kinds, 5));
        return values.spelled(values.sql() + " (c1, c2)");
    }

    List<Kind> kinds() {
        return Stream.concat(Stream.of(Kind.SMALL), dice.some(4, () -> Kind.any(dice)).stream())
                .toList();
    }

    Relation aliased(Relation relation) {
        return relation.as("t" + ++aliases);
    }
}
