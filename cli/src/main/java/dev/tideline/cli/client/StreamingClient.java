package dev.tideline.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.ongres.scram.client.ScramClient;
import com.ongres.scram.common.exception.ScramException;
import com.ongres.scram.common.util.TlsServerEndpoint;
import dev.tideline.columns.Column;
import dev.tideline.server.session.BoundsReport;
import dev.tideline.server.session.Client;
import dev.tideline.server.wire.ClientTls;
import dev.tideline.server.wire.Founder;
import dev.tideline.server.wire.MessageReader;
import dev.tideline.server.wire.MessageWriter;
import dev.tideline.server.wire.WireMessage;
import dev.tideline.server.wire.WireType;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.security.cert.X509Certificate;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLSocket;

/**
 * A small client that hands over each row as it arrives. The JDBC driver cannot: it either holds all
 * rows until the end and drops them on an error, or pays a round trip for each.
 */
public final class StreamingClient implements AutoCloseable {
    /** How long a login waits on a silent node, if there are others to try. */
    public static final Duration BRIEFLY = Duration.ofSeconds(10);

    /** The same, if there are none. */
    public static final Duration PATIENTLY = Duration.ofSeconds(60);

    private static final int CONNECT_MILLIS = 10_000;
    private static final int LOGGED_IN = 0;
    private static final int SASL = 10;
    private static final int VERSION_3 = 3 << 16;
    private static final int CANCEL_REQUEST = 80877102;
    private static final String CONNECTION_FAILURE = "08006";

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

        private NodeError(Map<Character, String> fields) {
            super(fields.get('M'), fields.get('C'));
            this.position = Integer.parseInt(fields.getOrDefault('P', "0"));
        }

