package dev.tideline.dataflow.worker;

import dev.tideline.columns.Cancellation;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.chunk.Chunk;
import dev.tideline.columns.segment.QueryReads;
import dev.tideline.columns.segment.SegmentReader;
import dev.tideline.columns.segment.SegmentUnavailableException;
import dev.tideline.columns.segment.TileIndex;
import dev.tideline.dataflow.host.Host;
import dev.tideline.dataflow.protocol.Job;
import dev.tideline.dataflow.protocol.SplitData;
import dev.tideline.operators.scan.Scanner;
import dev.tideline.plan.physical.Operation;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;

/**
 * Once a job has had to wait for the disk, reads its next morsels on other threads, in its {@link ReadOrder}. The disk then works
 * while the core does, and the core is free for other queries meanwhile. Each such read costs two changes of thread, so it stops
 * again when the job comes to cached data. Thread-safe.
 */
final class ReadAhead implements ReadOrder.Reader {
    /** A morsel that takes more of the pool is read by its scan, a stripe at a time. */
    private static final int LARGEST_SHARE = 32;

    /** It goes on while one morsel in this many needs the disk. */
    private static final int CREDIT_PER_MISS = 8;

    private static final int MOST_CREDIT = 32;

    /** A column is worth sharing if it has at least this part of the bytes of the job's largest. */
    private static final int HEAVY_PART = 4;

    /** How many more cached morsels it takes to stop it. */
    private final AtomicInteger credit = new AtomicInteger();

    private final SharedPass pass;
    private final ReadOrder order;
    private final QueryReads query;
    private final MemoryBudget budget;

    /** By what the latest scan from disk fetched. A selective filter needs most columns too seldom to read them ahead. */
    private volatile Scanner.Forecast columns;

    private volatile BitSet heavyColumns = new BitSet();
    private volatile long morselBytes;

    /** A lookup wants too little of a tiled segment for that to be read ahead. */
    private volatile boolean isLookup;

    /** Only plain row ranges come in no order that a seal, a frontier or a partition's pass relies on. */
    private volatile boolean keepsOrder;

    private volatile boolean isHedged;
    private volatile Set<Integer> refused = ConcurrentHashMap.newKeySet();
    private volatile boolean isStopped;

    /** Null unless the job reads foreign files. */
    private volatile FileReads files;

    ReadAhead(SharedPass pass, QueryReads query, MemoryBudget budget) {
        this.pass = pass;
        this.query = query;
        this.budget = budget;
        this.order = new ReadOrder(pass, this);
    }

    void begin(Job job, Host host) {
        files = FileReads.of(job, host, budget);
        isHedged = job.policy().hedging();
        keepsOrder = !(job.fragment().source().operation() instanceof Operation.Scan read
                && read.cut() instanceof Operation.Scan.RowRanges);
    }

    /** For one scan of one of the job's tasks. The caller must have it {@link #forgetAll} in the end. */
    ReadAhead another() {
        ReadAhead other = new ReadAhead(pass, query, budget);
        other.isHedged = isHedged;
        other.refused = refused;
        return other;
    }

    /** Reads for a task that is already running. */
    void follow(Task task) {
        whenUsed(() -> order.follow(task));
    }

    boolean covers(SplitData.Morsel morsel) {
        synchronized (pass) {
            return order.covers(morsel);
        }
    }

    FileReads files() {
        return files;
    }

    /** @param reader has just scanned the morsel */
    void neededDisk(Scanner.Forecast forecast, boolean forLookup, SegmentReader reader, SplitData.Morsel morsel) {
        isLookup = forLookup;
        columns = forecast;
        noteSizes(forecast, reader, morsel);
        credit.updateAndGet(left -> Math.min(left + CREDIT_PER_MISS, MOST_CREDIT));
        whenUsed(() -> order.scanned(morsel));
    }

    void foundCached() {
        if (credit.get() > 0) {
            credit.decrementAndGet();
        }
    }

    @Override
    public boolean isReading() {
        return credit.get() > 0 && !isStopped;
    }

    /** Whether it would share more, or keep more disks at work, if it knew of all the splits that this node will get. */
    boolean wantsWholeShare() {
        if (!isReading()) {
            return false;
        }
        synchronized (pass) {
            return order.hasCompany() || pass.segments.diskCount() > 1;
        }
    }

    /** Starts reading for some of these tasks, and may move one to the front. Returns what the very first still waits for, or null. */
    CompletableFuture<?> prepare(Deque<Task> upcoming) {
        if (files != null) {
            return files.prepare(upcoming);
        }
        if (!isReading() || upcoming.isEmpty()) {
            return null;
        }
        synchronized (pass) {
            return isStopped ? null : order.prepare(upcoming, keepsOrder);
        }
    }

    /** Runs work for a task. A slow disk refuses each split only once, so a split never goes round for ever. */
    <T> T attempt(Task task, ScopedValue.CallableOp<T, RuntimeException> work) {
        return QueryReads.attempt(isHedged && !task.isStepOfPass() && !refused.contains(task.split()), work);
    }

    void noteRefusal(Task task) {
        refused.add(task.split());
    }

    void begins(Task task) {
        whenUsed(() -> order.begins(task));
    }

    void noteNewTask() {
        whenUsed(order::wake);
    }

