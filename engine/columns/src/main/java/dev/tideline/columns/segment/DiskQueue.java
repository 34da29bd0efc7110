package dev.tideline.columns.segment;

import dev.tideline.columns.Cancellation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The queries' reads of one disk. A disk serves what it is given in its own order, so reads go to it in pieces, and only
 * a window of them at a time. The rest wait here, where the query that has read least goes first.
 *
 * <p>A <em>short</em> query, which has read only a few windows, does not wait for the others' room. Its next read mostly
 * depends on its last, so they also leave the disk to it until it has been quiet for a moment. While such queries keep coming,
 * reads are {@linkplain ReadSpacing spaced}, so that the disk is never behind. Upkeep goes after them, and before all others for
 * up to a third of the bytes. Thread-safe.
 */
public final class DiskQueue {
    /** Not yet its turn. */
    static final long WAIT = -1;

    /** A piece that has waited so long goes whatever its rank, so that no query stops altogether. */
    private static final long LONGEST_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

    /** Only the oldest read's does, and only so often, or a line of scans would take half the disk ahead of short queries. */
    private static final long OUT_OF_TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** However slow the disk, such pieces take no more than this part of its time. */
    private static final int PART_OUT_OF_TURN = 10;

    private static final long MOST_PIECE_BYTES = 1 << 20;
    private static final int PIECES_PER_WINDOW = 3;
    private static final int WINDOWS_OF_SHORT_QUERY = 8;
    /** Queries that have read so many windows take turns, or the oldest would wait until every newer one had ended. */
    private static final int WINDOWS_OF_LONG_QUERY = 48;

    /** A query that has read nothing may be so far ahead of the spacing. That falls to nothing as it stops being short. */
    private static final long MOST_LEAD_NANOS = TimeUnit.MILLISECONDS.toNanos(70);

    /** For so long after a read, more of its kind are expected. */
    private static final long LATELY_NANOS = TimeUnit.SECONDS.toNanos(3);

    private static final int SHORT_QUERIES_REMEMBERED = 16;
    private static final int PIECES_REMEMBERED = 8;
    private static final int PIECES_OF_LONG_RUN = 64;

    /** More than a throttle's stall. */
    private static final long LEAST_LATE_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

    private static final int TIMES_USUAL_IF_LATE = 4;

    /** A piece that has taken so long may be of a file that hangs, and no longer takes room. */
    private static final long HANGING_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final long QUIET_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

    /** Leaving the disk to short queries may waste this part of its time, of which so much can be saved up. */
    private static final int PART_WASTED = 8;

    private static final double MOST_SAVED_NANOS = 500e6;
    private static final long LOOK_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** Long scans are the first to try a slow disk again, so it is found slow anew before a short query has to wait. */
    static final long SHUNNED_BY_ALL_NANOS = TimeUnit.SECONDS.toNanos(10);

    static final long SHUNNED_NANOS = TimeUnit.SECONDS.toNanos(20);

    /** One read, from its first piece to its last. For one thread. */
    final class Read implements AutoCloseable {
        private final List<QueryReads> queries;
        private final Thread thread = Thread.currentThread();
        private final long number = reads++;
        private long bytesLeft;
        private long waitingSince;
        private long admittedAt;
        private volatile long pieceBytes = WAIT;

        private Read(List<QueryReads> queries, long bytes) {
            this.queries = queries;
            this.bytesLeft = bytes;
        }

        /** How many bytes it may read now, or {@link #WAIT}. */
        long turn() {
            synchronized (DiskQueue.this) {
                dispatch();
                return pieceBytes;
            }
        }

        /** Waits a little for its turn, and throws if its thread's work has been cancelled. */
        long awaitTurn() {
            if (pieceBytes == WAIT && turn() == WAIT) {
                Cancellation.checkBeforeWaiting();
                boolean interrupted = Thread.interrupted();
                LockSupport.parkNanos(
                        heldBack == this ? Math.min(heldUntil - clock.getAsLong(), LOOK_NANOS) : LOOK_NANOS);
                if (interrupted) {
                    thread.interrupt();
                }
            }
            return pieceBytes;
        }

