package dev.tideline.server.session;

import dev.tideline.columns.Batch;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;

/** A declared cursor. A FETCH takes rows only as they are sent, so none lies in a portal that may be dropped. */
final class Cursor {
    private final Rows rows;
    private final BlockScope scope;
    /** The last that began to read. */
    private Fetch latest;

    Cursor(Rows rows, BlockScope scope) {
        this.rows = rows;
        this.scope = scope;
    }

    Rows rows() {
        return rows;
    }

    BlockScope scope() {
        return scope;
    }

    /** As in PostgreSQL, it moves the cursor by the whole count, even if the client suspends it and never reads on. */
    Rows fetch(long count) {
        return rows.window(new Fetch(count, true)::next);
    }

    /** For the protocol's Execute, which moves the cursor only by the rows that it sends. */
    Rows rest() {
        return rows.window(new Fetch(Long.MAX_VALUE, false)::next);
    }

    private final class Fetch {
        private final boolean movesByAll;
        private long left;
        private boolean overtaken;
        private boolean hasRows;

        Fetch(long count, boolean movesByAll) {
            this.left = count;
            this.movesByAll = movesByAll;
        }

        Batch next(long limit) {
            if (overtaken) {
                throw new SqlException(SqlState.WRONG_STATE, "a later FETCH has moved the cursor past this one's rows");
            }
            if (left > 0 && latest != this) {
                if (latest != null && latest.movesByAll) {
                    latest.skip();
                }
                latest = this;
            }
            return take(limit);
        }

        private void skip() {
            while (take(Long.MAX_VALUE) != null) {
                overtaken = true;
            }
        }

        private Batch take(long limit) {
            boolean wantsMore = left > 0 && !(movesByAll && hasRows && rows.isPaused());
            Batch batch = wantsMore ? rows.next(Math.min(left, limit)) : null;
            hasRows = true;
            left = batch == null ? 0 : left - batch.size();
            return batch;
        }
    }
}
