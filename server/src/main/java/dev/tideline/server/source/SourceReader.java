package dev.tideline.server.source;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.KafkaConnection;
import dev.tideline.catalog.state.KafkaSource;
import dev.tideline.catalog.state.TopicOffsets;
import dev.tideline.columns.Heap;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.dataflow.protocol.Errors;
import dev.tideline.server.kafka.FetchTurn;
import dev.tideline.server.kafka.NoTurn;
import dev.tideline.server.kafka.TopicClient;
import dev.tideline.server.session.Database;
import dev.tideline.server.system.SourceReports.ReaderReport;
import dev.tideline.server.system.SourceReports.ReaderState;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads some partitions of one source, on a thread of its own. It keeps nothing that matters: after any failure it begins again from
 * the catalog's offsets, and so goes on by itself once the cause is mended.
 */
final class SourceReader {
    private static final Logger LOG = LoggerFactory.getLogger(SourceReader.class);

    /** Each commit costs the cluster a file and an entry, however few rows it has. It counts from the end of the last, or slow commits would shrink to one poll. */
    private static final Duration COMMIT_EVERY = Duration.ofMillis(500);

    private static final Duration POLL = Duration.ofMillis(100);
    private static final Duration ASK_LEADERS_EVERY = Duration.ofSeconds(5);
    private static final Duration LEADERS_PATIENCE = Duration.ofSeconds(2);
    private static final Duration RETRY_EVERY = Duration.ofSeconds(2);
    private static final Duration STUCK_AFTER = Duration.ofSeconds(30);

    /** While others wait for one. */
    private static final Duration LONGEST_TURN = Duration.ofSeconds(5);

    /** So many conflicts in a row are told of. A few are usual, as when another reader hands over. */
    private static final int QUIET_CONFLICTS = 10;

    private final Catalog catalog;
    private final KafkaSource source;
    private final KafkaConnection connection;
    private final int reader;
    private final IntSupplier readersOnNode;
    private final MessageSaver saver;
    private final Thread thread;
    private final FetchTurn turn = new FetchTurn();

    private final Map<Integer, Long> ends = new ConcurrentHashMap<>();
    private volatile Optional<SqlException> problem = Optional.empty();
    private volatile boolean hasStarted;
    private volatile boolean isStopped;
    private volatile boolean isInLine;
    private volatile long beatNanos = System.nanoTime();
    private int conflicts;

    /** The check needs every partition's leader. Once it has passed, a poll finds the same faults, and only words them worse. */
    private boolean needsCheck = true;

    SourceReader(
            Catalog catalog,
            Database database,
            KafkaSource source,
            KafkaConnection connection,
            int reader,
            IntSupplier readersOnNode) {
        this.catalog = catalog;
        this.source = source;
        this.connection = connection;
        this.reader = reader;
        this.readersOnNode = readersOnNode;
        this.saver = new MessageSaver(
                catalog, database, source, () -> isStopped, () -> turn.isHeld() ? LONGEST_TURN : Duration.ZERO);
        this.thread = Thread.ofPlatform()
                .name("source-" + source.id() + "-" + reader)
                .daemon()
                .unstarted(this::run);
    }

    SourceReader start() {
        thread.start();
        return this;
    }

    /** From any thread. It does not wait. */
    void stop() {
        isStopped = true;
        LockSupport.unpark(thread);
    }

    /** From any thread. */
    ReaderReport report() {
        Optional<SqlException> trouble = System.nanoTime() - beatNanos > STUCK_AFTER.toNanos()
                ? Optional.of(
                        isInLine
                                ? new SqlException(
                                        SqlState.RESOURCE_LIMIT,
                                        "It has waited over 30 s behind the node's other sources, for room to fetch.")
                                : new SqlException(
                                        SqlState.UNREACHABLE,
                                        "A commit has taken over 30 s. Someone may have locked a table."))
                : problem;
        return new ReaderReport(
                source.id(),
                source.generation(),
                reader,
                catalog.self(),
                trouble.map(cause -> mayPass(cause) ? ReaderState.RETRYING : ReaderState.STOPPED)
                        .orElse(hasStarted ? ReaderState.RUNNING : ReaderState.STARTING),
                trouble.map(cause -> cause.state().code()).orElse(""),
                trouble.map(Throwable::getMessage).orElse(""),
                Map.copyOf(ends));
    }

    private void run() {
        while (!isStopped) {
            try {
                readInTurn();
            } catch (NoTurn _) {
                // It lines up next.
            } catch (IOException | RuntimeException | OutOfMemoryError | LinkageError | StackOverflowError failure) {
                SqlException error = Errors.forClient(source.toString(), failure);
                needsCheck |= !mayPass(error);
                if (error.state() == SqlState.CONCURRENT_CHANGE && ++conflicts < QUIET_CONFLICTS) {
                    rest(Duration.ofMillis(ThreadLocalRandom.current().nextLong(100L * conflicts)));
                } else {
                    tell(error);
                    rest(RETRY_EVERY);
                }
            }
        }
    }

    private void readInTurn() throws IOException {
        if (turn.isNeeded()) {
            awaitTurn();
        }
        try {
            if (!isStopped) {
                read();
            }
        } finally {
            turn.end();
        }
    }

    private void awaitTurn() {
        // So that its lag shows what it waits to fetch.
        try (TopicClient topic = new TopicClient(connection, source.definition().topic(), clientId())) {
            topic.latest().positions().forEach((partition, end) -> {
                if (isOwn(partition)) {
                    ends.put(partition, end.offset());
                }
            });
        } catch (SqlException failure) {
            // The partitions whose leaders do answer must still have their turn.
            tell(failure);
        }
        isInLine = true;
        turn.await();
        beatNanos = System.nanoTime();
        isInLine = false;
    }

