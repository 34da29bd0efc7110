package dev.tideline.sql.tree;

import org.jspecify.annotations.Nullable;

/**
 * One key of an ORDER BY.
 *
 * @param nullsFirst as written, or else whether it descends
 * @param operator the one after USING
 */
public record SortItem(
        ExpressionNode value,
        boolean descending,
        boolean nullsFirst,
        @Nullable String operator,
        Span span) implements SyntaxNode {
    public static SortItem ascending(ExpressionNode value) {
        return new SortItem(value, false, false, null, value.span());
    }
}
