package dev.tideline.dataflow.write;

import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.segment.SegmentSink;
import dev.tideline.columns.table.Segment;
import dev.tideline.dataflow.host.Host;
import dev.tideline.dataflow.protocol.OutputSpec;
import dev.tideline.dataflow.protocol.TaskOutput;
import dev.tideline.plan.physical.Operation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Stores the segments of one job's finished attempts while the cores go on to the next splits. It holds no thread
 * while it waits for replicas. Thread-safe.
 */
public final class WriteBehind {

    /** With more attempts than this waiting for replicas, no other begins. */
    private static final int ATTEMPTS_PER_CORE = 2;

    /** Once some of an attempt's segments are stored, failing would waste them, and shows little about this node. */
    private static final int MOST_TRIES = 4;

    private final Host host;
    private final SegmentSink sink;
    private final MemoryBudget job;
    private final List<CompletableFuture<Void>> pending = new ArrayList<>();

    /** @param job closing this abandons what has not been sent */
    public WriteBehind(Host host, SegmentSink sink, MemoryBudget job) {
        this.host = host;
        this.sink = sink;
        this.job = job;
    }

    /** Takes the segments over. Exactly one of the two is called, on any thread, before this counts as idle. */
    public void store(
            OutputSpec.Route.Store route,
            UnsentSegments segments,
            Consumer<TaskOutput.Written> whenStored,
            Consumer<Throwable> whenFailed) {
        CompletableFuture<Void> over = new CompletableFuture<>();
        synchronized (this) {
            pending.add(over);
        }
        sendRest(route, segments, new ArrayList<>()).whenComplete((written, failure) -> {
            try (segments) {
                if (failure == null) {
                    whenStored.accept(written);
                } else {
                    whenFailed.accept(failure);
                }
            } finally {
                synchronized (this) {
                    pending.remove(over);
                }
                over.complete(null);
            }
        });
    }

    /** What must end before another task may begin, or null. */
    public synchronized CompletableFuture<?> awaited() {
        return pending.size() < ATTEMPTS_PER_CORE * host.cores()
                ? null
                : CompletableFuture.anyOf(pending.toArray(CompletableFuture[]::new));
    }

    public synchronized boolean isIdle() {
        return pending.isEmpty();
    }

    private CompletableFuture<TaskOutput.Written> sendRest(
            OutputSpec.Route.Store route, UnsentSegments segments, List<TaskOutput.Written.Stored> stored) {
        if (segments.isEmpty()) {
            return CompletableFuture.completedFuture(new TaskOutput.Written(
                    stored, segments.checksum(), segments.changes().totals()));
        }
        Operation.Write write = route.write();
        var destination = new SegmentSink.Destination(route.upload(), write.table(), write.expectedRows());
        return CompletableFuture.supplyAsync(() -> nextParcel(segments), host::read)
                .thenCompose(parcel -> send(destination, parcel, stored.isEmpty() ? 1 : MOST_TRIES)
                        .thenAccept(shipped -> {
                            for (int index = 0; index < parcel.size(); index++) {
                                int stretch = write.tiles().isPresent()
                                        ? parcel.get(index).stretch()
                                        : 0;
                                stored.add(new TaskOutput.Written.Stored(stretch, shipped.get(index)));
                            }
                        }))
                .thenCompose(_ -> sendRest(route, segments, stored));
    }

    /** Each try stores its files under new ids, and those of a failed one are never committed. */
    private CompletableFuture<List<Segment>> send(
            SegmentSink.Destination destination, List<SegmentSink.NewSegment> parcel, int tries) {
        return sink.store(destination, parcel)
                .exceptionallyCompose(failure -> tries > 1 && !job.isClosed()
                        ? send(destination, parcel, tries - 1)
                        : CompletableFuture.failedFuture(failure));
    }

    private List<SegmentSink.NewSegment> nextParcel(UnsentSegments segments) {
        if (job.isClosed()) {
            throw new CancellationException("The job has ended");
        }
        try {
            return segments.takeParcel();
        } catch (IOException lost) {
            throw new UncheckedIOException(lost);
        }
    }
}
