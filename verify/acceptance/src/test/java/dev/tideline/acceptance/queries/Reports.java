package dev.tideline.acceptance.queries;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The shapes that rewrites and streaming rules wait for, which chance alone would seldom put together. */
record Reports(Dice dice, Selects selects, Scalars scalars, Sources sources, World world) {
    Relation any() {
        if (dice.oneIn(70)) {
            return large();
        }
        return switch (dice.below(6)) {
            case 0 -> dice.oneIn(2) ? star() : snowflake();
            case 1 -> dice.oneIn(3) ? sumsOfSums() : regrouped();
            case 2 -> atExtreme();
            case 3 -> extremes();
            case 4 -> totalsPastThreshold();
            default -> selects.ofOneTable(dice.some(3, () -> Kind.any(dice)), oftenEvents());
        };
    }

    private Relation large() {
        Relation left = sources.aliased(world.large);
        Relation right = sources.aliased(dice.oneIn(3) ? world.tables.getFirst() : world.large);
        String key = dice.pick("id", "u");
        String match = left.column(key).sql() + " = " + right.column(key).sql();
        List<Kind> kinds = dice.some(2, () -> dice.oneIn(3) ? Kind.TEXT : Kind.any(dice));
        return switch (dice.below(5)) {
            case 0 ->
                grouped(List.of(left.column(dice.pick("id", "k", "u"))), totals(left), left.sql() + where(left), "");
            case 1 ->
                query(
                        List.of(scalars.column(left.columns())),
                        "%s WHERE %s (SELECT 1 FROM %s WHERE %s AND %s)"
                                .formatted(
                                        left.sql(),
                                        dice.pick("EXISTS", "NOT EXISTS"),
                                        right.sql(),
                                        match,
                                        scalars.condition(right.columns())));
            case 2 -> selects.select(kinds, left, List.of(), 0);
            default ->
                selects.select(
                        kinds,
                        Sources.joined(
                                left, dice.pick(" JOIN ", " LEFT JOIN ", " FULL JOIN "), right, " ON " + match, 1),
                        List.of(),
                        0);
        };
    }

    /** Totals of a long table by the columns of a short one. */
    private Relation star() {
        Relation facts = sources.aliased(world.tables.get(dice.oneIn(3) ? 1 : 0));
        Relation labels = sources.table(facts.rows() > 1000 ? 9 : 60);
        List<Term> keys = dice.some(2, () -> scalars.key(dice.oneIn(4) ? facts.columns() : labels.columns()));
        String on = sources.match(facts.columns(), labels.columns(), dice.oneIn(8) ? " IS NOT DISTINCT FROM " : " = ");
        String from = facts.sql() + dice.pick(" JOIN ", " JOIN ", " JOIN ", " LEFT JOIN ") + labels.sql() + " ON " + on;
        return grouped(keys, totals(facts), from + where(facts), "");
    }

    /** Totals of one table by the labels of up to nine others, each of which has at most one row for a fact. */
    private Relation snowflake() {
        Relation facts = sources.aliased(world.tables.get(dice.below(3)));
        List<Relation> tables = new ArrayList<>(List.of(facts));
        StringBuilder from = new StringBuilder(facts.sql());
        for (int joins = dice.pick(List.of(1, 2, 2, 3, 9)); joins > 0; joins--) {
            Relation labels = sources.aliased(world.tables.get(1 + dice.below(6)));
            String link = dice.pick(tables)
                    .column(joins > 3 ? "id" : dice.pick("id", "k", "g", "n"))
                    .sql();
            from.append(" JOIN %s ON %s = %s"
                    .formatted(labels.sql(), link, labels.column("id").sql()));
            tables.add(labels);
        }
        Relation others = sources.table(90);
        String subqueries = " WHERE %s %s (SELECT %s FROM %s) AND %s = (SELECT count(*) %% 3 FROM %4$s)"
                .formatted(
                        facts.column("k").sql(),
                        dice.pick("IN", "IN", "NOT IN"),
                        others.column("id").sql(),
                        others.sql(),
                        tables.getLast().column(dice.pick("id", "g")).sql());
        from.append(dice.oneIn(4) ? subqueries : where(dice.pick(tables)));
        List<Term> totals = List.of(
                sum(facts.column(dice.pick("n", "d"))),
                dice.oneIn(2) ? new Term("count(*)", Kind.SMALL) : totals(facts).getFirst());
        Term label = new Term("upper(" + tables.getLast().column("t").sql() + ")", Kind.TEXT);
        if (dice.oneIn(2)) {
            return grouped(List.of(scalars.key(dice.pick(tables).columns()), label), totals, from.toString(), "");
        }
        List<Term> keys = List.of(label, tables.get(1).column("p"), facts.column("dt"));
        return query(
                Stream.concat(keys.stream(), totals.stream()).toList(),
                "%s GROUP BY %s (%s)".formatted(from, dice.pick("ROLLUP", "CUBE"), Term.list(keys)));
    }

