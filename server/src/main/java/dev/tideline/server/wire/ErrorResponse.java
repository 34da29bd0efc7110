package dev.tideline.server.wire;

import dev.tideline.columns.SqlException;

/** How an error reaches the client. */
public final class ErrorResponse {
    private ErrorResponse() {}

    static MessageWriter write(MessageWriter out, String severity, SqlException error) {
        return write(out, severity, error, 0);
    }

    /** The last words of a connection, for a code that need not be a node's. */
    public static void fatal(MessageWriter out, String code, String message) {
        begin(out, "FATAL", code, message).int8(0).end().flush();
    }

    private static MessageWriter begin(MessageWriter out, String severity, String code, String message) {
        out.begin('E').int8('S').string(severity).int8('V').string(severity);
        return out.int8('C').string(code).int8('M').string(message);
    }

    /** @param position in the statement, counting from one; 0 if there is none */
    static MessageWriter write(MessageWriter out, String severity, SqlException error, int position) {
        begin(out, severity, error.state().code(), String.valueOf(error.getMessage()));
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
