package dev.tideline.server.locks;

import dev.tideline.catalog.state.CatalogLock;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Outcome;
import dev.tideline.catalog.state.Premise;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.Table;
import dev.tideline.storage.WriteSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The locks of one session. Only its thread uses it. */
public final class SessionLocks {
    /** A table's lock is no longer renewed once its session has been idle, or held up by another's, for so long. */
    private static final long IDLE_NANOS = Duration.ofSeconds(10).toNanos();

    /** For so long after a write under LOCK TABLE, more are expected. */
    private static final long LOCKING_MILLIS = Duration.ofHours(1).toMillis();

    private static final long PAUSE_NANOS = 5_000_000;
    private static final int MOST_HELD = 256;

    public record Name(CatalogLock.Kind kind, long key, CatalogLock.Mode mode) {}

    /** A lock may be taken again and again. Each has its own end, but all share the catalog's entry. */
    private record Hold(Name name, long id, boolean endsWithTransaction, long number, boolean isUnasked) {
        /** It only spares the transaction a conflict or another wait, so it may be lost. */
        boolean isMark() {
            return isUnasked && !name.mode().isExclusive();
        }

        boolean excludesOthersFrom(long table) {
            return name.kind() == CatalogLock.Kind.TABLE
                    && name.key() == table
                    && name.mode().isExclusive();
        }

        boolean marksRead() {
            return name.mode() == CatalogLock.Mode.READ;
        }
    }

    /** A table that the transaction has begun to write to. */
    private record OpenWrite(Premise.NoLockedWrite premise, long number) {}

    private final long session = ThreadLocalRandom.current().nextLong();
    private final List<Hold> holds = new ArrayList<>();
    private final Map<Long, OpenWrite> writes = new HashMap<>();

    /** The tables that the transaction has read while nobody had them locked, each with its number among the holds. */
    private final Map<Long, Long> reads = new HashMap<>();

    private final IntSupplier pid;
    private final Supplier<Duration> timeout;
    private @Nullable NodeLocks node;
    private long user;
    private long taken;
    private long takenBeforeStatement;
    private boolean isInBlock;
    private boolean writesWhatItRead;

    /** Of the latest statement that writes. It is taken to, until it has been shown not to. */
    private boolean statementReads;

    private boolean hasWaited;
    private volatile boolean isAtWork = true;
    private volatile long workedNanos = System.nanoTime();

    /** The timeout is zero for none. */
    public SessionLocks(IntSupplier pid, Supplier<Duration> timeout) {
        this.pid = pid;
        this.timeout = timeout;
    }

    /** Until then it can take none. */
    public void attach(NodeLocks ofNode, long login) {
        user = login;
        node = ofNode;
    }

    public boolean isEmpty() {
        return holds.isEmpty();
    }

    /** The transaction has had a BEGIN. */
    public void noteBlock() {
        isInBlock = true;
    }

    /** Whether the transaction may have waited for a lock. */
    public boolean hasWaited() {
        return hasWaited;
    }

    public void noteWork(boolean atWork) {
        workedNanos = System.nanoTime();
        isAtWork = atWork;
    }

    /** False if it does not wait, and another has the lock. Fails with 40P01, or with 55P03 after lock_timeout. */
    public boolean take(Name name, boolean endsWithTransaction, boolean waits) {
        if (holds.stream().filter(hold -> !hold.isUnasked()).count() >= MOST_HELD) {
            throw new SqlException(SqlState.RESOURCE_LIMIT, "A session may hold at most " + MOST_HELD + " locks.");
        }
        Optional<Long> id = holds.stream()
                .filter(hold -> hold.name().equals(name) && !hold.isUnasked())
                .map(Hold::id)
                .findFirst();
        id.ifPresent(_ -> requireHeld());
        id = id.or(() -> ask(name, waits, false));
        id.ifPresent(granted -> holds.add(new Hold(name, granted, endsWithTransaction, taken++, false)));
        return id.isPresent();
    }

    /** For a statement that keeps losing to other writers. It goes without, if its user has no more locks to spare. */
    public void lockTable(long table) {
        var _ = holds.stream().anyMatch(hold -> !hold.isUnasked() && hold.excludesOthersFrom(table))
                || takeUnasked(new Name(CatalogLock.Kind.TABLE, table, CatalogLock.Mode.EXCLUSIVE), true);
    }

