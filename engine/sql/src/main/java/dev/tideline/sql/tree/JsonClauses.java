package dev.tideline.sql.tree;

import dev.tideline.sql.tree.ExpressionNode.NamedArgument;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What may follow the path in JSON_EXISTS, JSON_VALUE or JSON_QUERY.
 *
 * @param passing the path's variables
 */
public record JsonClauses(
        List<NamedArgument> passing,
        @Nullable TypeNode returning,
        Wrapper wrapper,
        boolean omitsQuotes,
        @Nullable Behavior onEmpty,
        @Nullable Behavior onError) {
    public enum Wrapper {
        NONE,
        CONDITIONAL,
        UNCONDITIONAL
    }

    /** Only DEFAULT has a value. */
    public record Behavior(Outcome outcome, @Nullable ExpressionNode value) {}

    public enum Outcome {
        ERROR,
        NULL,
        TRUE,
        FALSE,
        UNKNOWN,
        EMPTY_ARRAY,
        EMPTY_OBJECT,
        DEFAULT
    }
}