        /** In characters of the text that was sent, from one. Zero means nowhere in particular. */
        public int position() {
            return position;
        }
    }

    private final Socket socket = new Socket();
    private final MessageReader in;
    private final MessageWriter out;
    private byte[] cancelKey;

    public StreamingClient(String url) throws SQLException {
        this(url, PATIENTLY);
    }

    /** @param patience with each step of the login. A frozen node's kernel still takes connections. */
    public StreamingClient(String url, Duration patience) throws SQLException {
        this(url, patience, Map.of());
    }

    /** Has a seed found its cluster. The node gives up by itself before this client would. */
    public static void foundCluster(String url) throws SQLException {
        new StreamingClient(url, PATIENTLY.multipliedBy(3), Map.of(Founder.PARAMETER, "on")).close();
    }

    private StreamingClient(String url, Duration patience, Map<String, String> parameters) throws SQLException {
        URI uri = Connections.parse(url);
        Connections.checkKeys(url);
        try {
            socket.connect(new InetSocketAddress(uri.getHost(), Connections.port(uri)), CONNECT_MILLIS);
            socket.setTcpNoDelay(true);
            socket.setKeepAlive(true);
            socket.setSoTimeout((int) patience.toMillis());
            Socket speaking = ClientSockets.negotiate(socket, uri);
            in = new MessageReader(speaking);
            out = new MessageWriter(speaking.getOutputStream());
            logIn(uri, speaking, parameters);
            socket.setSoTimeout(0);
        } catch (IOException | UncheckedIOException | ScramException e) {
            close();
            throw new SQLException(
                    "Cannot connect to %s:%d: %s".formatted(uri.getHost(), Connections.port(uri), e.getMessage()),
                    "08001",
                    e);
        } catch (SQLException e) {
            close();
            throw e;
        }
    }

    /** From now on, a node that says nothing for so long counts as lost. For statements that are known to be short. */
    public void limitSilence(Duration limit) throws SQLException {
        try {
            socket.setSoTimeout((int) limit.toMillis());
        } catch (IOException e) {
            throw lost(e);
        }
    }

    /** Runs one or more statements. Returns only if all are final or saved; rows heard before an exception are still true. */
    public void run(String sql, Listener listener) throws SQLException {
        SQLException failure = null;
        try {
            out.begin('Q').string(sql).end().flush();
            for (WireMessage message = in.next(); message.type() != 'Z'; message = in.next()) {
                switch (message.type()) {
                    case 'D' -> listener.row(values(message));
                    case 'T' -> listener.described(columns(message));
                    case 'd' -> listener.copied(message.rest());
                    case 'C' -> listener.completed(message.string());
                    case 'N' -> pass(error(message), listener);
                    case 'E' -> failure = error(message);
                    case 'G' ->
                        out.begin('f')
                                .string("this client sends no data; use ./tideline load")
                                .end()
                                .flush();
                    default -> {}
                }
            }
        } catch (IOException | UncheckedIOException e) {
            close();
            throw failure != null ? failure : lost(e);
        }
        if (failure != null) {
            throw failure;
        }
    }

    /** Runs statements whose rows do not matter. */
    public void run(String sql) throws SQLException {
        run(sql, _ -> {});
    }

    /** Whether more has already arrived, so that a listener may put off flushing its own output. */
    public boolean hasMoreReady() {
        try {
            return in.hasBytesReady();
        } catch (IOException e) {
            return false;
        }
    }

    /** Asks the node to stop the running statement. From any thread. */
    public void cancel() throws IOException {
        try (Socket other = new Socket()) {
            other.connect(socket.getRemoteSocketAddress(), CONNECT_MILLIS);
            new MessageWriter(other.getOutputStream())
                    .beginUntyped()
                    .int32(CANCEL_REQUEST)
                    .bytes(cancelKey)
                    .end()
                    .flush();
        }
    }

    public boolean isClosed() {
        return socket.isClosed();
    }

    @Override
    public void close() {
        try {
            socket.close();
        } catch (IOException _) {
            // There is nothing left to lose.
        }
    }

    private static SQLException lost(Exception cause) {
        return new SQLException("The connection to the node was lost.", CONNECTION_FAILURE, cause);
    }

    private void logIn(URI uri, Socket speaking, Map<String, String> parameters)
            throws IOException, SQLException, ScramException {
        out.beginUntyped().int32(VERSION_3).string("user").string(Connections.user(uri));
        Connections.option(uri, "options")
                .ifPresent(options -> out.string("options").string(options));
        parameters.forEach((name, value) -> out.string(name).string(value));
        out.int8(0).end().flush();
        boolean proved = false;
        for (WireMessage message = expect(); message.type() != 'Z'; message = expect()) {
            if (message.type() == 'K') {
                cancelKey = message.rest();
            } else if (message.type() == 'R') {
                int request = message.int32();
                if (request == SASL) {
                    provePassword(message, uri, speaking);
                    proved = true;
                } else if (request != LOGGED_IN) {
                    throw new IOException("it asked for the password itself, which no node does");
                }
            }
        }
        if (!proved && Connections.needsBinding(uri)) {
            throw new IOException("it did not prove that it knows the password");
        }
    }

    private void provePassword(WireMessage offer, URI uri, Socket speaking)
            throws IOException, SQLException, ScramException {
        String password = Connections.password(uri);
        if (password.isEmpty()) {
            throw new SQLException("This node needs a password. Set TIDELINE_PASSWORD.", "28P01");
        }
        List<String> mechanisms = new ArrayList<>();
        for (String name = offer.string(); !name.isEmpty(); name = offer.string()) {
            mechanisms.add(name);
        }
        var builder = ScramClient.builder()
                .advertisedMechanisms(mechanisms)
                .username("*")
                .password(password.toCharArray());
        if (speaking instanceof SSLSocket secured) {
            var certificate = (X509Certificate) secured.getSession().getPeerCertificates()[0];
            ClientTls.hash(certificate)
                    .ifPresent(hash -> builder.channelBinding(TlsServerEndpoint.TLS_SERVER_END_POINT, hash));
        }
        ScramClient scram = builder.build();
        // Before anything is sent: someone in between could pass an unbound proof on, and keep the session.
        if (Connections.needsBinding(uri) && !scram.getScramMechanism().isPlus()) {
            throw new IOException("the login cannot be bound to its certificate. To verify that instead, add"
                    + " sslrootcert=FILE to the URL");
        }
        String mechanism = scram.getScramMechanism().getName();
        byte[] first = scram.clientFirstMessage().toString().getBytes(UTF_8);
        out.begin('p').string(mechanism).int32(first.length).bytes(first).end().flush();
        scram.serverFirstMessage(saslText());
        out.begin('p')
                .bytes(scram.clientFinalMessage().toString().getBytes(UTF_8))
                .end()
                .flush();
        scram.serverFinalMessage(saslText());
    }

    private String saslText() throws IOException, SQLException {
        WireMessage message = expect();
        message.int32();
        return new String(message.rest(), UTF_8);
    }

    private WireMessage expect() throws IOException, SQLException {
        WireMessage message = in.next();
        if (message.type() == 'E') {
            throw error(message);
        }
        return message;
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

    private static SQLException error(WireMessage message) {
        Map<Character, String> fields = new HashMap<>();
        for (char field = message.character(); field != 0; field = message.character()) {
            fields.put(field, message.string());
        }
        return new NodeError(fields);
    }
}
