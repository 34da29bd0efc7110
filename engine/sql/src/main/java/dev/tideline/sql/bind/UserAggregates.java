package dev.tideline.sql.bind;

import dev.tideline.columns.DeepStack;
import dev.tideline.columns.table.RelationName;
import dev.tideline.sql.tree.ExpressionNode.FunctionCall;
import dev.tideline.sql.tree.ExpressionNode.FunctionCall.Body;
import dev.tideline.sql.tree.QueryNode;
import dev.tideline.sql.tree.TreeCopy;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Settles which calls mean a user's aggregate, before any is bound, and spells those {@code public.name}. The binder takes all
 * others for built-ins, unless they are marked here as calls of a user's function. So a new built-in cannot take an aggregate's calls, nor a new aggregate those of a stored text.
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
        return settling(
                tree,
                call -> call.isBare()
                        && known.computeIfAbsent(
                                call.name(),
                                name -> AggregateCalls.isBuiltIn(name) ? names.hidesFunction(name) : exists.test(name)),
                name -> isBuiltIn(name, names) ? List.of() : names.functions(name));
    }

    /** A view has only the aggregates and functions that it called when it was made. */
    static QueryNode inView(QueryNode tree, Namespace.View view) {
        return inStored(tree, view.inside(), view.aggregates()::containsKey);
    }

    public static QueryNode inStored(QueryNode tree, Namespace inside, Predicate<String> isAggregate) {
        return settling(tree, call -> call.isBare() && isAggregate.test(call.name()), inside::functions)
                .map(copy -> copy.of(tree))
                .orElse(tree);
    }

    /** Whether one of the system's own functions has the name. */
    public static boolean isBuiltIn(String name, Namespace names) {
        return AggregateCalls.isBuiltIn(name)
                || JsonRecords.has(name)
                || name.equals(Crosstab.NAME)
                || CatalogCalls.has(name, names);
    }

    /** The user's aggregate that a call names, if any. */
    static Optional<String> nameIn(FunctionCall call) {
        return call.body() == Body.NONE && call.name().startsWith(PREFIX)
                ? Optional.of(call.name().substring(PREFIX.length()))
                : Optional.empty();
    }

    private static Optional<TreeCopy> settling(
            QueryNode tree, Predicate<FunctionCall> isAggregate, Function<String, List<SqlFunction>> functions) {
        Map<String, List<SqlFunction>> known = new HashMap<>();
        Function<FunctionCall, Optional<FunctionCall>> settled = call -> {
            if (isAggregate.test(call)) {
                return Optional.of(call.named(PREFIX + call.name(), false));
            }
            boolean mayBeUsers = call.isBare() || call.name().contains(".");
            List<SqlFunction> meant = mayBeUsers ? known.computeIfAbsent(call.name(), functions) : List.of();
            return meant.isEmpty()
                    ? Optional.empty()
                    : Optional.of(
                            call.ofUsers(meant.stream().anyMatch(SqlFunction::hasQuery) ? Body.QUERY : Body.FORMULA));
        };
        return Syntax.count(
                                tree,
                                node -> node instanceof FunctionCall call
                                        && settled.apply(call).isPresent())
                        == 0
                ? Optional.empty()
                : Optional.of(new TreeCopy(node ->
                        node instanceof FunctionCall call ? settled.apply(call).orElse(call) : node));
    }
}
