package dev.tideline.sql.bind;

import dev.tideline.columns.DeepStack;
import dev.tideline.columns.table.RelationName;
import dev.tideline.sql.tree.ExpressionNode.FunctionCall;
import dev.tideline.sql.tree.QueryNode;
import dev.tideline.sql.tree.TreeCopy;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Settles which calls mean a user's aggregate, before any is bound, and spells those {@code public.name}. The binder takes all
 * others for built-ins. So a new built-in cannot take an aggregate's calls, nor a new aggregate those of a stored text.
 */
public final class UserAggregates {
    private static final String PREFIX = RelationName.PUBLIC + ".";

    private UserAggregates() {}

    /**
     * For a statement's own text. No aggregate can be made with a built-in's name, so one that has such a name is the older, and
     * keeps it. Empty if the tree stays as it is.
     */
    public static Optional<TreeCopy> inStatement(QueryNode tree, Namespace names, Predicate<String> exists) {
        DeepStack.requireRoom();
        Map<String, Boolean> known = new HashMap<>();
        return qualifying(
                tree,
                call -> call.isBare()
                        && known.computeIfAbsent(
                                call.name(),
                                name -> AggregateCalls.isBuiltIn(name)
                                        ? names.hidesFunction(name)
                                        : exists.test(name)));
    }

    /** A view has only the aggregates that it called when it was made. */
    static QueryNode inView(QueryNode tree, Namespace.View view) {
        if (view.aggregates().isEmpty()) {
            return tree;
        }
        return qualifying(tree, call -> view.aggregates().containsKey(call.name()) && call.isBare())
                .map(copy -> copy.of(tree))
                .orElse(tree);
    }

    /** Whether one of the system's own functions has the name. */
    public static boolean isBuiltIn(String name, Namespace names) {
        return AggregateCalls.isBuiltIn(name) || CatalogCalls.has(name, names);
    }

    /** The user's aggregate that a call names, if any. */
    static Optional<String> nameIn(FunctionCall call) {
        return call.name().startsWith(PREFIX) ? Optional.of(call.name().substring(PREFIX.length())) : Optional.empty();
    }

    private static Optional<TreeCopy> qualifying(QueryNode tree, Predicate<FunctionCall> isUsers) {
        return Syntax.count(tree, node -> node instanceof FunctionCall call && isUsers.test(call)) == 0
                ? Optional.empty()
                : Optional.of(
                        new TreeCopy(call -> isUsers.test(call) ? call.named(PREFIX + call.name(), false) : call));
    }
}
