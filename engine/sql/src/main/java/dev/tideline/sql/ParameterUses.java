package dev.tideline.sql;

import dev.tideline.sql.tree.ExpressionNode.Between;
import dev.tideline.sql.tree.ExpressionNode.Over;
import dev.tideline.sql.tree.ExpressionNode.Placeholder;
import dev.tideline.sql.tree.ExpressionNode.SubqueryTest;
import dev.tideline.sql.tree.QueryNode.Ordered;
import dev.tideline.sql.tree.QueryNode.Select;
import dev.tideline.sql.tree.SortItem;
import dev.tideline.sql.tree.SyntaxNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The order in which PostgreSQL meets a statement's parameters, which is neither that of the text nor that of binding. */
final class ParameterUses {
    private final Map<Integer, Integer> ranks = new HashMap<>();
    private final Set<Integer> comparedTwice = new HashSet<>();
    private final List<SyntaxNode> windows = new ArrayList<>();

    ParameterUses(SyntaxNode query) {
        visit(query);
    }

    /** @param occurrence counts the {@code $n} in the text, from zero */
    int rank(int occurrence) {
        return ranks.getOrDefault(occurrence, Integer.MAX_VALUE);
    }

    /** Whether it is the operand of BETWEEN, and so has several uses though it is written once. */
    boolean isComparedTwice(int occurrence) {
        return comparedTwice.contains(occurrence);
    }

    private void visit(SyntaxNode node) {
        switch (node) {
            case null -> {}
            case Placeholder parameter -> ranks.putIfAbsent(parameter.occurrence(), ranks.size());
            case Select select -> visit(select, List.of());
            case Ordered ordered
            when ordered.query() instanceof Select select -> {
                visit(select, ordered.keys());
                visit(ordered.offset());
                visit(ordered.limit());
            }
            // A subquery comes before the value that is sought in it.
            case SubqueryTest test -> test.children().reversed().forEach(this::visit);
            case Over over -> {
                visit(over.call());
                windows.add(over.window());
            }
            default -> {
                if (node instanceof Between between && between.value() instanceof Placeholder operand) {
                    comparedTwice.add(operand.occurrence());
                }
                node.children().forEach(this::visit);
            }
        }
    }

    private void visit(Select select, List<SortItem> order) {
        int outerWindows = windows.size();
        select.from().forEach(this::visit);
        select.distinctOn().forEach(this::visit);
        select.items().forEach(this::visit);
        visit(select.where());
        visit(select.having());
        order.forEach(this::visit);
        select.groupBy().forEach(this::visit);
        select.windows().forEach(named -> visit(named.window()));
        while (windows.size() > outerWindows) {
            visit(windows.remove(outerWindows));
        }
    }
}
