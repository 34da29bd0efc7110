package dev.tideline.cli.client;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.server.resume.DeliveredRows;
import dev.tideline.server.resume.Recurrence;
import dev.tideline.server.wire.Memento;
import dev.tideline.server.wire.WireMessage;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * How much of the reply to one {@link OpenRequest} the client has had. When the request is sent to another node, that much
 * of the new reply is left out. Only the client can know this, since rows may be lost on the way.
 */
final class ReplySoFar implements AutoCloseable {
    private static final Path FOLDER = Path.of(System.getProperty("java.io.tmpdir"));

    /** Messages other than rows and notices: those passed on, and those that the current node has sent. */
    private int framesPassed;

    private int framesSeen;
    private long digestPassed;
    private long digestSeen;

    /** Likewise, the frames that end a result. */
    private int endsPassed;

    private int endsSeen;
    private boolean hasFailed;
    private Memento.@Nullable ReadBegun read;

    /** Of the first result that has not ended. Null until it has a row. */
    private @Nullable DeliveredRows rows;

    private char rowType = 'D';

    /** Whether the message is news to the client. Throws 58000 if the replies cannot be joined. */
    boolean admit(WireMessage message) {
        return switch (message.type()) {
            case 'D', 'd' -> endsSeen == endsPassed && admitRow(message);
            case 'N', 'S', 'A' -> true;
            case 'E' -> {
                hasFailed = true;
                yield true;
            }
            default -> admitFrame(message);
        };
    }

    void begun(Memento.ReadBegun latest) {
        if (rows == null && endsSeen == endsPassed) {
            read = latest;
        }
    }

    /** A row that was held back and may now go, or null. Take them all before the next message. */
    @Nullable
    WireMessage release() {
        byte[] row = rows == null ? null : rows.release();
        return row == null ? null : new WireMessage(rowType, row);
    }

    /** @param isComplete whether nothing more can be added to the request */
    boolean canGoOn(OpenRequest.Content request, boolean isComplete) {
        boolean hasShownNothing = rows == null && endsPassed == 0;
        return !hasFailed && (hasShownNothing || (request.queries() <= 1 && isComplete && !request.takesSomeRows()));
    }

    boolean isSureToResume() {
        return rows == null || rows.isSureToResume();
    }

    /** Returns the ticket that the next node needs. If no rows are to be matched, any later snapshot will do. */
    Optional<WireMessage> startOver() {
        framesSeen = 0;
        digestSeen = 0;
        endsSeen = 0;
        if (rows == null) {
            read = null;
            return Optional.empty();
        }
        rows.startOver();
        return Optional.ofNullable(read).map(Memento::message);
    }

    @Override
    public void close() {
        if (rows != null) {
            rows.close();
            rows = null;
        }
    }

    private boolean admitRow(WireMessage row) {
        if (rows == null) {
            rows = new DeliveredRows(read == null ? Recurrence.MAYBE_SAME_START : read.recurrence(), FOLDER);
            rowType = row.type();
        }
        return rows.admit(row.body(), 0, row.body().length);
    }

    private boolean admitFrame(WireMessage frame) {
        boolean endsResult = frame.type() == 'C' || frame.type() == 'c' || frame.type() == 's';
        // A tag counts rows, which a later snapshot may change. Descriptions must not differ.
        digestSeen = 1_000_003 * digestSeen + (endsResult ? 0 : Arrays.hashCode(frame.body())) + frame.type();
        endsSeen += endsResult ? 1 : 0;
        if (++framesSeen <= framesPassed) {
            if (framesSeen == framesPassed && digestSeen != digestPassed) {
                throw new SqlException(
                        SqlState.UNREACHABLE,
                        "The statement lost its node, and its columns have changed since. Run it again.");
            }
            return false;
        }
        if (endsResult) {
            if (rows != null) {
                rows.finish();
            }
            close();
            read = null;
        }
        framesPassed = framesSeen;
        digestPassed = digestSeen;
        endsPassed = endsSeen;
        return true;
    }
}
