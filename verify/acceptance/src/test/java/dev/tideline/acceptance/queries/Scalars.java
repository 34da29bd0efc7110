package dev.tideline.acceptance.queries;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Random expressions, from the templates in {@code expressions.txt}. */
record Scalars(Dice dice, String favourite) {
    private static final Pattern HOLE = Pattern.compile("\\{(#?)([A-Z]+|[<_?])}");
    private static final Map<String, List<String>> TEMPLATES = new HashMap<>();

    static {
        for (String line : Resources.lines("expressions.txt")) {
            String[] parts = line.split(" ", 2);
            TEMPLATES.computeIfAbsent(parts[0], _ -> new ArrayList<>()).addAll(List.of(parts[1].split(" ; ")));
        }
    }

    /** Most often a bare column, since that is what the streaming rules and the rewrites look for. */
    String of(Kind kind, List<Term> scope) {
        return of(kind, scope, dice.oneIn(3) ? 1 + dice.skewedBelow(3) : 0);
    }

    String condition(List<Term> scope) {
        return fill(dice.pick(TEMPLATES.get("TRUTH")), Kind.TRUTH, scope, dice.skewedBelow(3));
    }

    /** An expression that reads at least one column, so that it cannot be taken for a position. */
    Term key(List<Term> scope) {
        Term column = column(scope);
        return column.kind() == Kind.TIME && dice.oneIn(3) ? new Term(column.sql() + "::date", Kind.DAY) : from(column);
    }

    /** The column, or something of its kind that is computed from it. */
    Term from(Term column) {
        String computed = dice.oneIn(3) ? of(column.kind(), List.of(column), 1) : column.sql();
        return computed.contains(column.sql()) ? new Term(computed, column.kind()) : column;
    }

    /** The favourite, by which most tables are partitioned, has better odds. */
    Term column(List<Term> scope) {
        List<Term> favourites =
                scope.stream().filter(term -> term.name().equals(favourite)).toList();
        return dice.pick(!favourites.isEmpty() && dice.oneIn(3) ? favourites : scope);
    }

    String comparison() {
        return dice.pick("=", "<>", "<", "<=", ">", ">=", "<", ">");
    }

    String direction() {
        return dice.pick("", "", " DESC", " DESC", " NULLS FIRST", " DESC NULLS LAST");
    }

    String fill(String template, Kind own, List<Term> scope, int depth) {
        Kind any = scope.isEmpty() ? Kind.SMALL : column(scope).kind();
        return HOLE.matcher(template).replaceAll(hole -> {
            if (hole.group(2).equals("<")) {
                return comparison();
            }
            Kind kind = switch (hole.group(2)) {
                case "_" -> own;
                case "?" -> any;
                default -> Kind.valueOf(hole.group(2));
            };
            return Matcher.quoteReplacement(hole.group(1).isEmpty() ? of(kind, scope, depth) : kind.literal(dice));
        });
    }

    private String of(Kind kind, List<Term> scope, int depth) {
        if (kind == Kind.TRUTH && depth >= 0 && !dice.oneIn(4)) {
            return fill(dice.pick(TEMPLATES.get("TRUTH")), kind, scope, depth - 1);
        }
        List<Term> fitting = scope.stream().filter(term -> term.kind() == kind).toList();
        if (depth > 0 || depth == 0 && fitting.isEmpty()) {
            return fill(dice.pick(TEMPLATES.get(dice.oneIn(4) ? "*" : kind.name())), kind, scope, depth - 1);
        }
        return fitting.isEmpty() || dice.oneIn(30)
                ? kind.literal(dice)
                : dice.pick(fitting).sql();
    }
}
