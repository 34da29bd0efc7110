package dev.tideline.acceptance.queries;

import java.util.List;

/** A shape for each rewrite that spares arithmetic or moves a join, and that the general grammar hardly ever reaches. */
record Shortcuts(Dice dice, Scalars scalars, Sources sources, Reports reports) {
    Relation any() {
        Relation table = sources.table(dice.oneIn(4) ? 3000 : 300);
        return switch (dice.below(9)) {
            case 0 -> shiftedSums(table);
            case 1 -> dividedSums(table);
            case 2 -> derivedKeys(table);
            case 3 -> averagesOfTop(table);
            case 4 -> pivot(table);
            case 5 -> outerThenInner(table);
            case 6 -> guardedByJoin(table);
            case 7 -> besideAverage(table);
            default -> unreadUnderLimit(table);
        };
    }

    private Relation shiftedSums(Relation table) {
        String value = table.column(dice.pick("k", "g", "n", "s")).sql();
        return Reports.grouped(
                List.of(),
                List.of(
                        wide("sum(%s + %s)", value, Kind.SMALL.literal(dice)),
                        wide(
                                "sum(%s - 3000000000)",
                                dice.pick(value, table.column("i").sql())),
                        reports.totals(table).getFirst()),
                table.sql() + reports.where(table),
                "");
    }

    private Relation dividedSums(Relation table) {
        return Reports.grouped(
                dice.oneIn(3) ? List.of() : List.of(scalars.key(table.columns())),
                List.of(
                        wide("sum(%s / %s)", number(table), dice.pick("1000.0", "8.0", "0.25", "2.50")),
                        reports.totals(table).getFirst()),
                table.sql() + reports.where(table),
                "");
    }

    private Relation derivedKeys(Relation table) {
        Term key = scalars.column(table.columns());
        Term isKnown = new Term("(" + key.sql() + " IS NOT NULL)", Kind.TRUTH);
        return Reports.grouped(
                dice.shuffled(List.of(key, scalars.from(key), isKnown, scalars.key(table.columns()))),
                dice.oneIn(5) ? List.of() : reports.totals(table),
                table.sql() + reports.where(table),
                "");
    }

    private Relation averagesOfTop(Relation table) {
        return Reports.grouped(
                        List.of(scalars.key(table.columns())),
                        List.of(wide("count(*)"), wide("avg(%s)", number(table)), wide("avg(%s)", number(table))),
                        table.sql() + reports.where(table),
                        " ORDER BY %s1 LIMIT %d".formatted(dice.pick("", "2 DESC, ", "3, "), 1 + dice.below(9)))
                .wrapped();
    }

    private Relation pivot(Relation table) {
        Relation labels = sources.table(90);
        return Reports.grouped(
                List.of(scalars.key(dice.oneIn(2) ? table.columns() : labels.columns())),
                dice.some(
                        3,
                        () -> wide(
                                "%s(CASE WHEN %s THEN %s END)",
                                dice.pick("sum", "sum", "count", "avg", "max"),
                                scalars.condition(labels.columns()),
                                number(table))),
                table.sql() + lookUp("JOIN", table, labels),
                "");
    }

    private Relation outerThenInner(Relation table) {
        Relation padded = sources.table(300);
        Relation few = sources.table(60);
        String test = dice.oneIn(2) ? "" : " AND %s <= %s".formatted(number(table), number(padded));
        return Reports.query(
                List.of(table.column("id"), scalars.key(padded.columns()), scalars.key(few.columns())),
                table.sql()
                        + lookUp("LEFT JOIN", table, padded)
                        + test
                        + lookUp("JOIN", table, few)
                        + reports.where(dice.oneIn(2) ? few : padded));
    }

    /** Only the join drops the rows on which the division fails. PostgreSQL may divide first, so it is given a guard. */
    private Relation guardedByJoin(Relation table) {
        Relation labels = sources.table(90);
        String id = labels.column("id").sql();
        return Reports.query(
                List.of(table.column("id"), scalars.key(labels.columns())),
                "%s JOIN %s ON %s * 3 + %d = %s WHERE 12 / «(%5$s %% 3)¦nullif(%5$s %% 3, 0)» > %s"
                        .formatted(
                                table.sql(),
                                labels.sql(),
                                table.column(dice.pick("k", "g", "n")).sql(),
                                1 + dice.below(2),
                                id,
                                number(labels)));
    }

    /** The limit of the quotient is odd, since the last digits of a tie may differ. Products are exact. */
    private Relation besideAverage(Relation table) {
        String value = number(table);
        Relation totals = Reports.grouped(
                List.of(scalars.key(table.columns())),
                List.of(wide("%s(%s)", dice.pick("sum", "max", "min"), value), wide("avg(%s)", value)),
                table.sql(),
                "");
        Relation groups = sources.aliased(totals.spelled("(" + totals.sql() + ")"));
        String test = dice.pick(
                "%1$s %3$s 1.0 * %2$s",
                "%1$s %3$s 3 * %2$s",
                "%1$s - 0.5 %3$s -1.2 * %2$s",
                "abs(%1$s - %2$s) / nullif(%2$s, 0) %3$s 0.100137",
                "CASE WHEN %2$s > 0 THEN abs(%1$s - %2$s) / %2$s END %3$s 0.900137");
        return Reports.query(
                groups.columns().subList(0, 2),
                groups.sql() + " WHERE "
                        + test.formatted(
                                groups.column("c2").sql(), groups.column("c3").sql(), scalars.comparison()));
    }

    /** A LIMIT that is read twice must settle its ties, but may not raise the error of a column that nothing reads. */
    private Relation unreadUnderLimit(Relation table) {
        Relation others = sources.table(90);
        Relation failing = Reports.query(
                List.of(
                        others.column("id"),
                        wide("12 / (%s %% 3)", others.column("id").sql())),
                others.sql());
        Relation top = Reports.query(
                List.of(table.column("g"), wide("padded.c2")),
                "%s %s (%s) padded ON %s = padded.c1 ORDER BY 1%s LIMIT 5"
                        .formatted(
                                table.sql(),
                                dice.pick("JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"),
                                failing.sql(),
                                table.column("k").sql(),
                                scalars.direction()));
        String twice = dice.pick(
                "SELECT c1 FROM top UNION ALL SELECT c1 FROM top", "SELECT a.c1 FROM top a JOIN top b ON a.c1 <= b.c1");
        return Relation.query("WITH top AS «¦NOT MATERIALIZED »(" + top.sql() + ") " + twice, List.of(Kind.SMALL), 25)
                .wrapped();
    }

    private String lookUp(String join, Relation table, Relation labels) {
        return " %s %s ON %s = %s"
                .formatted(
                        join,
                        labels.sql(),
                        table.column(dice.pick("id", "k", "g", "n")).sql(),
                        labels.column("id").sql());
    }

    private String number(Relation table) {
        return table.column(dice.pick("k", "n", "s", "d", "d")).sql();
    }

    @SuppressWarnings("AnnotateFormatMethod") // The annotation's library is not among ours.
    private static Term wide(String form, Object... parts) {
        return new Term(form.formatted(parts), Kind.WIDE);
    }
}
