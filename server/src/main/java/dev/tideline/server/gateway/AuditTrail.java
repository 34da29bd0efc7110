package dev.tideline.server.gateway;

import static java.util.Objects.requireNonNull;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.AuditEvent;
import dev.tideline.catalog.state.AuditNotes;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Grantees;
import dev.tideline.catalog.state.Limit;
import dev.tideline.catalog.state.ObjectChange;
import dev.tideline.catalog.state.TransactionStep;
import dev.tideline.catalog.state.Users;
import dev.tideline.columns.Batch;
import dev.tideline.dataflow.protocol.Errors;
import dev.tideline.server.access.Account;
import dev.tideline.server.access.Logins;
import dev.tideline.server.gateway.UnsavedAudit.Entries;
import dev.tideline.server.session.Database.Caller;
import dev.tideline.server.session.Request;
import dev.tideline.server.session.StatementTrace;
import dev.tideline.server.system.AuditTable;
import dev.tideline.server.system.Tallies;
import dev.tideline.sql.Statement;
import dev.tideline.sql.Statements;
import dev.tideline.storage.Storage;
import dev.tideline.storage.Write;
import dev.tideline.storage.WriteSet;
import dev.tideline.storage.stream.WriterPace;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes this node's part of the {@link AuditTable}: in batches, so that no statement waits for it. A definition's entry is in
 * the definition's own commit instead, and the catalog's leader moves it over. Thread-safe.
 */
public final class AuditTrail {
    private static final Logger LOG = LoggerFactory.getLogger(AuditTrail.class);
    private static final Duration WRITE_EVERY = Duration.ofSeconds(5);
    private static final Duration BETWEEN_NOTES = Duration.ofMillis(20);

    /** So the syncs take at most a fifth of a slow disk's time. */
    private static final int RESTS_FOR_A_NOTE = 4;

    /** They have at most 18 digits. */
    private static final long RUN_IDS = 1L << 59;

    private static final int LONGEST_TEXT = 2000;

    /** An entry with more goes on in further rows. */
    private static final int MAX_TABLES_IN_A_ROW = 1000;

    private static final long MOST_BYTES = Runtime.getRuntime().maxMemory() / 32;
    private static final long BYTES_OF_AN_EVENT = 300;

    /** A browser logs in with each request. */
    private static final Duration HTTP_LOGIN_LASTS = Duration.ofMinutes(10);

    /** Who began a statement, and when. */
    record Origin(Account account, int pid, Instant at, Duration keptFor) {}

    private final Catalog catalog;
    private final Storage storage;
    private final Tallies tallies;
    private final Semaphore isCrowded = new Semaphore(0);
    private final Semaphore hasNews = new Semaphore(0);
    private final Map<List<String>, Long> httpLoginNanos = new ConcurrentHashMap<>();

    /** Held while a batch is written. */
    private final ReentrantLock writing = new ReentrantLock();

    private volatile @Nullable UnsavedAudit files;
    private volatile boolean isStopping;

    /** Held while the file is written. */
    private final ReentrantLock keeping = new ReentrantLock();

    private final long run = new SecureRandom().nextLong(RUN_IDS);

    // Guarded by this. A batch that is being written still waits.
    private final Deque<AuditEvent> waiting = new ArrayDeque<>();
    private long firstWaiting;
    private long bytes;
    private long lost;

    AuditTrail(Catalog catalog, Storage storage, Tallies tallies) {
        this.catalog = catalog;
        this.storage = storage;
        this.tallies = tallies;
    }

    /** Runs {@code ALTER SYSTEM SET keep_audit}. */
    static void keepFor(Optional<Integer> seconds, WriteStatement write) {
        write.step(new Command.ChangeUsers(new Users.SetLimit(Limit.Kind.KEEP_AUDIT, Optional.empty(), seconds)));
        if (seconds.orElse(0) > 0
                && write.view().state().table(AuditTable.STORED).isEmpty()) {
            write.step(new Command.CreateTable(AuditTable.STORED, AuditTable.columns(), List.of(), 1));
            long table = write.view()
                    .state()
                    .table(AuditTable.STORED)
                    .orElseThrow()
                    .table()
                    .id();
            write.step(new ObjectChange.SetRetention(table, Optional.of(AuditTable.retention())));
        }
        write.endSteps();
    }

