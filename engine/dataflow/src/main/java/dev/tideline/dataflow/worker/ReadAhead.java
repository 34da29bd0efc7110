package dev.tideline.dataflow.worker;

import dev.tideline.columns.KeyRange;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.segment.SegmentReader;
import dev.tideline.columns.segment.SegmentSource;
import dev.tideline.columns.segment.SegmentUnavailableException;
import dev.tideline.columns.segment.TileIndex;
import dev.tideline.dataflow.host.Host;
import dev.tideline.dataflow.protocol.Job;
import dev.tideline.dataflow.protocol.SplitData;
import dev.tideline.operators.scan.Scanner;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;

/**
 * Once a job has had to wait for the disk, reads its next morsels on other threads. The disk then works while the core does, and the core is
 * free for other queries meanwhile. Each such read costs two changes of thread, so it stops again when the job comes to cached data. Thread-safe.
 */
final class ReadAhead {
    private static final int MORSELS_PER_CORE = 3;

    /** These threads do not pause when the heap is full, so a larger morsel could use up the heap's reserve. Its scan reads it. */
    private static final int LARGEST_SHARE = 32;

    /** It goes on while one morsel in this many needs the disk. */
    private static final int CREDIT_PER_MISS = 8;

    private static final int MOST_CREDIT = 32;

    /** How many more cached morsels it takes to stop it. */
    private final AtomicInteger credit = new AtomicInteger();

    private final Executor readers;
    private final int cores;
    private final SegmentSource segments;
    private final MemoryBudget budget;
    private final Map<SplitData.Morsel, CompletableFuture<SegmentReader>> reads = new IdentityHashMap<>();

    /** By what the latest scan from disk fetched. A selective filter needs most columns too seldom to read them ahead. */
    private volatile Scanner.Forecast columns;

    /** A lookup wants too little of a tiled segment for that to be read ahead. */
    private volatile boolean isLookup;

    /** Null unless the job reads foreign files. */
    private volatile FileReads files;

    ReadAhead(Executor readers, int cores, SegmentSource segments, MemoryBudget budget) {
        this.readers = readers;
        this.cores = cores;
        this.segments = segments;
        this.budget = budget;
    }

    void begin(Job job, Host host) {
        files = FileReads.of(job, host, budget);
    }

    FileReads files() {
        return files;
    }

    void neededDisk(Scanner.Forecast forecast, boolean forLookup) {
        isLookup = forLookup;
        columns = forecast;
        credit.updateAndGet(left -> Math.min(left + CREDIT_PER_MISS, MOST_CREDIT));
    }

    void foundCached() {
        if (credit.get() > 0) {
            credit.decrementAndGet();
        }
    }

    /** Starts reading for the first of these tasks. Returns what the very first still waits for, or null. */
    CompletableFuture<?> prepare(Collection<Task> upcoming) {
        if (files != null) {
            return files.prepare(upcoming);
        }
        return credit.get() <= 0 || upcoming.isEmpty() ? null : startReads(upcoming);
    }

    /** If reading ahead failed, the scan tries again and meets the error itself. */
    SegmentReader open(SplitData.Morsel morsel) {
        SegmentReader prepared = columns == null ? null : take(morsel);
        return prepared != null ? prepared : segments.open(morsel.segment(), morsel.checksum());
    }

    /** For a task that has ended or been given back, whether or not it got to all of its morsels. */
    void release(Task task) {
        if (files != null) {
            files.release(task);
        }
        if (columns != null) {
            morsels(task).forEach(this::take);
        }
    }

    /** For a job that has stopped. Its budget no longer counts what was read, so that must not wait in a queue with it. */
    void forgetAll() {
        if (files != null) {
            files.forgetAll();
        }
        List<SplitData.Morsel> morsels;
        synchronized (this) {
            morsels = List.copyOf(reads.keySet());
        }
        morsels.forEach(this::take);
    }

    private synchronized CompletableFuture<?> startReads(Collection<Task> upcoming) {
        int most = budget.isTight() ? 1 : MORSELS_PER_CORE * cores;
        for (Iterator<Task> tasks = upcoming.iterator(); most > 0 && tasks.hasNext(); ) {
            Task task = tasks.next();
            List<SplitData.Morsel> morsels = morsels(task);
            for (SplitData.Morsel morsel : morsels.subList(0, Math.min(most, morsels.size()))) {
                reads.computeIfAbsent(morsel, _ -> read(morsel, ((SplitData.Scan) task.work()).range()));
                most--;
            }
        }
        return morsels(upcoming.iterator().next()).stream()
                .map(reads::get)
                .filter(read -> read != null && !read.isDone())
                .findFirst()
                .orElse(null);
    }

    private CompletableFuture<SegmentReader> read(SplitData.Morsel morsel, KeyRange keys) {
        CompletableFuture<SegmentReader> read = new CompletableFuture<>();
        readers.execute(() -> {
            try {
                // Each job reads ahead for itself, so many together could take the memory that their scans need.
                if (!budget.isClosed() && !read.isDone() && !budget.isMostlyReserved()) {
                    SegmentReader reader = load(morsel, keys, columns);
                    budget.reserve(reader.heldBytes());
                    if (!read.complete(reader)) {
                        budget.reserve(-reader.heldBytes());
                    }
                }
            } catch (SegmentUnavailableException | SqlException _) {
                // Reading ahead is only a saving.
            } finally {
                read.complete(null);
            }
        });
        return read;
    }

    /** Reserves first, since several threads read at once, and a chunk of long texts is tens of megabytes. */
    private SegmentReader load(SplitData.Morsel morsel, KeyRange keys, Scanner.Forecast forecast) {
        SegmentReader reader = segments.open(morsel.segment(), morsel.checksum());
        TileIndex.Span span = reader.tiles().span(keys).within(morsel.fromRow(), morsel.toRow());
        IntFunction<List<Integer>> wanted = stripe -> forecast.ordinals(reader, stripe);
        long bytes = reader.decodedBytes(span.fromRow(), span.toRow(), wanted);
        if (bytes > budget.limitBytes() / LARGEST_SHARE
                || isLookup && reader.tiles().tiles() > 1) {
            return reader;
        }
        try (MemoryBudget decoding = budget.child()) {
            decoding.reserve(SegmentReader.COPIES_WHILE_DECODING * bytes);
            return reader.holding(span.fromRow(), span.toRow(), wanted);
        }
    }

    private SegmentReader take(SplitData.Morsel morsel) {
        CompletableFuture<SegmentReader> read;
        synchronized (this) {
            read = reads.remove(morsel);
        }
        if (read == null || read.complete(null) || read.join() == null) {
            return null;
        }
        budget.reserve(-read.join().heldBytes());
        return read.join();
    }

    /** A key range's morsels are read by its partition's pass. */
    private static List<SplitData.Morsel> morsels(Task task) {
        return task.work() instanceof SplitData.Scan scan && (scan.keys().isEmpty() || task.isStepOfPass())
                ? scan.morsels()
                : List.of();
    }
}
