package dev.tideline.acceptance.queries;

import java.util.List;
import java.util.stream.Stream;

/** Forms whose meaning lies in how they are written: in an inner ORDER BY, a guard, or two keys that are alike. */
record Idioms(Dice dice, Selects selects, Scalars scalars, Sources sources) {
    Relation any() {
        return switch (dice.below(6)) {
            case 0, 1, 2 -> aboveSorted();
            case 3 -> guarded();
            case 4 -> alikeKeys();
            default -> oneValue();
        };
    }

    /** Steps that lean on the order of a subquery, whose last key is unique. */
    private Relation aboveSorted() {
        Relation table = sources.table(300);
        Term id = table.columns().getFirst();
        List<Term> shown = List.of(id, scalars.column(table.columns()), table.column("g"), table.column("t"));
        Relation outer = sources.table(25);
        boolean correlated = dice.oneIn(4);
        boolean byGroup = !correlated && dice.oneIn(4);
        String sorted = "(SELECT %s FROM %s%s ORDER BY %s%s%s, %s%s)"
                .formatted(
                        Selects.list(shown, Term::sql),
                        table.sql(),
                        correlated
                                ? " WHERE "
                                        + sources.match(
                                                outer.columns(), table.columns(), dice.pick(" = ", " = ", " < "))
                                : "",
                        byGroup ? "3, " : "",
                        scalars.key(table.columns()).sql(),
                        scalars.direction(),
                        id.sql(),
                        scalars.direction());
        Relation rows = sources.aliased(Relation.query(sorted, kinds(shown), table.rows()));
        if (!correlated && !byGroup && dice.oneIn(2)) {
            rows = sources.aliased(Relation.query(inTurn(rows), rows.kinds(), 3 * rows.rows()));
        }
        for (int layers = dice.below(3); layers > 0; layers--) {
            rows = sources.aliased(Relation.query(
                    "(SELECT * FROM " + rows.sql() + filter(rows, correlated) + ")", rows.kinds(), rows.rows()));
        }
        Relation query = byGroup ? withinGroups(rows) : following(rows, rows.sql() + filter(rows, correlated));
        if (correlated) {
            Relation right = sources.aliased(query.spelled("LATERAL (" + query.sql() + ")"));
            return select(
                    Stream.concat(Stream.of(outer.columns().getFirst()), right.columns().stream())
                            .toList(),
                    outer.sql() + dice.pick(" JOIN ", " LEFT JOIN ") + right.sql() + " ON TRUE");
        }
        return dice.oneIn(3)
                ? query.spelled("WITH twice AS (" + query.sql() + ") SELECT * FROM twice UNION ALL SELECT * FROM twice")
                        .wrapped()
                : query;
    }

    /** The sorted rows beside unsorted ones, which are all alike, or as the seed of a recursion. */
    private String inTurn(Relation rows) {
        String sorted = "SELECT * FROM " + rows.sql();
        String blanks = "SELECT NULL AS c1, NULL AS c2, NULL AS c3, NULL AS c4 FROM "
                + sources.table(25).sql();
        return switch (dice.below(3)) {
            case 0 -> "(" + sorted + " UNION ALL " + blanks + ")";
            case 1 -> "(" + blanks + " UNION ALL " + sorted + ")";
            default ->
                "(WITH RECURSIVE again (c1, c2, c3, c4, turn) AS (SELECT *, 0 FROM " + rows.sql()
                        + " UNION ALL SELECT c1, c2, c3, c4, turn + 1 FROM again WHERE turn < 2) SELECT c1, c2, c3, c4 FROM again)";
        };
    }

    /** PostgreSQL runs a subquery beneath OR for each row in turn, and so keeps their order under any plan. */
    private String filter(Relation rows, boolean plain) {
        return switch (dice.below(plain ? 2 : 4)) {
            case 0 -> "";
            case 1 -> " WHERE " + scalars.condition(rows.columns()) + " IS NOT TRUE";
            default ->
                " WHERE %s OR %s %% 2 = 0"
                        .formatted(
                                selects.test(rows.columns(), 0, 25),
                                rows.column("c1").sql());
        };
    }

    private Relation following(Relation rows, String source) {
        Term id = rows.column("c1");
        Term value = rows.column("c2");
        return switch (dice.below(5)) {
            // The planner cannot tell that this never fails, and so makes a careful plan.
            case 4 ->
                Relation.query(
                        ("SELECT (SELECT n FROM (SELECT CASE WHEN exp(%1$s %% 2) > 0 THEN %1$s END AS n FROM %2$s) risky"
                                        + " LIMIT 1 OFFSET 2) AS c1")
                                .formatted(id.sql(), source),
                        List.of(id.kind()),
                        1);
            case 0, 1 ->
                select(List.of(id, value), source + dice.pick(" LIMIT 1", " LIMIT 5", " LIMIT 4 OFFSET 2", " OFFSET 3"))
                        .wrapped();
            case 2 -> select(List.of(id, windowed(value, "")), source);
            default -> select(List.of(joined(rows)), source);
        };
    }

