package dev.tideline.sql.tree;

import dev.tideline.columns.SqlException;
import org.jspecify.annotations.Nullable;

/**
 * Where a node stands in its statement, in characters from zero.
 *
 * <p>All spans are equal, so that two nodes are equal when they say the same, wherever they stand.
 *
 * @param end just after the node's last character
 * @param caret where an error about the node points: at its operator if it has one, and else at its start
 */
public record Span(int start, int end, int caret) {
    /** For a node that the binder makes up. */
    public static final Span NONE = new Span(-1, -1, -1);

    public boolean isInText() {
        return start >= 0;
    }

    /** The same error, saying that it is here. */
    public SqlException place(SqlException error) {
        return error.at(caret + 1);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Span;
    }

    @Override
    public int hashCode() {
        return 0;
    }
}