    /**
     * Call before a statement reads anything for a write. False if it must {@link #awaitTable}, and take another snapshot.
     *
     * <p>In PostgreSQL a LOCK TABLE waits for every open write. Here that takes an entry in the catalog, so only a block's writes
     * have one, and only if they read, or the table is in the habit of being locked. The others' commits are refused instead.
     *
     * @param snapshot the statement's, or empty if that may be older than the statement
     */
    public boolean tryToWrite(Table table, Optional<CatalogState> snapshot, boolean mayRead) {
        statementReads |= mayRead;
        CatalogState state = snapshot.orElseGet(node().catalog::local);
        long last = state.lastLockedWrite(table.id());
        if (isStoppedIn(state, table.id())) {
            return false;
        }
        if (isInBlock && (mayRead || (last > 0 && state.clockMillis() - last < LOCKING_MILLIS))) {
            if (!markWrite(table.id(), false) || node().catalog.local().lastLockedWrite(table.id()) > last) {
                return false;
            }
        }
        writes.computeIfAbsent(
                table.id(), id -> new OpenWrite(new Premise.NoLockedWrite(table.name(), id, last), taken++));
        return true;
    }

    /**
     * A block, or whoever has a lock that another could wait for, waits in the table's queue, where a deadlock is found. Others
     * spare the catalog that, until a later lock has passed them.
     */
    public void awaitTable(long table, long sinceNanos) {
        if (isInBlock || !holds.isEmpty() || !awaitRelease(Set.of(table), sinceNanos)) {
            awaitInQueue(table, sinceNanos);
        }
    }

    private void awaitInQueue(long table, long sinceNanos) {
        // PostgreSQL locks a write's target before its sources, and would have no deadlock over these.
        releaseIf(Hold::marksRead);
        var _ = markWrite(table, true);
        var _ = awaitRelease(Set.of(table), sinceNanos);
    }

    /**
     * Whether a write may read the table in this snapshot. If not, it must {@link #awaitSource}, and take another. It passes a lock
     * that came after its transaction had used the table, since in PostgreSQL that lock would be the one to wait.
     */
    public boolean tryToRead(long table, CatalogState snapshot) {
        if (reads.containsKey(table) || writes.containsKey(table)) {
            return true;
        }
        if (snapshot.locks().stream().anyMatch(lock -> lock.session() != session && lock.stopsReadsOf(table))) {
            return false;
        }
        reads.put(table, taken++);
        return true;
    }

    /** For a statement that no lock holds up, such as a query. */
    public void noteRead(long table, CatalogState snapshot) {
        var _ = isInBlock && tryToRead(table, snapshot);
    }

    /** For a statement that has done nothing yet. It keeps its place, so that its next snapshot has no later lock on the table. */
    public void awaitSource(long table) {
        writes.values().removeIf(write -> write.number() >= takenBeforeStatement);
        Name name = new Name(CatalogLock.Kind.TABLE, table, CatalogLock.Mode.READ);
        releaseIf(hold -> hold.name().equals(name));
        ask(name, true, true).ifPresent(granted -> holds.add(new Hold(name, granted, true, taken++, true)));
    }

    /**
     * For a commit that a lock on one of these tables has stopped since that time. Returns once it is worth trying again. It gives
     * up its marks first, since a LOCK TABLE that has passed one of its writes may be waiting for another.
     */
    public void awaitCommit(Set<Long> tables, long sinceNanos) {
        releaseIf(Hold::isMark);
        if (holds.isEmpty() && awaitRelease(tables, sinceNanos)) {
            return;
        }
        CatalogState state = node().catalog.local();
        tables.stream()
                .filter(table -> isStoppedIn(state, table))
                .findFirst()
                .ifPresentOrElse(table -> awaitInQueue(table, sinceNanos), () -> awaitRelease(Set.of(), sinceNanos));
    }

    /** Call before each statement that writes. */
    public void noteStatement() {
        takenBeforeStatement = taken;
        writesWhatItRead |= statementReads;
        statementReads = false;
    }