    /** Moves the tasks that have been read for to the front, so that what is given back from the end wastes least. */
    void sortByProgress(Deque<Task> queue) {
        whenUsed(() -> {
            List<Task> tasks = new ArrayList<>(queue);
            tasks.sort(Comparator.comparingInt(task -> keepsOrder ? 0 : order.distanceOf(task)));
            queue.clear();
            queue.addAll(tasks);
        });
    }

    /** Whether another job will read its rows here anyway. */
    boolean isShared(Task task) {
        if (!isReading()) {
            return false;
        }
        synchronized (pass) {
            return order.isShared(task);
        }
    }

    /** If reading ahead failed, the scan tries again and meets the error itself. */
    SegmentReader open(SplitData.Morsel morsel) {
        SegmentReader prepared = null;
        if (columns != null) {
            synchronized (pass) {
                prepared = order.take(morsel);
            }
        }
        if (prepared == null) {
            return pass.segments.open(morsel.segment(), morsel.checksum());
        }
        letGo(prepared);
        return prepared;
    }

    /** For a task that has ended or been given back, whether or not it got to all of its morsels. */
    void release(Task task) {
        if (files != null) {
            files.release(task);
        }
        releaseReads(task);
    }

    /** For a job that has stopped. Its budget no longer counts what was read, so that must not wait in a queue with it. */
    void forgetAll() {
        isStopped = true;
        if (files != null) {
            files.forgetAll();
        }
        List<Task> tasks = new ArrayList<>();
        whenUsed(() -> tasks.addAll(order.tasks()));
        tasks.forEach(this::releaseReads);
    }

    @Override
    public boolean hasRoom() {
        return !budget.isTight();
    }

    @Override
    public BitSet heavyColumns() {
        return heavyColumns;
    }

    @Override
    public long morselBytes() {
        return morselBytes == 0 ? Long.MAX_VALUE : morselBytes;
    }

    @Override
    public void start(MorselRead read) {
        pass.readers.execute(() -> {
            SegmentReader reader = null;
            try {
                // Many jobs together could take the memory that their scans need.
                if (!read.isUnwanted && !budget.isClosed() && !budget.isMostlyReserved()) {
                    reader = Cancellation.call(
                            Cancellation.redoable(Cancellation.when(() -> read.isUnwanted || budget.isClosed())),
                            () -> query.during(() -> attempt(read.task.task, () -> reserved(load(read, columns)))));
                }
            } catch (SegmentUnavailableException | SqlException _) {
                // Reading ahead is only a saving.
            } finally {
                end(read, reader);
            }
        });
    }

    private void end(MorselRead read, SegmentReader reader) {
        boolean isWanted;
        synchronized (pass) {
            isWanted = order.ended(read, reader);
        }
        if (reader != null && !isWanted) {
            letGo(reader);
        }
    }

    /** Reserves for each chunk first, since several threads read at once, and one of long texts is tens of megabytes. */
    private SegmentReader load(MorselRead read, Scanner.Forecast forecast) {
        SplitData.Morsel morsel = read.morsel;
        SegmentReader reader = pass.segments.open(morsel.segment(), morsel.checksum());
        TileIndex.Span span = reader.tiles().span(read.keys).within(morsel.fromRow(), morsel.toRow());
        IntFunction<List<Integer>> wanted = stripe -> forecast.ordinals(reader, stripe);
        if (reader.decodedBytes(span.fromRow(), span.toRow(), wanted) > budget.limitBytes() / LARGEST_SHARE
                || isLookup && reader.tiles().tiles() > 1) {
            return reader;
        }
        try (MemoryBudget decoding = budget.child()) {
            return reader.holding(span.fromRow(), span.toRow(), wanted, decoding::reserve);
        }
    }

    private SegmentReader reserved(SegmentReader reader) {
        try {
            budget.reserve(reader.heldBytes());
            return reader;
        } catch (RuntimeException | Error failure) {
            reader.stopSharing();
            throw failure;
        }
    }

    private void letGo(SegmentReader reader) {
        reader.stopSharing();
        budget.reserve(-reader.heldBytes());
    }

    private void releaseReads(Task task) {
        List<SegmentReader> unused = new ArrayList<>(0);
        whenUsed(() -> unused.addAll(order.release(task)));
        unused.forEach(this::letGo);
    }

    private void noteSizes(Scanner.Forecast forecast, SegmentReader reader, SplitData.Morsel morsel) {
        int stripe = (morsel.toRow() - 1) / Chunk.MAX_ROWS;
        int row = stripe * Chunk.MAX_ROWS;
        List<Integer> ordinals = forecast.ordinals(reader, stripe);
        IntToLongFunction bytes = column -> reader.decodedBytes(row, row + 1, _ -> List.of(column));
        long most = ordinals.stream().mapToLong(bytes::applyAsLong).max().orElse(0);
        if (most > 0) {
            int stripes = stripe + 1 - morsel.fromRow() / Chunk.MAX_ROWS;
            morselBytes = Math.max(
                    morselBytes,
                    stripes * ordinals.stream().mapToLong(bytes::applyAsLong).sum());
            heavyColumns = ordinals.stream()
                    .filter(column -> bytes.applyAsLong(column) >= most / HEAVY_PART)
                    .collect(BitSet::new, BitSet::set, BitSet::or);
        }
    }

    /** A job on cached data never takes the node's lock. */
    private void whenUsed(Runnable change) {
        if (columns != null) {
            synchronized (pass) {
                change.run();
            }
        }
    }
}
