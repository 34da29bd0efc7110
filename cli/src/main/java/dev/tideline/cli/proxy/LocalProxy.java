package dev.tideline.cli.proxy;

import dev.tideline.cli.client.Connections;
import dev.tideline.cli.client.NodePulses;
import dev.tideline.cli.client.RoamingSession;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.server.wire.ErrorResponse;
import dev.tideline.server.wire.Founder;
import dev.tideline.server.wire.Memento;
import dev.tideline.server.wire.StartUp;
import dev.tideline.server.wire.WireMessage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.security.SecureRandom;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Takes clients on loopback, and gives each a {@link RoamingSession}. It has no rights of its own: each logs in to the
 * nodes as itself. It must know a password to log in again, so that one hop is in the clear.
 */
public final class LocalProxy implements AutoCloseable {
    private static final int BACKLOG = 1000;
    private static final int HANDSHAKE_MILLIS = 30_000;
    private static final int LOGGED_IN = 0;
    private static final int CLEAR_PASSWORD = 3;

    private final List<String> urls;
    private final ServerSocket listener;
    private final NodePulses pulses = new NodePulses();
    private final Map<Long, RoamingSession> sessionsByKey = new ConcurrentHashMap<>();
    private final SecureRandom random = new SecureRandom();
    private final AtomicInteger turn = new AtomicInteger();

    /** Port zero is any that is free. */
    public LocalProxy(List<String> urls, int port) throws IOException {
        this.urls = urls;
        this.listener = new ServerSocket(port, BACKLOG, InetAddress.getLoopbackAddress());
    }

    public int port() {
        return listener.getLocalPort();
    }

    /** Returns once it is closed. */
    public void serve() throws IOException {
        try {
            while (true) {
                Socket socket = listener.accept();
                Thread.ofPlatform().daemon().start(() -> attend(socket));
            }
        } catch (IOException e) {
            if (!listener.isClosed()) {
                throw e;
            }
        }
    }

    @Override
    public void close() throws IOException {
        listener.close();
        sessionsByKey.values().forEach(RoamingSession::close);
        pulses.close();
    }

    private void attend(Socket socket) {
        try (StartUp client = new StartUp(socket, Optional.empty())) {
            socket.setTcpNoDelay(true);
            socket.setSoTimeout(HANDSHAKE_MILLIS);
            try {
                switch (client.read()) {
                    case StartUp.Cancel(long key) ->
                        Optional.ofNullable(sessionsByKey.get(key)).ifPresent(RoamingSession::cancel);
                    case StartUp.Start(Map<String, String> startup) -> {
                        try (RoamingSession session = logIn(client, startup)) {
                            socket.setSoTimeout(0);
                            converse(client, session);
                        }
                    }
                }
            } catch (SqlException e) {
                ErrorResponse.fatal(client.out(), e.state().code(), String.valueOf(e.getMessage()));
            } catch (SQLException e) {
                ErrorResponse.fatal(client.out(), e.getSQLState(), String.valueOf(e.getMessage()));
            }
        } catch (IOException | UncheckedIOException _) {
            // The client has gone.
        }
    }

    private RoamingSession logIn(StartUp client, Map<String, String> startup) throws IOException, SQLException {
        String user = startup.remove("user");
        startup.remove(Memento.EXTENSION);
        if (user == null || startup.containsKey(Founder.PARAMETER)) {
            throw new SqlException(SqlState.INVALID_AUTHORIZATION, "The proxy takes only a named user's sessions.");
        }
        try {
            return open(user, "", startup);
        } catch (SQLException refusal) {
            if (!SqlState.INVALID_PASSWORD.code().equals(refusal.getSQLState())) {
                throw refusal;
            }
        }
        client.out().begin('R').int32(CLEAR_PASSWORD).end().flush();
        WireMessage answer = client.in().nextInHandshake(true);
        String password = answer.type() == 'p' ? answer.string() : "";
        if (password.isEmpty()) {
            throw new SqlException(SqlState.INVALID_PASSWORD, "User \"" + user + "\" needs a password.");
        }
        return open(user, password, startup);
    }

    /** Sessions begin on each of the nodes in turn. */
    private RoamingSession open(String user, String password, Map<String, String> startup) throws SQLException {
        List<String> own = new ArrayList<>(
                urls.stream().map(url -> Connections.as(url, user, password)).toList());
        Collections.rotate(own, -Math.floorMod(turn.get(), own.size()));
        RoamingSession session = new RoamingSession(own, startup, false, pulses, RoamingSession.LONGEST_SILENCE);
        turn.incrementAndGet();
        return session;
    }

    private void converse(StartUp client, RoamingSession session) throws SQLException {
        long key = random.nextLong();
        sessionsByKey.put(key, session);
        try {
            client.out().begin('R').int32(LOGGED_IN).end();
            session.greeting().forEach(setting -> pass(setting, client));
            client.out().begin('K').int64(key).end();
            client.out().begin('Z').int8('I').end();
            Thread.ofPlatform().daemon().start(() -> passRequests(client, session));
            Runnable flush = client.out()::flush;
            while (true) {
                pass(session.next(flush), client);
            }
        } catch (SQLException lost) {
            throw session.mayHaveWritten() && !SqlState.SHUTTING_DOWN.code().equals(lost.getSQLState())
                    ? new SQLException(
                            "The connection to the node was lost, and the statement may or may not have taken effect.",
                            SqlState.OUTCOME_UNKNOWN.code(),
                            lost)
                    : lost;
        } finally {
            sessionsByKey.remove(key);
        }
    }

    private static void pass(WireMessage message, StartUp client) {
        client.out().begin(message.type()).bytes(message.body()).end();
    }

    private static void passRequests(StartUp client, RoamingSession session) {
        try (session;
                client) {
            for (boolean isLast = false; !isLast; ) {
                WireMessage message = client.in().next();
                isLast = message.type() == 'X';
                session.send(message, isLast || !client.in().hasWholeMessage());
            }
        } catch (IOException _) {
            // The client has gone.
        }
    }
}