    /** For an INSERT, whose plan shows this. A transaction without a BEGIN can count as coming after any lock if no write reads. */
    public void noteSource(boolean readsTables) {
        statementReads = readsTables;
    }

    /** Call when what an upsert has found can no longer be looked up again at the commit. */
    public void noteReadingWrite() {
        writesWhatItRead = true;
    }

    /** For a transaction that starts afresh. */
    public void forgetWrites() {
        writes.clear();
        reads.clear();
        writesWhatItRead = false;
        statementReads = false;
    }

    /** Its commit is saved, and has released the locks that it took by itself, unless it was a repeat. */
    public void noteCommit() {
        forgetWrites();
        releaseIf(Hold::isUnasked);
    }

    /** Gives up one hold that outlasts transactions. False if it has none, or had lost it. */
    public boolean release(Name name) {
        Optional<Hold> last = holds.reversed().stream()
                .filter(hold -> hold.name().equals(name) && !hold.endsWithTransaction())
                .findFirst();
        boolean wasHeld = last.filter(hold -> isGranted(hold.id())).isPresent();
        last.ifPresent(hold -> releaseIf(hold::equals));
        return wasHeld;
    }

    public void releaseThoseOfSession() {
        releaseIf(hold -> !hold.endsWithTransaction());
    }

    public void endTransaction() {
        isInBlock = false;
        hasWaited = false;
        forgetWrites();
        releaseIf(Hold::endsWithTransaction);
    }

    /** What releases the locks that the transaction takes from now on. */
    public Runnable savepoint() {
        long first = taken;
        return () -> {
            writes.values().removeIf(write -> write.number() >= first);
            reads.values().removeIf(number -> number >= first);
            releaseIf(hold -> hold.endsWithTransaction() && hold.number() >= first);
        };
    }

    /** Not counting those that its statements took by themselves, which can take them again. */
    public boolean hasLostAny() {
        return holds.stream().anyMatch(hold -> !hold.isUnasked() && !isGranted(hold.id()));
    }

    /** Fails if another session has taken one of its locks, which had lapsed. */
    public void requireHeld() {
        for (Hold hold : holds) {
            if (!hold.isMark() && !isGranted(hold.id())) {
                throw hold.endsWithTransaction()
                        ? WriteSet.conflict("its lock lapsed while its session was idle, or its node out of reach")
                        : new SqlException(
                                SqlState.WRONG_STATE,
                                "An advisory lock of this session lapsed while its node was out of reach, and another has taken it. Nothing was saved. Unlock it.");
            }
        }
    }

    /** Lets the commit pass its own locks. Has it refused if it has lost one, or if another's lock should have waited for it. */
    public void claimFor(WriteSet changes) {
        changes.commitUnder(heldIds());
        if (isInBlock || writesWhatItRead || statementReads) {
            writes.values().forEach(write -> changes.expect(write.premise()));
        }
    }

    /** Likewise for a command that is a whole transaction. */
    public Command claimFor(Command command) {
        return holds.isEmpty() ? command : new Command.UnderLocks(heldIds(), command);
    }

    /** The catalog knows nothing of this wait, so it cannot find a deadlock in it. False if it gives up, since a later LOCK TABLE has passed it. */
    private boolean awaitRelease(Set<Long> tables, long sinceNanos) {
        NodeLocks all = node();
        SeenLocks first = all.seen();
        Supplier<List<CatalogLock>> inTheWay = () ->
                all.seen().stoppingWrites(tables, session, all.catalog.local().clockMillis());
        boolean wasAtWork = isAtWork;
        isAtWork = false;
        workedNanos = sinceNanos;
        try {
            checkPatience(sinceNanos);
            // So that a write which this node sees no reason to stop does not spin.
            LockSupport.parkNanos(PAUSE_NANOS);
            all.await(
                    () -> {
                        List<CatalogLock> locks = inTheWay.get();
                        return locks.isEmpty()
                                || locks.stream().anyMatch(lock -> !lock.isUnasked() && !first.isGranted(lock.id()));
                    },
                    () -> {
                        checkPatience(sinceNanos);
                        all.moveClock();
                    });
            return inTheWay.get().isEmpty();
        } finally {
            isAtWork = wasAtWork;
        }
    }

