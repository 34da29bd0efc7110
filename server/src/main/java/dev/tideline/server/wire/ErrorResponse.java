package dev.tideline.server.wire;

import dev.tideline.columns.SqlException;

/** How an error reaches the client. */
final class ErrorResponse {
    private ErrorResponse() {}

    static MessageWriter write(MessageWriter out, String severity, SqlException error) {
        return write(out, severity, error, 0);
    }

    /** @param position in the statement, counting from one; 0 if there is none */
    static MessageWriter write(MessageWriter out, String severity, SqlException error, int position) {
        out.begin('E').int8('S').string(severity).int8('V').string(severity);
        out.int8('C').string(error.state().code()).int8('M').string(String.valueOf(error.getMessage()));
        if (position > 0) {
            out.int8('P').string(String.valueOf(position));
        }
        if (Prepared.RESULT_CHANGED.equals(error.getMessage())) {
            // JDBC knows this error by the routine that raises it in PostgreSQL.
            out.int8('R').string("RevalidateCachedQuery");
        }
        return out.int8(0).end();
    }
}