        /**
         * Ends a piece, and joins the line for the next in the same step, so that it keeps its place. False after the last.
         *
         * @param diskBytes what the piece took from the disk itself, and not from the system's cache
         */
        boolean next(long diskBytes) {
            synchronized (DiskQueue.this) {
                bytesLeft -= pieceBytes;
                spacing.ended(pieceBytes, diskBytes, passTime());
                pace.noteFromDisk(isUpkeep() ? 0 : diskBytes);
                leave(this, pieceBytes);
                if (bytesLeft > 0) {
                    line(this);
                }
                dispatch();
                return bytesLeft > 0;
            }
        }

        /** Whether another replica had better make it. */
        boolean isShunned() {
            long since = clock.getAsLong() - foundSlowAt;
            synchronized (DiskQueue.this) {
                return since < SHUNNED_BY_ALL_NANOS || (isShort(this) && (since < SHUNNED_NANOS || isFarBehind()));
            }
        }

        /** After so long at the disk, a short query's piece had better be read from another replica. Empty for all others. */
        OptionalLong patienceNanos() {
            synchronized (DiskQueue.this) {
                return spacing.hasBeenMeasured() && isShort(this) ? OptionalLong.of(lateNanos()) : OptionalLong.empty();
            }
        }

        @Override
        public void close() {
            synchronized (DiskQueue.this) {
                if (waiting.remove(this) || leave(this, 0)) {
                    dispatch();
                }
            }
        }

        /** A chunk that several queries wait for is as urgent as the least of them. */
        private long rank() {
            long least = Long.MAX_VALUE;
            for (QueryReads query : queries) {
                least = Math.min(
                        least,
                        query == QueryReads.UPKEEP
                                ? upkeepsRank()
                                : Math.min(query.readBytes(), WINDOWS_OF_LONG_QUERY * windowBytes));
            }
            return least;
        }

        boolean isUpkeep() {
            return queries.getFirst() == QueryReads.UPKEEP;
        }
    }

    private final LongSupplier clock;
    private final DiskPace pace = new DiskPace();
    private volatile long foundSlowAt;

    /** The read that would go, were it not for the spacing or a pause for short queries. */
    private volatile @Nullable Read heldBack;

    private volatile long heldUntil;

    // Guarded by this.
    private final SequencedSet<Read> waiting = new LinkedHashSet<>();
    private final List<Read> underWay = new ArrayList<>();
    private final ReadSpacing spacing;

    /** When each last read, the latest last. A scan begins as one of these. */
    private final SequencedMap<QueryReads, Long> shortQueries = new LinkedHashMap<>();

    private long usualPieceNanos;
    private long longRunPieceNanos;
    private long upkeepsCredit;
    private long longReadAt;
    private long toldUntil;
    private long queryReadAt;
    private long windowBytes = pace.windowBytes();
    private boolean hasBacklog;
    private boolean isQueryHeldBack;
    private long outOfTurnAt;
    private long reads;
    private long shortEndedAt;
    private long dispatchedAt;
    private double savedNanos = MOST_SAVED_NANOS;

    /** The part of the window that is empty for the sake of short queries. */
    private double wastedPart;

    public DiskQueue() {
        this(System::nanoTime);
    }

    public DiskQueue(LongSupplier clock) {
        this.clock = clock;
        this.dispatchedAt = clock.getAsLong();
        this.shortEndedAt = dispatchedAt - QUIET_NANOS;
        this.foundSlowAt = dispatchedAt - SHUNNED_NANOS;
        this.longReadAt = dispatchedAt - LATELY_NANOS;
        this.queryReadAt = longReadAt;
        this.outOfTurnAt = dispatchedAt;
        this.spacing = new ReadSpacing(dispatchedAt);
    }

    /** It takes no lock. */
    public DiskLoad load() {
        return pace.load(clock.getAsLong());
    }

