package dev.tideline.sql.tree;

import org.jspecify.annotations.Nullable;

/** One entry of a select list. */
public record SelectItem(ExpressionNode value, @Nullable String alias, Span span) implements SyntaxNode {}
