package dev.tideline.server.wire;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.server.session.Database;
import dev.tideline.server.session.Session;
import dev.tideline.transport.ShortTurns;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.net.ServerSocket;
import java.net.Socket;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Accepts clients, and takes each through the handshake on a thread of its own. They are platform
 * threads: on a one-core node, a virtual thread that is planning would hold up all the others.
 */
public final class SqlListener implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SqlListener.class);
    private static final int MAX_SESSIONS = 1000;
    /** Room beyond the sessions, so that a full node can still say so, and still hears cancel requests. */
    private static final int MAX_SOCKETS = MAX_SESSIONS + 100;

    private static final int HANDSHAKE_MILLIS = 30_000;
    private static final int STARTING_MILLIS = 1000;
    private static final long STACK_BYTES = 8 << 20;
    private static final int VERSION_3 = 3 << 16;
    private static final int CANCEL_REQUEST = 80877102;
    private static final int TLS_REQUEST = 80877103;
    private static final int GSS_REQUEST = 80877104;

    private final ServerSocket listener = new ServerSocket();
    private final Admission admission;
    private final Semaphore textMemory;
    private final Semaphore sockets = new Semaphore(MAX_SOCKETS);
    private final SecureRandom random = new SecureRandom();
    private final Map<Long, Session> sessionsByKey = new ConcurrentHashMap<>();
    private final CompletableFuture<Database> served = new CompletableFuture<>();

    /** Until {@link #serve}, clients are told that the node is starting. */
    public SqlListener(InetSocketAddress address, Admission admission, long heapBytes) throws IOException {
        this.textMemory = TextAllowance.forHeap(heapBytes);
        this.admission = admission;
        listener.setReuseAddress(true);
        listener.bind(address, MAX_SESSIONS);
        Thread.ofPlatform().name("sql-listener").start(this::acceptAll);
    }

    public void serve(Database database) {
        served.complete(database);
    }

    public boolean isServing() {
        return served.isDone();
    }

    public int port() {
        return listener.getLocalPort();
    }

    @Override
    public void close() throws IOException {
        listener.close();
    }

    private void acceptAll() {
        Thread.Builder threads =
                Thread.ofPlatform().name("client-", 1).stackSize(STACK_BYTES).daemon();
        while (!listener.isClosed()) {
            sockets.acquireUninterruptibly();
            try {
                Socket socket = listener.accept();
                threads.start(() -> {
                    // Rows that are ready should not wait for a scan.
                    ShortTurns.forThisThread();
                    attend(socket);
                });
            } catch (IOException e) {
                sockets.release();
                if (!listener.isClosed()) {
                    LOG.warn("Could not accept a client: {}", e.toString());
                    LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
                }
            }
        }
    }

    private void attend(Socket socket) {
        try (socket) {
            socket.setTcpNoDelay(true);
            socket.setKeepAlive(true);
            socket.setSoTimeout(HANDSHAKE_MILLIS);
            MessageReader in = new MessageReader(socket);
            MessageWriter out = new MessageWriter(socket.getOutputStream());
            try {
                Optional<Map<String, String>> startup = readStartup(in, out);
                if (startup.isPresent()) {
                    converse(socket, startup.get(), in, out);
                }
            } catch (SqlException e) {
                Conversation.writeError(out, "FATAL", e).flush();
            } catch (ProtocolException e) {
                Conversation.writeError(out, "FATAL", new SqlException(SqlState.PROTOCOL_VIOLATION, e.getMessage()))
                        .flush();
            }
        } catch (IOException | UncheckedIOException e) {
            LOG.debug("A client has gone: {}", e.toString());
        } finally {
            sockets.release();
        }
    }

    /** The client's parameters, or nothing if it only came to cancel. */
    private Optional<Map<String, String>> readStartup(MessageReader in, MessageWriter out) throws IOException {
        Message message = in.nextInHandshake(false);
        int code = message.int32();
        for (int asked = 0; asked < 2 && (code == TLS_REQUEST || code == GSS_REQUEST); asked++) {
            out.sendByte('N');
            message = in.nextInHandshake(false);
            code = message.int32();
        }
        if (code == CANCEL_REQUEST) {
            long key = (long) message.int32() << 32 | Integer.toUnsignedLong(message.int32());
            Optional.ofNullable(sessionsByKey.get(key))
                    .ifPresent(session -> session.interruption().cancel());
            return Optional.empty();
        }
        if (code >> 16 != VERSION_3 >> 16) {
            throw SqlException.notSupported("Protocol version " + (code >>> 16));
        }
        Map<String, String> parameters = new LinkedHashMap<>();
        List<String> extensions = new ArrayList<>();
        for (String name = message.string(); !name.isEmpty(); name = message.string()) {
            String value = message.string();
            if (name.startsWith("_pq_.")) {
                extensions.add(name);
            } else {
                parameters.put(name, value);
            }
        }
        if (code != VERSION_3 || !extensions.isEmpty()) {
            out.begin('v').int32(VERSION_3).int32(extensions.size());
            extensions.forEach(out::string);
            out.end();
        }
        return Optional.of(parameters);
    }

    private void converse(Socket socket, Map<String, String> startup, MessageReader in, MessageWriter out)
            throws IOException {
        // Other nodes list this one as up a moment before it serves. A client that believes them should get in.
        Database database = served.copy()
                .completeOnTimeout(null, STARTING_MILLIS, TimeUnit.MILLISECONDS)
                .join();
        if (database == null) {
            throw new SqlException(SqlState.STARTING_UP, "This node is starting, or catching up with its cluster.");
        }
        admission.admit(startup.remove("user"), socket.getInetAddress(), in, out);
        if (sessionsByKey.size() >= MAX_SESSIONS) {
            throw new SqlException(SqlState.RESOURCE_LIMIT, "This node has too many clients. Try another.");
        }
        socket.setSoTimeout(0);
        startup.remove("database");
        long key = random.nextLong() >>> 1;
        try (Conversation conversation = new Conversation(in, out, database, startup, new TextAllowance(textMemory))) {
            sessionsByKey.put(key, conversation.session());
            out.begin('K').int64(key).end();
            conversation.run();
        } finally {
            sessionsByKey.remove(key);
        }
    }
}