    private List<Long> heldIds() {
        requireHeld();
        return holds.stream()
                .filter(hold -> !hold.isMark() || isGranted(hold.id()))
                .map(Hold::id)
                .distinct()
                .toList();
    }

    private boolean isStoppedIn(CatalogState state, long table) {
        return state.locks().stream()
                .anyMatch(lock -> lock.session() != session
                        && lock.stopsWritesTo(table)
                        && lock.untilMillis() >= state.clockMillis());
    }

    private boolean markWrite(long table, boolean waits) {
        return holds.size() >= MOST_HELD
                || holds.stream().anyMatch(hold -> hold.excludesOthersFrom(table))
                || takeUnasked(new Name(CatalogLock.Kind.TABLE, table, CatalogLock.Mode.WRITE), waits);
    }

    /** False only if it does not wait, and another is in its way. */
    private boolean takeUnasked(Name name, boolean waits) {
        releaseIf(hold -> hold.name().equals(name) && hold.isUnasked() && !isGranted(hold.id()));
        if (holds.stream().anyMatch(hold -> hold.name().equals(name))) {
            return true;
        }
        try {
            Optional<Long> id = ask(name, waits, true);
            id.ifPresent(granted -> holds.add(new Hold(name, granted, true, taken++, true)));
            return id.isPresent();
        } catch (SqlException failure) {
            if (failure.state() != SqlState.RESOURCE_LIMIT) {
                throw failure;
            }
            return true;
        }
    }

    private Optional<Long> ask(Name name, boolean waits, boolean isUnasked) {
        long startNanos = System.nanoTime();
        NodeLocks all = node();
        hasWaited |= waits;
        while (true) {
            long id = ThreadLocalRandom.current().nextLong();
            CatalogLock wanted = new CatalogLock(
                    id,
                    session,
                    pid.getAsInt(),
                    name.kind(),
                    name.key(),
                    name.mode(),
                    false,
                    0,
                    Optional.of(user),
                    isUnasked);
            Outcome outcome = all.take(wanted, waits);
            if (outcome instanceof Outcome.Refused refused) {
                if (refused.state() == SqlState.LOCK_NOT_AVAILABLE) {
                    return Optional.empty();
                }
                outcome.orThrow();
            }
            if (!(outcome instanceof Outcome.Saved)) {
                // To wait for its release would take as long again.
                all.releaseSoon(outcome instanceof Outcome.NotSaved ? List.of() : List.of(id));
                throw unreachable();
            }
            all.add(
                    id,
                    () -> name.kind() != CatalogLock.Kind.TABLE
                            || isAtWork
                            || System.nanoTime() - workedNanos < IDLE_NANOS);
            boolean isHeld = false;
            try {
                if (!isUnasked) {
                    all.catalog.read();
                }
                all.await(() -> !all.seen().isWaiting(id), () -> checkPatience(startNanos));
                isHeld = isGranted(id);
            } finally {
                all.release(isHeld ? List.of() : List.of(id));
            }
            if (isHeld) {
                return Optional.of(id);
            }
        }
    }

    private static SqlException unreachable() {
        return new SqlException(
                SqlState.UNREACHABLE, "The catalog could not be reached for a lock. Nothing was saved.");
    }

    private void checkPatience(long sinceNanos) {
        hasWaited = true;
        Cancellation.checkBeforeWaiting();
        Duration most = timeout.get();
        if (!most.isZero() && System.nanoTime() - sinceNanos > most.toNanos()) {
            throw new SqlException(SqlState.LOCK_NOT_AVAILABLE, "canceling statement due to lock timeout");
        }
    }

    private void releaseIf(Predicate<Hold> isOver) {
        List<Hold> over = holds.stream().filter(isOver).toList();
        if (holds.removeIf(isOver)) {
            List<Long> ids = over.stream()
                    .map(Hold::id)
                    .distinct()
                    .filter(id -> holds.stream().noneMatch(hold -> hold.id() == id))
                    .toList();
            if (over.stream().allMatch(Hold::isUnasked)) {
                node().releaseUnasked(ids);
            } else {
                node().release(ids);
            }
        }
    }

    private boolean isGranted(long id) {
        return node().seen().isGranted(id);
    }

    private NodeLocks node() {
        return Objects.requireNonNull(node);
    }
}