    private Relation withinGroups(Relation rows) {
        Term group = rows.column("c3");
        String source = rows.sql() + filter(rows, false);
        return switch (dice.below(3)) {
            case 0 ->
                Relation.query(
                                "SELECT DISTINCT ON (%s) %s FROM %s"
                                        .formatted(group.sql(), Selects.list(rows.columns(), Term::sql), source),
                                rows.kinds(),
                                300)
                        .wrapped();
            case 1 ->
                select(List.of(rows.column("c1"), windowed(rows.column("c2"), "PARTITION BY " + group.sql())), source);
            default -> fenced(select(List.of(group, joined(rows)), source + " GROUP BY 1"));
        };
    }

    private Term windowed(Term value, String window) {
        return dice.oneIn(2)
                ? new Term(dice.pick("row_number()", "ntile(3)", "rank()") + " OVER (" + window + ")", Kind.SMALL)
                : new Term(
                        "%s(%s) OVER (%s)"
                                .formatted(dice.pick("lag", "lead", "first_value", "last_value"), value.sql(), window),
                        value.kind());
    }

    private Term joined(Relation rows) {
        String filter = dice.oneIn(3) ? " FILTER (WHERE " + scalars.condition(rows.columns()) + ")" : "";
        return new Term("string_agg(" + rows.column("c4").sql() + ", '>')" + filter, Kind.TEXT);
    }

    /** A division that only its guard keeps from failing. PostgreSQL may reorder the terms of AND, so it is given a CASE. */
    private Relation guarded() {
        Relation table = sources.table(300);
        Relation others = sources.table(60);
        String divisor = "(" + table.column(dice.pick("k", "g", "n")).sql() + " % 3)";
        String zero = dice.oneIn(2)
                ? "0"
                : "(SELECT count(*) * 0 FROM " + sources.table(25).sql() + ")";
        String member = others.column(dice.pick("id", "k", "g")).sql();
        String test = dice.pick(
                        "12 / %1$s > 4",
                        "12 / %1$s IN (SELECT %2$s FROM %3$s)",
                        "12 / %1$s NOT IN (SELECT %2$s FROM %3$s)",
                        "12 / %1$s < ANY (SELECT %2$s FROM %3$s)")
                .formatted(divisor, member, others.sql());
        String form = dice.pick(
                "%3$s WHERE «%1$s <> %2$s AND %4$s¦CASE WHEN %1$s <> %2$s THEN %4$s END»",
                "%3$s WHERE %1$s = %2$s OR %4$s",
                "%3$s WHERE CASE %1$s WHEN %2$s THEN FALSE ELSE %4$s END IS NOT FALSE");
        return select(List.of(table.columns().getFirst()), form.formatted(divisor, zero, table.sql(), test));
    }

    private Relation alikeKeys() {
        Relation table = sources.table(300);
        Term key = scalars.key(table.columns());
        String sets = dice.pick("ROLLUP (%s, %s)", "CUBE (%s, %s)", "GROUPING SETS (%s, %s)");
        Term count = new Term("count(*)", Kind.SMALL);
        if (dice.oneIn(3)) {
            // PostgreSQL 15 groups the two apart, but would sort as if they were still equal.
            return fenced(select(List.of(key, key, count), table.sql() + " GROUP BY " + sets.formatted(1, 2)));
        }
        if (dice.oneIn(3)) {
            Term text = table.column("t");
            return select(
                    List.of(text, new Term(text.sql() + " ILIKE 'a%'", Kind.TRUTH), count),
                    table.sql() + " GROUP BY " + sets.formatted("lower(" + text.sql() + ")", text.sql()));
        }
        Relation twice = select(List.of(key, key), table.sql());
        Relation inner = sources.aliased(twice.spelled("(" + twice.sql() + "«¦ OFFSET 0»)"));
        Term one = inner.column("c1");
        Term other = inner.column("c2");
        return select(
                List.of(one, other, new Term("grouping(" + one.sql() + ", " + other.sql() + ")", Kind.SMALL), count),
                inner.sql() + " GROUP BY " + sets.formatted(one.sql(), other.sql()));
    }

    /** Whichever row the subquery takes, the answer is the same, if it takes only one. */
    private Relation oneValue() {
        Relation others = sources.table(300);
        String any = "(SELECT %s %% 2 FROM %s LIMIT 1)"
                .formatted(others.columns().getFirst().sql(), others.sql());
        Relation table = sources.table(60);
        String id = table.columns().getFirst().sql();
        return dice.oneIn(2)
                ? select(
                        List.of(new Term("CASE abs(" + any + ") WHEN 0 THEN 1 WHEN 1 THEN 1 END", Kind.SMALL)),
                        table.sql())
                : select(
                        List.of(new Term("count(*) OVER w - sum(1) OVER w", Kind.SMALL)),
                        "%s WINDOW w AS (PARTITION BY %s * %s)".formatted(table.sql(), id, any));
    }

    /** An outer ORDER BY then has no say in how PostgreSQL groups the rows. */
    private static Relation fenced(Relation query) {
        return query.spelled(query.sql() + "«¦ OFFSET 0»").wrapped();
    }

    private static Relation select(List<Term> outputs, String source) {
        return Relation.query("SELECT " + Selects.list(outputs, Term::sql) + " FROM " + source, kinds(outputs), 300);
    }

    private static List<Kind> kinds(List<Term> terms) {
        return terms.stream().map(Term::kind).toList();
    }
}
