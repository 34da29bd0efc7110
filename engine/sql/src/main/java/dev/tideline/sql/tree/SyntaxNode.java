package dev.tideline.sql.tree;

import java.util.List;

/**
 * Any part of a query. Nodes are immutable, so a tree may be bound many times, by many threads. They are equal when they
 * say the same; to tell two places in the text apart, compare by identity.
 */
public sealed interface SyntaxNode
        permits ExpressionNode, QueryNode, FromNode, GroupingNode, SelectItem, SortItem, WindowNode, CommonTable {
    Span span();

    /** The nodes directly inside this one. */
    default List<SyntaxNode> children() {
        return Children.of(this);
    }
}
