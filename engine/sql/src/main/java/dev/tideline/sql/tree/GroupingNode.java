package dev.tideline.sql.tree;

import java.util.List;

/** One element of a GROUP BY. */
public sealed interface GroupingNode extends SyntaxNode {
    /** One key, or any number between parentheses. */
    record Keys(List<ExpressionNode> keys, Span span) implements GroupingNode {}

    record Rollup(List<Keys> members, Span span) implements GroupingNode {}

    record Cube(List<Keys> members, Span span) implements GroupingNode {}

    record GroupingSets(List<GroupingNode> members, Span span) implements GroupingNode {}
}