    /** For a while it refuses the reads that other replicas can make. */
    public synchronized void shun() {
        foundSlowAt = clock.getAsLong();
        spacing.forget();
    }

    /** Whether a query has lately read it. */
    synchronized boolean isInUse() {
        return clock.getAsLong() - queryReadAt < LATELY_NANOS;
    }

    /** Counts the bytes against the first of the queries. */
    synchronized Read begin(List<QueryReads> queries, long bytes) {
        queries.getFirst().count(bytes);
        Read read = new Read(queries, bytes);
        noteKind(read, clock.getAsLong());
        line(read);
        dispatch();
        return read;
    }

    private void noteKind(Read read, long now) {
        if (isShort(read)) {
            shortQueries.putLast(read.queries.getFirst(), now);
        } else if (!read.isUpkeep()) {
            longReadAt = now;
        }
        queryReadAt = read.isUpkeep() ? queryReadAt : now;
        shortQueries
                .entrySet()
                .removeIf(query ->
                        now - query.getValue() > LATELY_NANOS || query.getKey().readBytes() > shortBytes());
        if (shortQueries.size() > SHORT_QUERIES_REMEMBERED) {
            shortQueries.pollFirstEntry();
        }
        spacing.setWanted(!shortQueries.isEmpty());
    }

    private void line(Read read) {
        read.pieceBytes = WAIT;
        read.waitingSince = clock.getAsLong();
        waiting.add(read);
    }

    private boolean leave(Read read, long bytes) {
        if (!underWay.remove(read)) {
            return false;
        }
        long now = clock.getAsLong();
        shortEndedAt = isShort(read) ? now : shortEndedAt;
        if (!read.isUpkeep()) {
            // A long scan's wait for its turn says nothing of how late a short query's node may be.
            pace.end(bytes, isShort(read) ? read.waitingSince : read.admittedAt, hasBacklog, now);
            longRunPieceNanos += isShort(read) ? 0 : (now - read.admittedAt - longRunPieceNanos) / PIECES_OF_LONG_RUN;
            usualPieceNanos += isShort(read) ? 0 : (now - read.admittedAt - usualPieceNanos) / PIECES_REMEMBERED;
        }
        return true;
    }

    private long passTime() {
        long now = clock.getAsLong();
        long nanos = now - dispatchedAt;
        savedNanos = Math.min(savedNanos + nanos * (1.0 / PART_WASTED - wastedPart), MOST_SAVED_NANOS);
        spacing.passed(nanos, hasBacklog, wastedPart);
        dispatchedAt = now;
        return now;
    }

    private void dispatch() {
        long now = passTime();
        windowBytes = spacing.isOn() ? pace.windowAtMost(spacing.bytesIn(DiskPace.WINDOW_NANOS)) : pace.windowBytes();
        admitOverdue(now);
        Read held = null;
        wastedPart = 0;
        for (Read read = foremost(); held == null && read != null; read = foremost()) {
            long early = earlyNanos(read, now);
            if (early > 0) {
                held = read;
                heldUntil = now + early;
            } else if (!hasRoomFor(read, now)) {
                if (spacing.waitNanos(now) <= 0) {
                    spacing.fellBehind(now);
                }
                break;
            } else if (!isShort(read) && isLeftToShortQueries(now)) {
                held = read;
                heldUntil = now + QUIET_NANOS / 2;
                wastedPart = Math.max(0, 1 - (double) bytesUnderWay(false, now) / windowBytes);
            } else {
                admit(read);
            }
        }
        hasBacklog = !waiting.isEmpty();
        holdBack(held, now);
    }

    private void admitOverdue(long now) {
        long interval = Math.max(OUT_OF_TURN_NANOS, PART_OUT_OF_TURN * pace.nanosFor(windowBytes / PIECES_PER_WINDOW));
        if (now - outOfTurnAt > interval && bytesUnderWay(false, now) <= windowBytes) {
            outOfTurnAt = now;
            waiting.stream()
                    .filter(read -> now - read.waitingSince > LONGEST_WAIT_NANOS)
                    .min(Comparator.comparingLong(read -> read.number))
                    .ifPresent(this::admit);
        }
    }

