package dev.tideline.sql.tree;

import org.jspecify.annotations.Nullable;

/** A window's frame. Without BETWEEN, it ends at the current row. */
public record FrameClause(Unit unit, Bound start, Bound end, Exclusion exclusion, Span span) {
    public enum Unit {
        ROWS,
        RANGE,
        GROUPS
    }

    public enum Exclusion {
        NO_OTHERS,
        CURRENT_ROW,
        GROUP,
        TIES
    }

    /** Only PRECEDING and FOLLOWING have an offset. */
    public record Bound(Form form, @Nullable ExpressionNode offset) {}

    /** In the order in which they may follow each other. */
    public enum Form {
        UNBOUNDED_PRECEDING,
        PRECEDING,
        CURRENT_ROW,
        FOLLOWING,
        UNBOUNDED_FOLLOWING
    }
}
