package dev.tideline.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tideline.columns.Column;
import dev.tideline.server.session.BoundsReport;
import dev.tideline.server.session.Client;
import dev.tideline.server.wire.Founder;
import dev.tideline.server.wire.WireMessage;
import dev.tideline.server.wire.WireType;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.SocketTimeoutException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A small client that hands over each row as it arrives. The JDBC driver cannot: it either holds all
 * rows until the end and drops them on an error, or pays a round trip for each.
 */
public final class StreamingClient implements AutoCloseable {
    /** How long a login waits on a silent node, if there are others to try. */
    public static final Duration BRIEFLY = Duration.ofSeconds(10);

    /** The same, if there are none. */
    public static final Duration PATIENTLY = Duration.ofSeconds(60);

    /** Hears what a query returns. Values are in PostgreSQL's text forms, or null. */
    public interface Listener {
        void row(String[] values);

        default void columns(List<String> names) {}

        /** For a listener that wants the types too. */
        default void described(List<Column> columns) {
            columns(columns.stream().map(Column::name).toList());
        }

        default void notice(String message) {}

        /** How far the query has got. Only a session that has set {@code tideline.progress} hears this. */
        default void progress(String sentence) {}

        /** What is known of the rows that wait. It needs {@code tideline.bounds} as well. */
        default void bounds(BoundsReport report) {}

        /** One line of a COPY TO. */
        default void copied(byte[] line) {}

        /** A statement's result is final, or its write is saved. */
        default void completed(String tag) {}
    }

    /** An error that the node sent. */
    public static final class NodeError extends SQLException {
        private final int position;
        private final boolean fatal;

        private NodeError(Map<Character, String> fields) {
            super(fields.get('M'), fields.get('C'));
            this.position = Integer.parseInt(fields.getOrDefault('P', "0"));
            this.fatal = "FATAL".equals(fields.get('S'));
        }

        /** Whether the node hangs up after it. */
        boolean isFatal() {
            return fatal;
        }

        /** In characters of the text that was sent, from one. Zero means nowhere in particular. */
        public int position() {
            return position;
        }
    }

    private final WireConnection connection;

    public StreamingClient(String url) throws SQLException {
        this(url, PATIENTLY);
    }

    /** @param patience with each step of the login. A frozen node's kernel still takes connections. */
    public StreamingClient(String url, Duration patience) throws SQLException {
        this.connection = new WireConnection(url, patience, Map.of());
    }

    /** Has a seed found its cluster. The node gives up by itself before this client would. */
    public static void foundCluster(String url) throws SQLException {
        new WireConnection(url, PATIENTLY.multipliedBy(3), Map.of(Founder.PARAMETER, "on")).close();
    }

    /** From now on, a node that says nothing for so long counts as lost. For statements that are known to be short. */
    public void limitSilence(Duration limit) throws SQLException {
        connection.whenQuiet(limit, () -> {
            throw new SocketTimeoutException("Read timed out");
        });
    }

    /** Runs one or more statements. Returns only if all are final or saved; rows heard before an exception are still true. */
    public void run(String sql, Listener listener) throws SQLException {
        run(connection, sql, listener);
    }

    /** Runs statements whose rows do not matter. */
    public void run(String sql) throws SQLException {
        run(sql, _ -> {});
    }

    /** Whether more has already arrived, so that a listener may put off flushing its own output. */
    public boolean hasMoreReady() {
        return connection.hasBytesReady();
    }

    /** Asks the node to stop the running statement. From any thread. */
    public void cancel() throws IOException {
        connection.cancel();
    }

    public boolean isClosed() {
        return connection.isClosed();
    }

    @Override
    public void close() {
        connection.close();
    }

    static void run(MessagePipe node, String sql, Listener listener) throws SQLException {
        SQLException failure = null;
        try {
            node.send(text('Q', sql), true);
            for (WireMessage message = node.next(); message.type() != 'Z'; message = node.next()) {
                switch (message.type()) {
                    case 'D' -> listener.row(values(message));
                    case 'T' -> listener.described(columns(message));
                    case 'd' -> listener.copied(message.rest());
                    case 'C' -> listener.completed(message.string());
                    case 'N' -> pass(error(message), listener);
                    case 'E' -> failure = error(message);
                    case 'G' -> node.send(text('f', "this client sends no data; use ./tideline load"), true);
                    default -> {}
                }
            }
        } catch (UncheckedIOException listenerFailed) {
            node.hangUp();
            throw failure != null ? failure : WireConnection.lost(listenerFailed);
        } catch (SQLException lost) {
            throw failure != null ? failure : lost;
        }
        if (failure != null) {
            throw failure;
        }
    }

    private static WireMessage text(char type, String text) {
        return new WireMessage(type, (text.replace('\0', ' ') + '\0').getBytes(UTF_8));
    }

    private static String[] values(WireMessage row) {
        String[] values = new String[row.int16()];
        for (int i = 0; i < values.length; i++) {
            values[i] = row.textValue();
        }
        return values;
    }

    private static void pass(SQLException notice, Listener listener) {
        if (Client.PROGRESS.equals(notice.getSQLState())) {
            listener.progress(notice.getMessage());
        } else if (Client.BOUNDS.equals(notice.getSQLState())) {
            listener.bounds(BoundsReport.parse(notice.getMessage()));
        } else {
            listener.notice(notice.getMessage());
        }
    }

    private static List<Column> columns(WireMessage description) {
        List<Column> columns = new ArrayList<>();
        for (int left = description.int16(); left > 0; left--) {
            String name = description.string();
            description.bytes(Integer.BYTES + Short.BYTES); // Its table and number there.
            int oid = description.int32();
            description.int16(); // Its size.
            columns.add(new Column(name, WireType.described(oid, description.int32()), true));
            description.int16(); // Its format.
        }
        return columns;
    }

    static NodeError error(WireMessage received) {
        WireMessage message = new WireMessage(received.type(), received.body());
        Map<Character, String> fields = new HashMap<>();
        for (char field = message.character(); field != 0; field = message.character()) {
            fields.put(field, message.string());
        }
        return new NodeError(fields);
    }
}