    private String clientId() {
        return "tideline-source-" + source.id();
    }

    /** Until it is stopped, or gives up its turn. */
    private void read() throws IOException {
        CatalogState state = catalog.read();
        TopicOffsets saved = state.sources().source(source.id()).offsets();
        String name = source.definition().topic();
        connection.require(state.directory().permissionsOf(source.owner()), name);
        try (TopicClient topic = new TopicClient(connection, name, clientId(), turn)) {
            if (needsCheck) {
                topic.requireAll(saved, this::isOwn);
                needsCheck = false;
            }
            topic.follow(saved, this::isOwn);
            PendingMessages pending = new PendingMessages(saved);
            Optional<SqlException> unreachable = askLeaders(topic);
            hasStarted = true;
            long askedNanos = System.nanoTime();
            long beganNanos = askedNanos;
            long savedNanos = askedNanos - COMMIT_EVERY.toNanos();
            while (!isStopped) {
                beatNanos = System.nanoTime();
                topic.follow(saved, this::isOwn);
                poll(topic, saved, pending);
                if (pending.isFull(sharers()) || System.nanoTime() - savedNanos >= COMMIT_EVERY.toNanos()) {
                    ends.putAll(topic.knownEnds());
                    if (!pending.isEmpty()) {
                        if (!saveAll(pending, topic)) {
                            return;
                        }
                        savedNanos = System.nanoTime();
                        settle(unreachable);
                    } else if (hasCaughtUp(pending)) {
                        settle(unreachable);
                    }
                    boolean isDone = unreachable.isEmpty() && hasCaughtUp(pending);
                    if (turn.isWantedByOthers()
                            && (isDone || System.nanoTime() - beganNanos > LONGEST_TURN.toNanos())) {
                        return;
                    }
                }
                if (System.nanoTime() - askedNanos >= ASK_LEADERS_EVERY.toNanos()) {
                    unreachable = askLeaders(topic);
                    askedNanos = System.nanoTime();
                }
            }
        }
    }

    /** The client does not say which message it found no room for, so all before it is saved, and then each candidate is named. */
    private void poll(TopicClient topic, TopicOffsets saved, PendingMessages pending) throws IOException {
        TopicClient.Polled polled;
        try {
            polled = topic.poll(POLL, saved, PendingMessages.maxBytes(sharers()));
        } catch (OutOfMemoryError failure) {
            SqlException shortage = Heap.survive(failure);
            saveAll(pending, topic);
            throw pending.unfetched(source.name(), ends).orElse(shortage);
        }
        pending.add(polled);
    }

    /**
     * At a bad message it tries that one again and again, so that no later one of any partition gets ahead meanwhile.
     * False if it has stopped doing so, since others want its turn.
     */
    private boolean saveAll(PendingMessages pending, TopicClient topic) throws IOException {
        while (!pending.isEmpty() && !isStopped) {
            beatNanos = System.nanoTime();
            Optional<SqlException> bad = saveSome(pending);
            conflicts = 0;
            if (bad.isPresent()) {
                askLeaders(topic);
                tell(bad.get());
                rest(RETRY_EVERY);
                if (turn.isWantedByOthers()) {
                    return false;
                }
            }
        }
        return true;
    }

    /** It waits for a lock for as long as it takes, unless others want its turn. */
    private Optional<SqlException> saveSome(PendingMessages pending) throws IOException {
        while (true) {
            try {
                return saver.saveSome(pending, PendingMessages.maxBytes(sharers()));
            } catch (SqlException failure) {
                if (failure.state() != SqlState.LOCK_NOT_AVAILABLE) {
                    throw failure;
                }
                if (turn.isWantedByOthers() || isStopped) {
                    throw new SqlException(SqlState.UNREACHABLE, "A commit waits for a lock on a table.", failure);
                }
            }
        }
    }

    private boolean hasCaughtUp(PendingMessages pending) {
        return ends.entrySet().stream().allMatch(end -> pending.next(end.getKey()) >= end.getValue());
    }

    private int sharers() {
        return turn.sharers(readersOnNode.getAsInt());
    }

    /** The partitions whose leaders do answer go on meanwhile. */
    private Optional<SqlException> askLeaders(TopicClient topic) {
        try {
            ends.putAll(topic.askForEnds(LEADERS_PATIENCE));
            return Optional.empty();
        } catch (SqlException failure) {
            if (problem.filter(known -> !mayPass(known)).isEmpty()) {
                tell(failure);
            }
            return Optional.of(failure);
        }
    }

    private void settle(Optional<SqlException> remaining) {
        conflicts = 0;
        if (problem.isPresent() && remaining.isEmpty()) {
            LOG.info("{} goes on", source);
        }
        problem = remaining;
    }

    /** The log outlasts erasure, so it gets no value of a message. */
    private void tell(SqlException error) {
        if (!isStopped
                && problem.filter(known -> known.state() == error.state()).isEmpty()) {
            LOG.warn(
                    "{} cannot go on ({}): {}",
                    source,
                    error.state().code(),
                    mayPass(error) ? error.getMessage() : "see system.sources");
        }
        problem = Optional.of(error);
    }

    private void rest(Duration time) {
        beatNanos = System.nanoTime();
        if (!isStopped) {
            LockSupport.parkNanos(time.toNanos());
        }
    }

    private boolean isOwn(int partition) {
        return partition % source.definition().readers() == reader;
    }

    private static boolean mayPass(SqlException error) {
        return !error.isCausedByValues() || error.state().code().startsWith("40");
    }
}
