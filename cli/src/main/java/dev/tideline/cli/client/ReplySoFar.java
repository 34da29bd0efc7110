package dev.tideline.cli.client;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.server.resume.DeliveredRows;
import dev.tideline.server.resume.Recurrence;
import dev.tideline.server.wire.Memento;
import dev.tideline.server.wire.WireMessage;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * How much of the reply to one {@link OpenRequest} the client has had. When the request is sent to another node, that much
 * of the new reply is left out. Only the client can know this, since rows may be lost on the way.
 */
final class ReplySoFar implements AutoCloseable {
    private static final Path FOLDER = Path.of(System.getProperty("java.io.tmpdir"));
    private static final long MOST_FIRST_BYTES = 1 << 20;
    private static final int BYTES_PER_ROW = 24;

    /** Messages other than rows and notices: those passed on, and those that the current node has sent. */
    private int framesPassed;

    private int framesSeen;
    private long digestPassed;
    private long digestSeen;

    /** Likewise, the frames that end a result. */
    private int endsPassed;

    private int endsSeen;
    private boolean hasFailed;
    private int requestsAnswered = 1;
    private @Nullable WireMessage ticket;

    /** Of the first result that has not ended, while they are few. Most results need never be fingerprinted. */
    private final List<byte[]> firstRows = new ArrayList<>();

    private long firstBytes;

    /** Likewise, once they are many, or their node has been left. */
    private @Nullable DeliveredRows rows;

    private char rowType = 'D';

    private final boolean clientStartsOver;
    private boolean hasForgottenRows;

    /** @param clientStartsOver whether it can drop a result that is described anew, so that no row need be remembered */
    ReplySoFar(boolean clientStartsOver) {
        this.clientStartsOver = clientStartsOver;
    }

    /** Whether the message is news to the client. Throws 58000 if the replies cannot be joined. */
    boolean admit(WireMessage message) {
        return switch (message.type()) {
            case 'D', 'd' -> endsSeen == endsPassed && admitRow(message);
            case 'N', 'S', 'A' -> true;
            case Memento.TICKET_TYPE -> {
                ticket = !hasRows() && endsSeen == endsPassed ? message : ticket;
                yield false;
            }
            case 'E' -> {
                hasFailed = true;
                yield true;
            }
            default -> admitFrame(message);
        };
    }

    /** A row that was held back and may now go, or null. Take them all before the next message. */
    @Nullable
    WireMessage release() {
        byte[] row = rows == null ? null : rows.release();
        return row == null ? null : new WireMessage(rowType, row);
    }

    /** @param isComplete whether nothing more can be added to the request */
    boolean canGoOn(OpenRequest.Content request, boolean isComplete) {
        boolean hasShownNothing = !hasRows() && endsPassed == 0;
        return !hasFailed && (hasShownNothing || (isComplete && request.resumesMidway()));
    }

    /** The node has passed over a Sync or a Query, so this reply is the next request's too. */
    void noteUnanswered() {
        requestsAnswered++;
    }

    int requestsAnswered() {
        return requestsAnswered;
    }

    boolean isSureToResume() {
        return !hasRows() || clientStartsOver || fingerprinted().isSureToResume();
    }

    /** Returns the ticket that the next node needs. If no rows are to be matched, any later snapshot will do. */
    Optional<WireMessage> startOver() {
        requestsAnswered = 1;
        framesSeen = 0;
        digestSeen = 0;
        endsSeen = 0;
        if (!hasRows()) {
            ticket = null;
            return Optional.empty();
        }
        if (clientStartsOver) {
            framesPassed = 0;
            digestPassed = 0;
            endsPassed = 0;
        } else {
            fingerprinted().startOver();
        }
        return read().map(Memento::message);
    }

    @Override
    public void close() {
        firstRows.clear();
        firstBytes = 0;
        hasForgottenRows = false;
        if (rows != null) {
            rows.close();
            rows = null;
        }
    }

    private boolean admitRow(WireMessage row) {
        if (clientStartsOver) {
            hasForgottenRows = true;
            return true;
        }
        rowType = row.type();
        if (rows == null && firstBytes + row.body().length < MOST_FIRST_BYTES) {
            firstRows.add(row.body());
            firstBytes += row.body().length + BYTES_PER_ROW;
            return true;
        }
        return fingerprinted().admit(row.body(), 0, row.body().length);
    }

    private boolean hasRows() {
        return hasForgottenRows || rows != null || !firstRows.isEmpty();
    }

    /** Without a ticket, the next run reads a later snapshot, and will do only if it begins alike. */
    private DeliveredRows fingerprinted() {
        if (rows == null) {
            rows = new DeliveredRows(
                    read().map(Memento.ReadBegun::recurrence).orElse(Recurrence.MAYBE_SAME_START), FOLDER);
            for (byte[] row : firstRows) {
                rows.admit(row, 0, row.length);
            }
            firstRows.clear();
        }
        return rows;
    }

    private Optional<Memento.ReadBegun> read() {
        return Optional.ofNullable(ticket).map(Memento::read).map(Memento.ReadBegun.class::cast);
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
            ticket = null;
        }
        framesPassed = framesSeen;
        digestPassed = digestSeen;
        endsPassed = endsSeen;
        return true;
    }
}