    private Relation sumsOfSums() {
        Relation table = sources.table(3000);
        Term value = table.column(dice.pick("n", "d", "w", "f", "f", "x", "r", "v"));
        List<Term> keys = List.of(scalars.key(table.columns()), scalars.key(table.columns()));
        Relation parts = grouped(keys, List.of(sum(value)), table.sql() + where(table), "");
        Relation inner = sources.aliased(parts.spelled("(" + parts.sql() + ")"));
        return grouped(
                List.of(inner.columns().getFirst()), List.of(sum(inner.columns().getLast())), inner.sql(), "");
    }

    private static Term sum(Term value) {
        return new Term("sum(" + value.sql() + ")", value.kind() == Kind.SMALL ? Kind.DECIMAL : value.kind());
    }

    private Relation regrouped() {
        Relation table = sources.table(3000);
        List<Term> keys = List.of(scalars.key(table.columns()), scalars.key(table.columns()));
        Relation parts = grouped(keys, totals(table), table.sql() + where(table), "");
        Relation inner = sources.aliased(parts.spelled("(" + parts.sql() + ")"));
        List<Term> values = inner.columns().subList(keys.size(), inner.columns().size());
        List<Term> again = values.stream()
                .map(value -> new Term(
                        new Aggregates(dice, scalars, List.of(value))
                                .plain(value.kind())
                                .formatted(""),
                        value.kind()))
                .toList();
        String having = dice.oneIn(3) ? " HAVING " + beyondSomeValue(again.getFirst()) : "";
        Term key = scalars.from(inner.columns().get(dice.below(keys.size())));
        return grouped(
                dice.oneIn(5) ? List.of() : List.of(key), having.isEmpty() ? again : List.of(), inner.sql(), having);
    }

    /** Rows that reach, or fall short of, the least or greatest value of some others. */
    private Relation atExtreme() {
        Relation table = sources.table(300);
        Relation others = sources.table(90);
        int column = dice.below(table.columns().size());
        Term value = table.columns().get(column);
        String link =
                dice.oneIn(2) ? where(others) : " WHERE " + sources.match(table.columns(), others.columns(), " = ");
        Term bound = new Term(
                "(SELECT %s FROM %s%s)"
                        .formatted(extreme(others.columns().get(column)).sql(), others.sql(), link),
                value.kind());
        String condition = value.sql() + " " + scalars.comparison() + " "
                + scalars.from(bound).sql();
        List<Term> outputs = List.of(table.columns().getFirst(), value);
        return query(
                outputs,
                table.sql() + " WHERE " + condition
                        + (dice.oneIn(2)
                                ? ""
                                : dice.pick(" AND ", " AND ", " OR ") + scalars.condition(table.columns())));
    }

    private Relation extremes() {
        Relation table = oftenEvents();
        List<Term> keys = dice.oneIn(4) ? List.of() : List.of(scalars.key(table.columns()));
        return grouped(keys, dice.some(2, () -> extreme(dice.pick(table.columns()))), table.sql() + where(table), "");
    }

    private Relation totalsPastThreshold() {
        Relation table = oftenEvents();
        List<Term> summable = table.columns().stream()
                .filter(column -> column.name().matches("k|g|n|d|w|f|x"))
                .toList();
        List<String> tests = dice.some(2, () -> dice.pick(summable)).stream()
                .map(column -> beyondSomeValue(sum(column)) + dice.pick("", " * 3", " * 15"))
                .toList();
        String having = " HAVING " + String.join(dice.pick(" AND ", " OR "), tests);
        return grouped(List.of(scalars.key(table.columns())), List.of(), table.sql() + where(table), having);
    }

    /** Stored columns, for an ORDER BY that their bounds can serve. */
    Relation listing() {
        Relation table = oftenEvents();
        return query(dice.shuffled(table.columns()).subList(0, 3), table.sql() + where(table));
    }

    private Relation oftenEvents() {
        return dice.oneIn(3) ? sources.table(3000) : sources.aliased(world.events);
    }

    private String beyondSomeValue(Term value) {
        return value.sql()
                + dice.pick(" > ", " >= ", " < ", " <= ")
                + value.kind().literal(dice);
    }

    private Term extreme(Term column) {
        String function = column.kind() == Kind.TRUTH ? dice.pick("bool_and", "bool_or") : dice.pick("min", "max");
        return new Term(function + "(" + column.sql() + ")", column.kind());
    }

    List<Term> totals(Relation table) {
        Aggregates aggregates = new Aggregates(dice, scalars, table.columns());
        return dice.some(2, () -> Kind.any(dice)).stream()
                .map(kind -> new Term(aggregates.of(kind), kind))
                .toList();
    }

    String where(Relation table) {
        return dice.oneIn(4) ? " WHERE " + scalars.condition(table.columns()) : "";
    }

    static Relation grouped(List<Term> keys, List<Term> values, String source, String having) {
        List<Term> outputs = Stream.concat(keys.stream(), values.stream()).toList();
        return query(
                outputs.isEmpty() ? List.of(new Term("1", Kind.SMALL)) : outputs,
                source + (keys.isEmpty() ? "" : " GROUP BY " + Term.list(keys)) + having);
    }

    static Relation query(List<Term> outputs, String source) {
        return Relation.query(
                "SELECT " + Selects.list(outputs, Term::sql) + " FROM " + source,
                outputs.stream().map(Term::kind).toList(),
                300);
    }
}
