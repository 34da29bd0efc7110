package dev.tideline.server.gateway;

import dev.tideline.catalog.state.Constraint;
import dev.tideline.catalog.state.Details;
import dev.tideline.columns.PostgresType;
import dev.tideline.columns.Type;
import dev.tideline.columns.Zone;
import dev.tideline.columns.table.Table;
import dev.tideline.plan.function.QuotingFunctions;
import dev.tideline.sql.parse.ExpressionGrammar;
import dev.tideline.sql.syntax.Tokens;
import dev.tideline.sql.tree.ExpressionNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Defaults and checks are kept as text, in which a quoted constant takes its type from a column. So when a column's type changes,
 * they are spelled with the types that they had, as PostgreSQL keeps them.
 */
record KeptMeanings(ColumnChanges columns, Table before, Table after) {
    /** @param zone the one in which the rows are converted */
    static Details.ColumnDefault of(Details.ColumnDefault saved, Type old, Type to, Zone zone) {
        if (readAlike(old, to)
                || !(ExpressionGrammar.expression(new Tokens(saved.text())) instanceof ExpressionNode.StringLiteral)) {
            return saved;
        }
        // To read a text again is to cast it. PostgreSQL would have its user drop the default first.
        return old.equals(Type.TEXT) || old.kind() == Type.Kind.ENUM
                ? new Details.ColumnDefault(saved.text(), saved.dialect(), zone.saved(), saved.constants())
                : new Details.ColumnDefault(
                        saved.text() + castTo(old), saved.dialect(), saved.timeZone(), saved.constants());
    }

    /** Takes one over the columns from before, and gives one over those after. */
    Constraint.Check of(Constraint.Check check) {
        List<Integer> moved = check.columns().stream()
                .map(column ->
                        ColumnChanges.ordinal(after, before.column(column).name()))
                .toList();
        List<String> pieces = new ArrayList<>(check.pieces());
        for (int at = 0; at < moved.size(); at++) {
            Type old = before.column(check.columns().get(at)).declaredType();
            Type now = after.column(moved.get(at)).declaredType();
            // PostgreSQL has no operators for VARCHAR, and so keeps a cast at each use of one.
            if (old.isVarchar() && !now.equals(Type.TEXT)) {
                pieces.set(at + 1, followedBy(castTo(Type.TEXT), pieces.get(at + 1)));
            } else if (old.equals(Type.TEXT) && now.equals(Type.TEXT) && old.isMarkedUnlike(now)) {
                pieces.set(at + 1, followedBy(castTo(old), pieces.get(at + 1)));
            }
        }
        // A constant that its new type cannot read hides those after it, until it has its cast. Each round casts one or
        // more.
        int rounds =
                typesOfConstants(with(check, pieces, check.columns()), before).size();
        for (int round = 0; round < rounds; round++) {
            Constraint.Check old = with(check, pieces, check.columns());
            Map<Integer, Type> now = typesOfConstants(with(check, pieces, moved), after);
            NavigableMap<Integer, Type> lost = new TreeMap<>(typesOfConstants(old, before));
            lost.entrySet().removeIf(had -> readAlike(had.getValue(), now.getOrDefault(had.getKey(), had.getValue())));
            if (lost.isEmpty()) {
                break;
            }
            lost.descendingMap().forEach((end, type) -> insert(castTo(type), end, pieces, check.columns()));
        }
        return with(check, pieces, moved);
    }

    /** The position is one in the whole text. */
    private void insert(String cast, int position, List<String> pieces, List<Integer> named) {
        int piece = 0;
        int offset = position;
        for (; offset > pieces.get(piece).length(); piece++) {
            offset -= pieces.get(piece).length()
                    + QuotingFunctions.delimited(before.column(named.get(piece)).name())
                            .length();
        }
        String text = pieces.get(piece);
        pieces.set(piece, text.substring(0, offset) + followedBy(cast, text.substring(offset)));
    }

    /** A word may follow a quote at once. */
    private static String followedBy(String cast, String rest) {
        return cast + (!rest.isEmpty() && Character.isLetter(rest.charAt(0)) ? " " : "") + rest;
    }

    private Map<Integer, Type> typesOfConstants(Constraint.Check check, Table table) {
        return columns.planner()
                .typesOfConstants(
                        ConstraintChanges.written(check, table),
                        table,
                        columns.write().view().context(columns.request()));
    }

    private static Constraint.Check with(Constraint.Check check, List<String> pieces, List<Integer> named) {
        return new Constraint.Check(
                check.name(), List.copyOf(pieces), named, check.dialect(), check.timeZone(), check.isValidated());
    }

    /** A length or a scale is no part of a constant's type. */
    private static boolean readAlike(Type one, Type other) {
        return one.postgres().oid() == other.postgres().oid();
    }

    private static String castTo(Type type) {
        PostgresType element = type.element().declaredAs();
        // A bare "character" would have one.
        boolean goesByShortName =
                type.element().kind() == Type.Kind.BPCHAR || type.element().kind() == Type.Kind.ENUM;
        return "::" + (goesByShortName ? QuotingFunctions.name(element.shortName()) : element.longName())
                + (type.isArray() ? "[]" : "");
    }
}
