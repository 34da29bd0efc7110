package dev.tideline.server.wire;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.wire.Codec;
import dev.tideline.columns.wire.MalformedException;
import dev.tideline.server.resume.QueryTicket;
import dev.tideline.server.resume.Recurrence;
import java.util.List;
import java.util.Optional;

/**
 * A part of a session, which a node tells a client that asked for {@link #EXTENSION}. The client keeps it, and gives it
 * back to another node to go on there. So the client need not know what any statement does to a session.
 */
public sealed interface Memento {
    /** A start-up parameter. A server that does not know it says so, and sends none. */
    String EXTENSION = "_pq_.tideline_resume";

    /** Its value for a connection that only asks how the node is. That may send nothing but Sync, and counts as no session. */
    String PULSE = "pulse";

    /** The message's type, in both directions. */
    char TYPE = 'm';

    /** That of a {@link ReadBegun} from a node, so that a client need decode nothing until a node fails. */
    char TICKET_TYPE = 'k';

    /** An empty message before a ReadyForQuery, for each Sync or Query that was passed over and so gets none of its own. */
    char UNANSWERED_TYPE = 'j';

    /** Apart, since making it takes a tenth of a second that a short command can do without. */
    final class Coding {
        private static final Codec<Memento> CODEC = Codec.of(Memento.class);

        private Coding() {}
    }

    /**
     * The node's own news, before the first ReadyForQuery and before any other when it has changed.
     *
     * @param cluster tells this cluster from another at a similar address
     * @param others where some other nodes take clients, as host:port
     * @param slow whether clients would do better on one of those
     */
    record NodeNews(long cluster, List<String> others, boolean slow) implements Memento {}

    /**
     * Likewise, the session's.
     *
     * @param settings each label that is not at its default, and then its value
     * @param tied whether it holds something that no memento carries, such as a load id
     * @param takenLoadId the one that its last SET went on to take, if any, since a later 40003 must still block it
     */
    record SessionState(List<String> settings, boolean tied, Optional<String> takenLoadId) implements Memento {
        public SessionState(List<String> settings, boolean tied) {
            this(settings, tied, Optional.empty());
        }
    }

    /**
     * Likewise, a prepared statement's, with what the client may have been told of it.
     *
     * @param declared the OIDs of its parameters
     * @param preparedIn the time zone of its quoted times
     */
    record StatementKept(
            String name,
            String text,
            List<Integer> declared,
            Optional<List<Integer>> inferred,
            Optional<List<ResultHeading>> result,
            boolean hasFailed,
            Optional<String> preparedIn)
            implements Memento {}

    /** What a driver remembers of a column. */
    record ResultHeading(String name, int oid, int modifier) {}

    record StatementGone(String name) implements Memento {}

    /** Before a read's first row. Given back, it applies to the next read, if that comes before a ReadyForQuery. */
    record ReadBegun(QueryTicket ticket, Recurrence recurrence, int backendPid) implements Memento {}

    static Memento read(WireMessage message) {
        try {
            Memento memento = Coding.CODEC.decode(message.body());
            if (memento != null) {
                return memento;
            }
        } catch (MalformedException _) {
            // Reported below, like a null.
        }
        throw new SqlException(SqlState.PROTOCOL_VIOLATION, "a memento is damaged, or from a later build");
    }

    default WireMessage message() {
        return new WireMessage(TYPE, Coding.CODEC.encode(this));
    }

    default void write(MessageWriter out) {
        out.begin(this instanceof ReadBegun ? TICKET_TYPE : TYPE)
                .bytes(Coding.CODEC.encode(this))
                .end();
    }
}