    public void start(Path nodeFolder) {
        files = new UnsavedAudit(nodeFolder);
        Thread.ofPlatform().name("audit-notes").daemon().start(this::keepNoting);
        Thread.ofPlatform().name("audit").daemon().start(() -> {
            while (true) {
                try {
                    if (isCrowded.tryAcquire(millisUntilAllWrite(), TimeUnit.MILLISECONDS)) {
                        isCrowded.drainPermits();
                    }
                    httpLoginNanos.values().removeIf(since -> System.nanoTime() - since > HTTP_LOGIN_LASTS.toNanos());
                    if (!write()) {
                        Thread.sleep(WRITE_EVERY);
                    }
                } catch (InterruptedException _) {
                    return;
                }
            }
        });
    }

    /** On a thread of its own, so that neither a statement nor a batch waits for the disk. */
    private void keepNoting() {
        try {
            while (true) {
                hasNews.acquire();
                hasNews.drainPermits();
                long startNanos = System.nanoTime();
                long restNanos = note() ? RESTS_FOR_A_NOTE * (System.nanoTime() - startNanos) : Long.MAX_VALUE;
                if (!isStopping || restNanos == Long.MAX_VALUE) {
                    Thread.sleep(
                            Duration.ofNanos(Math.clamp(restNanos, BETWEEN_NOTES.toNanos(), WRITE_EVERY.toNanos())));
                }
            }
        } catch (InterruptedException _) {
            // The process is ending.
        }
    }

    /** Brings the file up to date, for the start after a crash. Returns whether it could. */
    private boolean note() {
        keeping.lock();
        try {
            UnsavedAudit file = requireNonNull(files);
            long first;
            Entries news;
            synchronized (this) {
                first = firstWaiting;
                news = waitingFrom(file.wantedFrom(first));
            }
            file.keep(first, withoutConstants(news));
            return true;
        } catch (IOException | RuntimeException | OutOfMemoryError failure) {
            LOG.warn("A crash would lose the unsaved audit entries: {}", failure.toString());
            hasNews.release();
            return false;
        } finally {
            keeping.unlock();
        }
    }

    private synchronized Entries waitingFrom(long number) {
        return new Entries(
                run,
                number,
                waiting.reversed().stream()
                        .limit(firstWaiting + waiting.size() - number)
                        .toList()
                        .reversed());
    }

    /** Syncs all that waits to this node's disk, and from now on with no rest, since the others may stop first. Blocks. */
    public void keepOnDisk() {
        isStopping = true;
        admitLosses();
        var _ = note();
    }

    /** Saves all that waits, for a node that is stopping. */
    public void writeLast() {
        write();
    }

    /** Says in the trail that so many of its rows were given up. They would have been kept until then. */
    void noteLoss(long rows, long keptUntilMicros) {
        add(lostEvent(rows, keptUntilMicros));
        write();
    }

    /**
     * All nodes write at the same times of day, so that their batches meet in the table's stream, and share files and entries in the
     * log. A clock that is wrong only shares less.
     */
    private static long millisUntilAllWrite() {
        return WRITE_EVERY.toMillis() - Math.floorMod(System.currentTimeMillis(), WRITE_EVERY.toMillis());
    }

    /** Saves all that waits. Returns whether it could. */
    private boolean write() {
        writing.lock();
        try {
            writeBatch();
            moveNotes();
            writeThoseOfEarlierRuns();
            return true;
        } catch (IOException | RuntimeException | OutOfMemoryError failure) {
            LOG.warn(
                    "Postponed writing the audit trail: {}",
                    Errors.forClient("The audit trail", failure).getMessage());
            return false;
        } finally {
            writing.unlock();
        }
    }

    public void loggedIn(Logins.Attempt attempt) {
        String user = attempt.user().map(Account::name).orElse("");
        if (attempt.port().equals("HTTP")
                && attempt.sqlState().isEmpty()
                && httpLoginNanos.putIfAbsent(List.of(user, attempt.address()), System.nanoTime()) != null) {
            return;
        }
        tallies.loggedIn(attempt.sqlState());
        Duration keptFor = keptFor();
        if (keptFor.isPositive()) {
            Instant now = Instant.now();
            add(new AuditEvent(
                    micros(now),
                    AuditEvent.Kind.LOGIN,
                    attempt.user().map(Account::id).orElse(Grantees.PUBLIC),
                    user,
                    user,
                    attempt.address(),
                    catalog.self(),
                    0,
                    attempt.port(),
                    List.of(),
                    attempt.sqlState(),
                    AuditEvent.Cost.NONE,
                    endOf(now, keptFor)));
        }
    }

