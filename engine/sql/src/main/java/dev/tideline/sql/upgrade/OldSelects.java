package dev.tideline.sql.upgrade;

import dev.tideline.sql.tree.ExpressionNode;
import dev.tideline.sql.tree.GroupingNode;
import dev.tideline.sql.tree.QueryNode;
import dev.tideline.sql.tree.SelectItem;
import dev.tideline.sql.tree.Span;
import org.jspecify.annotations.Nullable;

/** Spells what two forms meant up to 0171020f. */
public final class OldSelects {
    private static final String ROW = "row";

    private OldSelects() {}

    /** A subquery that starts with a star gave its output no name, and {@code GROUP BY ROW(...)} was a list of keys. */
    public static String respelled(String query, boolean hasOldGrammar) {
        TextEdits text = new TextEdits(query, hasOldGrammar);
        for (SelectItem item : text.find(SelectItem.class)) {
            if (item.alias() == null && isNamedByStar(item.value())) {
                text.enclose(item.span(), "", " AS \"?column?\"");
            }
        }
        for (GroupingNode.Keys keys : text.find(GroupingNode.Keys.class)) {
            int start = keys.span().start();
            if (keys.keys().size() == 1
                    && keys.keys().getFirst() instanceof ExpressionNode.Row
                    && query.regionMatches(true, start, ROW, 0, ROW.length())) {
                text.enclose(new Span(start, start + ROW.length(), start), "/* ", " */");
            }
        }
        return text.edited();
    }

    private static boolean isNamedByStar(@Nullable ExpressionNode node) {
        return switch (node) {
            case ExpressionNode.Subquery subquery -> startsWithStar(subquery.query());
            case ExpressionNode.Cast cast -> isNamedByStar(cast.value());
            case ExpressionNode.Case choice -> isNamedByStar(choice.otherwise());
            case ExpressionNode.Subscript subscript -> isNamedByStar(subscript.value());
            case ExpressionNode.Slice slice -> isNamedByStar(slice.value());
            case ExpressionNode.Collate collate -> isNamedByStar(collate.value());
            case null, default -> false;
        };
    }

    private static boolean startsWithStar(QueryNode query) {
        return switch (query) {
            case QueryNode.Select select ->
                !select.items().isEmpty() && select.items().getFirst().value() instanceof ExpressionNode.Star;
            case QueryNode.ValuesList _ -> false;
            case QueryNode.SetOperation operation -> startsWithStar(operation.left());
            case QueryNode.With with -> startsWithStar(with.body());
            case QueryNode.Ordered ordered -> startsWithStar(ordered.query());
            case QueryNode.Locking locking -> startsWithStar(locking.query());
        };
    }
}
