package dev.tideline.dataflow.worker;

import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.segment.SegmentUnavailableException;
import dev.tideline.dataflow.host.Host;
import dev.tideline.dataflow.protocol.Job;
import dev.tideline.dataflow.protocol.SplitData;
import dev.tideline.plan.physical.FileAccess;
import dev.tideline.plan.physical.Operation;
import dev.tideline.plan.source.FileSource;
import dev.tideline.plan.source.FileSplit;
import dev.tideline.plan.source.SourceSplit;
import java.time.Duration;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Fetches for a job's next splits of foreign files, so that no core waits for a store. Thread-safe. */
final class FileReads {
    private static final int SPLITS_PER_CORE = 4;

    /** A split has so many nodes, and each must have had its try by the deadline. */
    private static final int TRIES_WITHIN_DEADLINE = 4;

    private record Begun(FileAccess.Reading reading, MemoryBudget memory) {}

    private final Host host;
    private final Operation.Scan scan;
    private final Duration deadline;
    private final MemoryBudget budget;

    /** Guarded by this. */
    private final IdentityHashMap<FileSplit, Begun> begun = new IdentityHashMap<>();

    /** After a failure, splits are given back at once for a while. Otherwise each would wait for the store in its turn. */
    private volatile @Nullable Outage outage;

    private record Outage(SegmentUnavailableException cause, long until) {}

    private FileReads(Host host, Operation.Scan scan, Duration deadline, MemoryBudget budget) {
        this.deadline = deadline;
        this.host = host;
        this.scan = scan;
        this.budget = budget;
    }

    /** Null unless the job reads foreign files. */
    static @Nullable FileReads of(Job job, Host host, MemoryBudget budget) {
        return job.fragment().source().operation() instanceof Operation.Scan read
                        && read.scan().source() instanceof FileSource
                ? new FileReads(
                        host, read, Duration.ofNanos(job.policy().deadlineNanos() / TRIES_WITHIN_DEADLINE), budget)
                : null;
    }

    /** As {@link ReadAhead#prepare}. */
    synchronized @Nullable CompletableFuture<?> prepare(Collection<Task> upcoming) {
        return beginFirst(upcoming.stream().flatMap(FileReads::splits));
    }

    private synchronized @Nullable CompletableFuture<?> beginFirst(Stream<FileSplit> splits) {
        List<FileSplit> next = splits.limit(budget.isMostlyReserved() ? 1 : (long) SPLITS_PER_CORE * host.cores())
                .toList();
        try {
            return next.stream()
                    .map(split ->
                            begun.computeIfAbsent(split, this::begin).reading().ready())
                    .toList()
                    .stream()
                    .findFirst()
                    .filter(ready -> !ready.isDone())
                    .orElse(null);
        } catch (SegmentUnavailableException _) {
            // The task meets it again, and gives its split back.
            return null;
        }
    }

    /** Reads the first of a task's remaining splits. */
    void read(List<SourceSplit> rest, Consumer<FileAccess.Part> out) {
        var _ = beginFirst(rest.stream().map(FileSplit.class::cast));
        FileSplit split = (FileSplit) rest.getFirst();
        Begun own = Objects.requireNonNullElseGet(take(split), () -> begin(split));
        try (MemoryBudget _ = own.memory()) {
            own.reading().read(out);
        } catch (SegmentUnavailableException e) {
            outage = new Outage(e, host.nanos() + deadline.toNanos());
            throw e;
        }
    }

    void release(Task task) {
        splits(task)
                .map(this::take)
                .filter(Objects::nonNull)
                .forEach(unused -> unused.memory().close());
    }

    synchronized void forgetAll() {
        begun.clear();
    }

    private Begun begin(FileSplit split) {
        Outage last = outage;
        if (last != null && host.nanos() - last.until() < 0) {
            throw last.cause();
        }
        MemoryBudget memory = budget.child();
        return new Begun(host.files().open(scan.scan(), scan.condition(), split, deadline, memory), memory);
    }

    private synchronized @Nullable Begun take(FileSplit split) {
        return begun.remove(split);
    }

    private static Stream<FileSplit> splits(Task task) {
        return task.work() instanceof SplitData.Sourced(List<SourceSplit> splits)
                ? splits.stream().map(FileSplit.class::cast)
                : Stream.empty();
    }
}
