package dev.tideline.server.wire;

import dev.tideline.columns.DeepStack;
import dev.tideline.columns.Heap;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.server.access.Account;
import dev.tideline.server.access.FairShares;
import dev.tideline.server.access.Logins;
import dev.tideline.server.session.Database;
import dev.tideline.server.session.Session;
import dev.tideline.transport.AnonymousConnections;
import dev.tideline.transport.ShortTurns;
import dev.tideline.transport.tls.Identity;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.net.ServerSocket;
import java.net.Socket;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import jdk.net.ExtendedSocketOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Accepts clients, and takes each through the handshake on a thread of its own. They are platform
 * threads: on a one-core node, a virtual thread that is planning would hold up all the others.
 */
public final class SqlListener implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SqlListener.class);
    static final int MAX_SESSIONS = 1000;
    private static final int HANDSHAKE_MILLIS = 30_000;
    private static final int HELD_MILLIS = 25_000;
    private static final int LAST_WORDS_MILLIS = 1000;

    /** A session keeps the pages that it has touched. Deep statements borrow a {@link DeepStack}. */
    private static final long STACK_BYTES = 512 << 10;

    private final ServerSocket listener = new ServerSocket();
    private final Optional<ClientTls> tls;
    private final Authentication authentication;
    private final FairShares clientMemory;
    private final StalledClients stalled;
    private final FairShares sessions = new FairShares(MAX_SESSIONS, 0.9);
    private final AnonymousConnections anonymous = new AnonymousConnections(MAX_SESSIONS);
    private final ScheduledThreadPoolExecutor evictions = new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().name("sql-evictions").daemon().factory());
    private final BusyClients turnstile = new BusyClients();
    private final SecureRandom random = new SecureRandom();
    private final Map<Long, Session> sessionsByKey = new ConcurrentHashMap<>();
    private final CompletableFuture<Database> served = new CompletableFuture<>();
    private final CompletableFuture<Founder> founder = new CompletableFuture<>();

    private volatile boolean holdsClients;
    private volatile Supplier<String> whyNotReady = () -> "This node is starting.";

    /** Until {@link #serve}, clients are told at once that the node is starting. */
    public SqlListener(InetSocketAddress address, Logins logins, Optional<Identity> identity, long heapBytes)
            throws IOException {
        this(
                address,
                logins,
                identity,
                heapBytes,
                Thread.ofPlatform()
                        .name("client-", 1)
                        .stackSize(STACK_BYTES)
                        .daemon()
                        .factory());
    }

    SqlListener(
            InetSocketAddress address,
            Logins logins,
            Optional<Identity> identity,
            long heapBytes,
            ThreadFactory threads)
            throws IOException {
        this.clientMemory = new FairShares(heapBytes / 2, 0.5);
        this.tls = identity.map(ClientTls::new);
        this.authentication = new Authentication(logins, tls.flatMap(ClientTls::certificateHash));
        this.stalled = new StalledClients(heapBytes / 3);
        evictions.setRemoveOnCancelPolicy(true);
        evictions.scheduleWithFixedDelay(this::lookForStalledClients, 1, 1, TimeUnit.SECONDS);
        listener.setReuseAddress(true);
        listener.bind(address, MAX_SESSIONS);
        Thread.ofPlatform().name("sql-listener").start(() -> acceptAll(threads));
    }

    /** What to tell clients that come before {@link #serve}. */
    public void explainWait(Supplier<String> whyNotReady) {
        this.whyNotReady = whyNotReady;
    }

    public void foundWith(Founder latest) {
        founder.obtrudeValue(latest);
    }

    /** Other nodes are about to list this one as up. A client that believes them waits for {@link #serve}. */
    public void holdClients() {
        holdsClients = true;
    }

    public void serve(Database database) {
        served.complete(database);
    }

    public boolean isServing() {
        return served.isDone() && !turnstile.isClosed();
    }

    public BusyClients turnstile() {
        return turnstile;
    }

    public int port() {
        return listener.getLocalPort();
    }

    @Override
    public void close() throws IOException {
        listener.close();
    }

    private void acceptAll(ThreadFactory threads) {
        while (!listener.isClosed()) {
            try {
                startAttending(listener.accept(), threads);
            } catch (IOException e) {
                if (!listener.isClosed()) {
                    LOG.warn("Could not accept a client: {}", e.toString());
                    LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
                }
            }
        }
    }

    /** The system may allow fewer threads than this port allows clients. That must cost a connection, not the node. */
    private void startAttending(Socket socket, ThreadFactory threads) throws IOException {
        anonymous.add(socket, socket.getInetAddress());
        try {
            threads.newThread(() -> {
                        // Rows that are ready should not wait for a scan.
                        ShortTurns.forThisThread();
                        attend(socket);
                    })
                    .start();
        } catch (OutOfMemoryError failure) {
            Heap.survive(failure);
            anonymous.remove(socket);
            socket.close();
            throw new IOException(failure);
        }
    }

    private void attend(Socket socket) {
        var clock = new LoginClock(Duration.ofMillis(HANDSHAKE_MILLIS), evictions, () -> evict(socket));
        try (socket;
                StartUp startUp = new StartUp(socket, tls)) {
            socket.setTcpNoDelay(true);
            keepAlive(socket);
            try {
                switch (clock.await(startUp::read)) {
                    case StartUp.Cancel(long key) ->
                        Optional.ofNullable(sessionsByKey.get(key))
                                .ifPresent(session -> session.interruption().cancel());
                    case StartUp.Start(Map<String, String> startup)
                    when startup.containsKey(Founder.PARAMETER) -> {
                        // Until there is a cluster, only the built-in administrator can log in.
                        authentication.admit(
                                startup.get("user"), socket.getInetAddress(), startUp.in(), startUp.out(), clock);
                        found();
                        startUp.out().begin('Z').int8('I').end().flush();
                    }
                    case StartUp.Start(Map<String, String> startup) -> {
                        Database database = awaitDatabase();
                        Account account = authentication.admit(
                                startup.remove("user"), socket.getInetAddress(), startUp.in(), startUp.out(), clock);
                        anonymous.remove(socket);
                        converse(database, account, startup, startUp, () -> evict(socket));
                    }
                }
            } catch (SqlException e) {
                ErrorResponse.write(startUp.out(), "FATAL", e).flush();
            } catch (ProtocolException e) {
                ErrorResponse.write(
                                startUp.out(), "FATAL", new SqlException(SqlState.PROTOCOL_VIOLATION, e.getMessage()))
                        .flush();
            }
        } catch (IOException | UncheckedIOException e) {
            LOG.debug("A client has gone: {}", e.toString());
        } finally {
            anonymous.remove(socket);
        }
    }

    /** A client's machine may vanish without a word. Its open block then ends in two minutes, not the usual two hours. */
    private static void keepAlive(Socket socket) throws IOException {
        socket.setKeepAlive(true);
        socket.setOption(ExtendedSocketOptions.TCP_KEEPIDLE, 60);
        socket.setOption(ExtendedSocketOptions.TCP_KEEPINTERVAL, 10);
        socket.setOption(ExtendedSocketOptions.TCP_KEEPCOUNT, 6);
    }

    private void lookForStalledClients() {
        try {
            stalled.look();
        } catch (OutOfMemoryError failure) {
            // A timer that throws is never run again, and a full heap is when this one is needed.
            Heap.survive(failure);
        }
    }

    private static void evict(Socket socket) {
        try {
            socket.close();
        } catch (IOException e) {
            LOG.debug("Could not close a socket: {}", e.toString());
        }
    }

    private void found() {
        try {
            founder.get(HANDSHAKE_MILLIS, TimeUnit.MILLISECONDS).found();
        } catch (TimeoutException | ExecutionException e) {
            throw new SqlException(SqlState.STARTING_UP, whyNotReady.get());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new SqlException(SqlState.CANCELLED, "The founding was interrupted. It is safe to run init again.");
        }
    }

    private Database awaitDatabase() {
        Database database = holdsClients
                ? served.copy()
                        .completeOnTimeout(null, HELD_MILLIS, TimeUnit.MILLISECONDS)
                        .join()
                : served.getNow(null);
        if (database == null) {
            throw new SqlException(SqlState.STARTING_UP, whyNotReady.get());
        }
        if (turnstile.isClosed()) {
            throw new SqlException(SqlState.STARTING_UP, "This node is stopping. Try another.");
        }
        return database;
    }

    private void converse(
            Database database, Account account, Map<String, String> startup, StartUp streams, Runnable hangUp)
            throws IOException {
        if (!sessions.tryTake(account.id(), 1)) {
            throw authentication.refused(
                    account,
                    new SqlException(
                            SqlState.RESOURCE_LIMIT, "You have too many connections to this node. Try another."));
        }
        startup.remove("database");
        boolean resumes = startup.containsKey(Memento.EXTENSION);
        try (ConnectionHandler connectionHandler = new ConnectionHandler(
                        streams.in(),
                        streams.out(),
                        database,
                        account,
                        startup,
                        new ConnectionMemory(clientMemory, account.id()));
                var _ = stalled.watch(connectionHandler, account.id(), hangUp)) {
            Session session = connectionHandler.session();
            // A client that took this for its node's death would run the statement again, so it first hears of the
            // cancel.
            Runnable terminate = !resumes
                    ? hangUp
                    : () -> {
                        session.interruption().cancel();
                        evictions.schedule(hangUp, LAST_WORDS_MILLIS, TimeUnit.MILLISECONDS);
                    };
            int pid = database.backends()
                    .add(
                            account,
                            !connectionHandler.isPulse(),
                            session::applicationName,
                            session::activity,
                            session.interruption()::cancel,
                            terminate);
            // As in PostgreSQL, the second half is the secret.
            long key = (long) pid << Integer.SIZE | Integer.toUnsignedLong(random.nextInt());
            try {
                connectionHandler.identify(pid);
                if (!connectionHandler.isPulse()) {
                    requireRoomFor(account, database);
                }
                sessionsByKey.put(key, session);
                streams.out().begin('K').int64(key).end();
                connectionHandler.run(turnstile);
            } finally {
                sessionsByKey.remove(key);
                database.backends().remove(pid);
            }
        } finally {
            sessions.giveBack(account.id(), 1);
        }
    }

    private void requireRoomFor(Account account, Database database) {
        try {
            database.backends().requireRoomFor(account);
        } catch (SqlException refusal) {
            throw authentication.refused(account, refusal);
        }
    }
}
