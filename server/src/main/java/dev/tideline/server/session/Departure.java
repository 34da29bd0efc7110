package dev.tideline.server.session;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Stops a write that waits on a node which has turned slow, so that a {@link StandIn} can begin it again. To the statement that
 * is a cancel, which ends it only while nothing is saved. It belongs to the session's thread.
 */
public final class Departure {
    /** Either the write's tag, or the request to begin again with. */
    sealed interface Result {}

    record Written(String tag) implements Result {}

    record Left(Request request) implements Result {}

    private @Nullable BooleanSupplier isWanted;
    private @Nullable KeptCopy copy;
    private volatile boolean isLeaving;

    /** @param canRepeat false once the statement has done something that a second run would not do again */
    Result write(Request request, StandIn.Here here, BooleanSupplier wanted, BooleanSupplier canRepeat)
            throws IOException {
        BooleanSupplier canLeave = () -> (copy == null || copy.canRewind()) && canRepeat.getAsBoolean();
        isWanted = () -> canLeave.getAsBoolean() && wanted.getAsBoolean();
        try {
            return new Written(here.write(request));
        } catch (SqlException failure) {
            if (!isLeaving || failure.state() != SqlState.CANCELLED || !canLeave.getAsBoolean()) {
                throw failure;
            }
            return new Left(Optional.ofNullable(copy)
                    .map(kept -> request.withData(kept.rewound()))
                    .orElse(request));
        } finally {
            isWanted = null;
            copy = null;
            isLeaving = false;
        }
    }

    /** A COPY FROM must read its client's data through this. */
    public InputStream keeping(InputStream data) {
        if (isWanted == null) {
            return data;
        }
        copy = new KeptCopy(data, this::check);
        return copy;
    }

    void decideBeforeWaiting() {
        if (!isLeaving && isWanted != null && isWanted.getAsBoolean()) {
            isLeaving = true;
        }
    }

    /** From any thread. */
    boolean isLeaving() {
        return isLeaving;
    }

    void check() {
        if (isLeaving) {
            throw new SqlException(SqlState.CANCELLED, "canceling statement, since its node has turned slow");
        }
    }
}
