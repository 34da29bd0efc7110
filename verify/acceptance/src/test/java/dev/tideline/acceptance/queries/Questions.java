package dev.tideline.acceptance.queries;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** The question that a seed stands for. */
final class Questions {
    private static final int BUDGET = 3000;

    private final Dice dice;
    private final Selects selects;
    private final Scalars scalars;
    private final Sources sources;
    private final Reports reports;
    private final boolean isIdiom;
    private final boolean isShortcut;

    Questions(long seed, World world) {
        dice = new Dice(seed);
        isIdiom = new Dice(-seed * 31).oneIn(12);
        isShortcut = new Dice(-seed * 37 - 1).oneIn(12);
        selects = new Selects(dice, world);
        scalars = selects.scalars;
        sources = selects.sources;
        reports = new Reports(dice, selects, scalars, sources, world);
    }

    Question next() {
        if (dice.oneIn(50)) {
            return failing();
        }
        if (dice.oneIn(25)) {
            return ask("", reports.listing(), true);
        }
        if (isIdiom) {
            return ask("", new Idioms(dice, selects, scalars, sources).any(), dice.oneIn(4));
        }
        if (isShortcut) {
            return ask("", new Shortcuts(dice, scalars, sources, reports).any(), dice.oneIn(4));
        }
        String with = dice.oneIn(14) ? recursion() : dice.oneIn(12) ? with() : "";
        Relation query = with.isEmpty() && dice.oneIn(3)
                ? reports.any()
                : selects.unsorted(
                        dice.some(4, () -> Kind.any(dice)), List.of(), dice.pick(List.of(0, 0, 1, 1, 1, 2)), BUDGET);
        return ask(with, query, dice.oneIn(4));
    }

    private Question ask(String with, Relation query, boolean sorted) {
        List<Kind> kinds = query.kinds();
        List<Integer> order =
                sorted ? dice.shuffled(Selects.positions(kinds)).subList(0, 1 + dice.below(kinds.size())) : List.of();
        String orderBy = order.isEmpty()
                ? ""
                : order.stream()
                        .map(position -> position + scalars.direction())
                        .collect(Collectors.joining(", ", " ORDER BY ", ""));
        boolean limited = dice.oneIn(order.isEmpty() ? 12 : 2);
        return new Question(
                Spelling.of(with + query.sql() + orderBy),
                kinds,
                order,
                limited && dice.oneIn(3) ? dice.pick(List.of(1, 3, 40)) : 0,
                limited ? dice.pick(List.of(0, 1, 1, 2, 5, 5, 10, 20, 100, 1000)) : Question.ALL,
                Optional.empty());
    }

    private String with() {
        List<String> definitions = new ArrayList<>();
        for (int count = 1 + dice.below(2); count > 0; count--) {
            Relation query = selects.query(sources.kinds(), List.of(), dice.below(2), 300);
            definitions.add("q" + count + " AS (" + query.sql() + ")");
            sources.named.add(query.spelled("q" + count));
        }
        return "WITH " + String.join(", ", definitions) + " ";
    }

    /** PostgreSQL has no USING KEY, so it finds every cost below a bound, and then keeps each node's least. */
    private String recursion() {
        Relation start = sources.table(25);
        Relation edges = sources.table(dice.oneIn(2) ? 60 : 300);
        List<Term> edge = edges.columns();
        String from = dice.pick(edge.subList(0, 4)).sql();
        String to = dice.oneIn(3)
                ? "(" + scalars.of(Kind.SMALL, edge) + " % 50)"
                : dice.pick(edge.subList(0, 4)).sql();
        String first = "SELECT %s::bigint, 0::bigint FROM %s"
                .formatted(dice.pick(start.columns().subList(0, 4)).sql(), start.sql());
        String guard = dice.oneIn(2) ? "TRUE" : dice.oneIn(4) ? membership(edge) : scalars.condition(edge);
        String step = "SELECT %s::bigint, %%s FROM %%s r JOIN %s ON %s = r.c1 WHERE %s AND %%s"
                .formatted(to.replace("%", "%%"), edges.sql(), from, guard.replace("%", "%%"));
        sources.named.add(Relation.query("reach", List.of(Kind.SMALL, Kind.SMALL), 120));
        String plain = "WITH RECURSIVE reach (c1, c2) AS (%s UNION %s) ";
        return switch (dice.below(edges.rows() > 60 ? 3 : 4)) {
            case 0 -> plain.formatted(first, step.formatted("r.c2", "reach", "TRUE"));
            case 1 -> plain.formatted(first, step.formatted("r.c2 + 1", "reach", "r.c2 < 4"));
            case 2 -> {
                String cost = "r.c2 + abs(coalesce(" + edge.get(3).sql() + " % 3, 1))";
                yield "WITH RECURSIVE «reach (c1, c2) USING KEY (c1, min(c2))¦every (c1, c2)» AS (%s UNION %s)«¦, reach (c1, c2) AS (SELECT c1, min(c2) FROM every GROUP BY c1)» "
                        .formatted(first, step.formatted(cost, "«reach¦every»", "r.c2 < 7"));
            }
            default -> plain.formatted(first, "ALL " + step.formatted("r.c2 + 1", "reach", "r.c2 < 1"));
        };
    }

    private String membership(List<Term> edge) {
        Term column = scalars.column(edge);
        Relation others = sources.table(25);
        return dice.oneIn(2)
                ? column.sql() + dice.pick(" IN (", " NOT IN (")
                        + selects.query(List.of(column.kind()), List.of(), 0, 25)
                                .sql() + ")"
                : dice.pick("", "NOT ")
                        + "EXISTS (SELECT 1 FROM %s WHERE %s)"
                                .formatted(others.sql(), sources.match(edge, others.columns(), " = "));
    }

    /** Queries in which every row is needed, so that whether they fail does not depend on the plan. */
    private Question failing() {
        Relation table = sources.table(BUDGET);
        String key = scalars.column(table.columns()).sql();
        Kind kind = table.columns().stream()
                .filter(term -> term.sql().equals(key))
                .findFirst()
                .orElseThrow()
                .kind();
        String[] forms = dice.pick(Resources.lines("failing.txt")).split(" ; ");
        List<String> texts = List.of(forms[1], forms[2]).stream()
                .map(form -> form.replace("{key}", key).replace("{table}", table.sql()))
                .toList();
        return new Question(
                Spelling.of(texts.getFirst()),
                List.of(kind, Kind.valueOf(forms[0])),
                List.of(),
                0,
                Question.ALL,
                Optional.of(texts.getLast()));
    }
}
