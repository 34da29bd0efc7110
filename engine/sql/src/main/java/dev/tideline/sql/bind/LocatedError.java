package dev.tideline.sql.bind;

import dev.tideline.columns.SqlException;
import org.apache.calcite.sql.SqlNode;

/** An error in binding, on its way out with the innermost node that it concerns. */
public final class LocatedError extends RuntimeException {
    private final int line;

    private LocatedError(SqlException error, int line) {
        super(null, error, false, false);
        this.line = line;
    }

    /** A node that the parser made up has no place, so the error is left for the node around it. */
    static RuntimeException at(SqlNode node, SqlException error) {
        int line = node.getParserPosition().getLineNum();
        return line > 0 ? new LocatedError(error, line) : error;
    }

    public SqlException error() {
        return (SqlException) getCause();
    }

    /** Of the respelled text, counting from one. */
    public int line() {
        return line;
    }
}