    private long earlyNanos(Read read, long now) {
        if (!isShort(read)) {
            return spacing.waitNanos(now);
        }
        boolean isBesideScans = now - longReadAt < LATELY_NANOS;
        return isBesideScans
                ? spacing.waitNanos(now) - (long) (MOST_LEAD_NANOS * (1 - (double) read.rank() / shortBytes()))
                : 0;
    }

    /** The disk counts as at work meanwhile, or a throttled one would seem far faster than it is. */
    private void holdBack(@Nullable Read held, long now) {
        boolean isQuery = held != null && !held.isUpkeep();
        if (isQuery != isQueryHeldBack) {
            isQueryHeldBack = isQuery;
            pace.hold(isQuery, now);
        }
        // One whose time has moved up must hear of it, as when the piece before it was found in the system's cache.
        if (held != null && (heldBack != held || heldUntil - toldUntil < 0)) {
            toldUntil = heldUntil;
            heldBack = held;
            LockSupport.unpark(held.thread == Thread.currentThread() ? null : held.thread);
        }
        heldBack = held;
    }

    /** A disk that answers the others' pieces in a moment, as a throttled one does while it is spaced, gains nothing by it. */
    private boolean isLeftToShortQueries(long now) {
        return savedNanos > 0
                && !pace.isFast()
                && usualPieceNanos > QUIET_NANOS
                && !spacing.isMeasuring()
                && (now - shortEndedAt < QUIET_NANOS || underWay.stream().anyMatch(this::isShort));
    }

    private boolean isShort(Read read) {
        return read.rank() <= shortBytes();
    }

    /** Its peers take a second to show that it has turned slow, and short queries need not wait for that. */
    private boolean isFarBehind() {
        return spacing.hasBeenMeasured()
                && !underWay.isEmpty()
                && clock.getAsLong() - underWay.getFirst().admittedAt > lateNanos();
    }

    private long lateNanos() {
        return Math.max(LEAST_LATE_NANOS, TIMES_USUAL_IF_LATE * longRunPieceNanos);
    }

    private long upkeepsRank() {
        return upkeepsCredit >= 0 ? shortBytes() + 1 : Long.MAX_VALUE;
    }

    private long shortBytes() {
        return WINDOWS_OF_SHORT_QUERY * windowBytes;
    }

    private @Nullable Read foremost() {
        Read best = null;
        long bestRank = 0;
        for (Read read : waiting) {
            long rank = read.rank();
            if (best == null || rank < bestRank || (rank == bestRank && read.number < best.number)) {
                best = read;
                bestRank = rank;
            }
        }
        return best;
    }

    private boolean hasRoomFor(Read read, long now) {
        return bytesUnderWay(isShort(read), now) + pieceOf(read) <= windowBytes;
    }

    private long bytesUnderWay(boolean onlyShort, long now) {
        long bytes = 0;
        for (Read read : underWay) {
            bytes += (onlyShort && !isShort(read)) || now - read.admittedAt > HANGING_NANOS ? 0 : read.pieceBytes;
        }
        return bytes;
    }

    private long pieceOf(Read read) {
        return Math.min(read.bytesLeft, Math.min(windowBytes / PIECES_PER_WINDOW, MOST_PIECE_BYTES));
    }

    private void admit(Read read) {
        waiting.remove(read);
        underWay.add(read);
        read.pieceBytes = pieceOf(read);
        read.admittedAt = clock.getAsLong();
        spacing.given(read.pieceBytes, read.admittedAt);
        upkeepsCredit = Math.clamp(
                upkeepsCredit + (read.isUpkeep() ? -read.pieceBytes : read.pieceBytes / 2), -windowBytes, windowBytes);
        if (!read.isUpkeep()) {
            pace.begin(read.admittedAt);
        }
        if (read.thread != Thread.currentThread()) {
            LockSupport.unpark(read.thread);
        }
    }
}
