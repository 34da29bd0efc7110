package dev.tideline.sql;

import dev.tideline.sql.tree.ExpressionNode.Placeholder;
import dev.tideline.sql.tree.FromNode.Join;
import dev.tideline.sql.tree.QueryNode;
import dev.tideline.sql.tree.QueryNode.Ordered;
import dev.tideline.sql.tree.QueryNode.Select;
import dev.tideline.sql.tree.SyntaxNode;
import java.util.ArrayList;
import java.util.List;

/** The parameters that a result may be computed from, as opposed to those that only choose or order its rows. */
final class ResultParameters {
    private ResultParameters() {}

    static boolean occurIn(QueryNode query) {
        List<SyntaxNode> pending = new ArrayList<>(List.of(query));
        while (!pending.isEmpty()) {
            switch (pending.removeLast()) {
                case Placeholder _ -> {
                    return true;
                }
                case Select select -> {
                    pending.addAll(select.items());
                    pending.addAll(select.from());
                }
                case Join join -> pending.addAll(List.of(join.left(), join.right()));
                case Ordered ordered -> pending.add(ordered.query());
                case SyntaxNode other -> pending.addAll(other.children());
            }
        }
        return false;
    }
}