    /** Empty if its statements are not recorded. */
    Optional<Origin> originOf(Caller caller) {
        return originOf(caller, keptFor());
    }

    void add(
            Origin origin,
            AuditEvent.Kind kind,
            String text,
            StatementTrace.Entry trace,
            String sqlState,
            long rows,
            Duration elapsed) {
        add(event(
                origin,
                kind,
                text,
                trace.tables(),
                sqlState,
                new AuditEvent.Cost(rows, elapsed.toNanos() / 1000, trace.processorNanos() / 1000)));
    }

    /** No definition that starts after the trail was turned on is missed. Nor is the one that turns it on or off. */
    void prepareNote(Request request, Caller caller, StatementTrace.Entry trace) {
        if (request.statement() instanceof Statement.AboutUsers.CancelQuery) {
            return;
        }
        Duration keptFor =
                caller.interruption().whileWatching(catalog::read).users().auditKeptFor();
        if (request.statement() instanceof Statement.AboutUsers.SetLimit limit
                && limit.limit().equals("keep_audit")) {
            keptFor = Duration.ofSeconds(
                    Math.max(keptFor.toSeconds(), limit.value().orElse(0)));
        }
        originOf(caller, keptFor)
                .ifPresent(origin -> trace.ifItDefines(tables -> withoutConstants(
                        event(origin, AuditEvent.Kind.DEFINITION, request.text(), tables, "", AuditEvent.Cost.NONE))));
    }

    private Duration keptFor() {
        return catalog.local().users().auditKeptFor();
    }

    private static Optional<Origin> originOf(Caller caller, Duration keptFor) {
        return keptFor.isZero() || caller.login().isUnattended()
                ? Optional.empty()
                : Optional.of(new Origin(
                        caller.account(),
                        caller.settings().connectionNumber(),
                        caller.interruption().statementStart(),
                        keptFor));
    }

    private AuditEvent event(
            Origin origin,
            AuditEvent.Kind kind,
            String text,
            List<String> tables,
            String sqlState,
            AuditEvent.Cost cost) {
        Account login = origin.account().login();
        // Only here is a long text still whole. Cut inside a constant, it could not be read.
        String kept = text.length() <= LONGEST_TEXT ? text : Statements.startWithoutConstants(text, LONGEST_TEXT);
        return new AuditEvent(
                micros(origin.at()),
                kind,
                login.id(),
                login.name(),
                origin.account().name(),
                login.address(),
                catalog.self(),
                origin.pid(),
                kept,
                tables,
                sqlState,
                cost,
                endOf(origin.at(), origin.keptFor()));
    }

    private static AuditEvent withoutConstants(AuditEvent event) {
        return event.withText(Statements.withoutConstants(event.text()));
    }

    private static Entries withoutConstants(Entries entries) {
        Map<String, String> shapes = new HashMap<>();
        return new Entries(
                entries.run(),
                entries.first(),
                entries.events().stream()
                        .map(event ->
                                event.withText(shapes.computeIfAbsent(event.text(), Statements::withoutConstants)))
                        .toList());
    }

    /** From a day up it ends at midnight, so that the rows of a whole day go at once. */
    private static long endOf(Instant start, Duration keptFor) {
        Instant end = start.plus(keptFor);
        return micros(
                keptFor.toDays() == 0 ? end : end.truncatedTo(ChronoUnit.DAYS).plus(1, ChronoUnit.DAYS));
    }

    private static long micros(Instant time) {
        return ChronoUnit.MICROS.between(Instant.EPOCH, time);
    }

    private static long bytesOf(AuditEvent event) {
        return BYTES_OF_AN_EVENT
                + 2L * event.text().length()
                + event.tables().stream().mapToLong(name -> 8L + name.length()).sum();
    }

