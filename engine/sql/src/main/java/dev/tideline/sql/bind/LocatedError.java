package dev.tideline.sql.bind;

import dev.tideline.columns.SqlException;
import dev.tideline.sql.tree.Span;

/** An error in binding, on its way out with the innermost node that it concerns. */
public final class LocatedError extends RuntimeException {
    private final transient Span span;

    private LocatedError(SqlException error, Span span) {
        super(null, error, false, false);
        this.span = span;
    }

    /** A node that the binder made up has no place, so the error is left for the node around it. */
    static RuntimeException at(Span span, SqlException error) {
        return span.isInText() ? new LocatedError(error, span) : error;
    }

    public SqlException error() {
        return (SqlException) getCause();
    }

    public SqlException placed() {
        return span.place(error());
    }
}
