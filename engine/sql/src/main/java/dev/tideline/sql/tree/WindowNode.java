package dev.tideline.sql.tree;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What follows OVER, or AS in a WINDOW clause.
 *
 * @param base the named window that it starts from
 * @param isBareName {@code OVER w}, which unlike {@code OVER (w)} takes that window's frame too
 */
public record WindowNode(
        @Nullable String base,
        boolean isBareName,
        List<ExpressionNode> partition,
        List<SortItem> order,
        @Nullable FrameClause frame,
        Span span)
        implements SyntaxNode {}