    private synchronized void add(AuditEvent event) {
        if (bytes + bytesOf(event) > MOST_BYTES) {
            lost++;
            tallies.auditLost().increment();
            return;
        }
        enqueue(event);
        if (bytes > MOST_BYTES / 4 && isCrowded.availablePermits() == 0) {
            isCrowded.release();
        }
    }

    /** The entry that counts those dropped needs no room. */
    private synchronized void admitLosses() {
        if (lost > 0) {
            enqueue(lostEvent(lost, endOf(Instant.now(), keptFor())));
            lost = 0;
        }
    }

    private synchronized void enqueue(AuditEvent event) {
        waiting.add(event);
        if (hasNews.availablePermits() == 0) {
            hasNews.release();
        }
        bytes += bytesOf(event);
        tallies.auditWaiting().increment();
    }

    private AuditEvent lostEvent(long rows, long keptUntilMicros) {
        return new AuditEvent(
                micros(Instant.now()),
                AuditEvent.Kind.LOST,
                Grantees.PUBLIC,
                "",
                "",
                "",
                catalog.self(),
                0,
                "",
                List.of(),
                "",
                new AuditEvent.Cost(rows, 0, 0),
                keptUntilMicros);
    }

    private void writeBatch() {
        Entries batch;
        synchronized (this) {
            admitLosses();
            batch = waitingFrom(firstWaiting);
        }
        if (batch.events().isEmpty()) {
            return;
        }
        saveOnce(withoutConstants(batch));
        synchronized (this) {
            for (; firstWaiting < batch.end(); firstWaiting++) {
                bytes -= bytesOf(waiting.remove());
            }
        }
        hasNews.release();
        tallies.auditWaiting().add(-batch.events().size());
    }

    private void writeThoseOfEarlierRuns() throws IOException {
        requireNonNull(files).saveEarlier(entries -> {
            if (catalog.local().table(AuditTable.STORED).isPresent()) {
                saveOnce(entries);
            }
        });
    }

    /** An earlier try may have saved the first of them. If this node has yet to hear of that, it is refused, and so hears. */
    private void saveOnce(Entries entries) {
        CatalogState state = catalog.local();
        long from = Math.max(entries.first(), state.audited().savedBy(catalog.self(), entries.run()));
        if (from >= entries.end()) {
            return;
        }
        try (WriteSet write = storage.begin()) {
            write.countAudited(new TransactionStep.CountAudited(catalog.self(), entries.run(), from, entries.end()));
            append(entries.events().stream().skip(from - entries.first()).toList(), write, state);
            // The node of the table's stream may be stopping too.
            (isStopping ? write.commit() : write.commit(Optional.empty(), new WriterPace())).orThrow();
        }
    }

    private void moveNotes() {
        CatalogState state = catalog.local();
        AuditNotes notes = state.users().notes();
        if (!notes.waiting().isEmpty() && catalog.leader().orElse(-1) == catalog.self()) {
            try (WriteSet changes = storage.begin()) {
                changes.define(
                        new Command.ChangeUsers(new Users.ForgetNotes(
                                notes.moved(), notes.waiting().size())),
                        state,
                        Optional.empty());
                append(notes.waiting(), changes, state);
                changes.commit().orThrow();
            }
        }
    }

    private static Stream<AuditEvent> rowsOf(AuditEvent event) {
        List<String> tables = event.tables();
        return IntStream.iterate(0, from -> from == 0 || from < tables.size(), from -> from + MAX_TABLES_IN_A_ROW)
                .mapToObj(from -> event.withTables(
                        tables.subList(from, Math.min(tables.size(), from + MAX_TABLES_IN_A_ROW)),
                        from == 0 ? event.cost() : AuditEvent.Cost.NONE));
    }

    private static void append(List<AuditEvent> entries, WriteSet changes, CatalogState state) {
        List<AuditEvent> events = entries.stream().flatMap(AuditTrail::rowsOf).toList();
        Write write = changes.write(state.table(AuditTable.STORED).orElseThrow());
        for (int from = 0; from < events.size(); from += Batch.USUAL_ROWS) {
            write.add(AuditTable.batchOf(events.subList(from, Math.min(events.size(), from + Batch.USUAL_ROWS))));
        }
    }
}
