package dev.tideline.cli.client;

import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** As {@link StreamingClient}, on a {@link RoamingSession}. After a lost write it goes on with the next statement. */
public final class RoamingClient implements AutoCloseable {
    private final NodePulses pulses = new NodePulses();
    private final RoamingSession session;
    private boolean hasRun;

    /** Starts at the first node that takes the connection. */
    public RoamingClient(List<String> urls) throws SQLException {
        this(urls, RoamingSession.LONGEST_SILENCE);
    }

    RoamingClient(List<String> urls, Duration longestSilence) throws SQLException {
        // Exports read the rows' texts, whatever a role's default style is.
        this.session = new RoamingSession(urls, Map.of("DateStyle", "ISO"), true, pulses, longestSilence);
    }

    /** As {@link StreamingClient#run}. */
    public void run(String sql, StreamingClient.Listener listener) throws SQLException {
        session.replaceNodeIfGone();
        // A command with one short statement needs no pulse.
        if (hasRun) {
            session.steer();
        }
        hasRun = true;
        StreamingClient.run(session, sql, listener);
    }

    /** For a listener that can take rows back. A result that moves is then described again, and comes from its first row. */
    public void repeatWholeResults() {
        session.repeatWholeReplies();
    }

    /** The node that the last statement went to. */
    public String url() {
        return session.url();
    }

    /** Stops the running statement, from any thread. */
    public void cancel() {
        session.cancel();
    }

    /** Likewise, for a node that does not listen. */
    public void hangUp() {
        session.hangUp();
    }

    public boolean hasMoreReady() {
        return session.hasBytesReady();
    }

    /** Whether the connection is lost, and the session cannot go on with another. */
    public boolean isStranded() {
        return session.isStranded();
    }

    @Override
    public void close() {
        session.close();
        pulses.close();
    }
}
