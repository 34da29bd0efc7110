package dev.tideline.sql.tree;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One query of a WITH.
 *
 * @param columns new names for its first few columns
 * @param key what USING KEY lists
 */
public record CommonTable(
        String name,
        List<String> columns,
        List<ExpressionNode> key,
        QueryNode query,
        @Nullable Search search,
        @Nullable Cycle cycle,
        Span span)
        implements SyntaxNode {
    /** {@code SEARCH DEPTH FIRST BY columns SET orderColumn}, or BREADTH. */
    public record Search(boolean depthFirst, List<String> columns, String orderColumn, Span span) {}

    /**
     * {@code CYCLE columns SET markColumn [TO a DEFAULT b] USING pathColumn}.
     *
     * @param marks a and b, or nothing
     */
    public record Cycle(
            List<String> columns, String markColumn, List<ExpressionNode> marks, String pathColumn, Span span) {}
}
