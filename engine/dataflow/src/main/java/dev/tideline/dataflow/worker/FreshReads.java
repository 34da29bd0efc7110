package dev.tideline.dataflow.worker;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static dev.tideline.dataflow.host.Durations.SECOND;

import dev.tideline.columns.segment.FreshSlice;
import dev.tideline.columns.segment.SegmentSource;
import dev.tideline.columns.segment.SegmentUnavailableException;
import dev.tideline.columns.table.RowSet;
import dev.tideline.dataflow.host.Host;
import dev.tideline.dataflow.protocol.FreshFile;
import dev.tideline.dataflow.protocol.Job;
import dev.tideline.dataflow.protocol.SplitData;
import dev.tideline.dataflow.protocol.SplitData.Morsel;
import dev.tideline.plan.physical.Operation;
import dev.tideline.plan.physical.PlanFragment;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * The fresh segments that one job's splits share on this node. Before a split runs, its partition's rows of each are borrowed if
 * they are not here, which usually brings those of all its other splits. If that fails or takes long, the splits are refused as
 * any whose copy is missing, and the next to come tries again. Thread-safe.
 */
final class FreshReads {
    private static final long MOST_PATIENCE = 2 * SECOND;
    private static final long REST_AFTER_FAILURE = 100 * MILLISECOND;

    /** @param deleted as the slice numbers its rows */
    private record Ready(int scan, long segment, FreshSlice slice, RowSet deleted) {}

    /** What was borrowed for the sake of one partition. */
    private static final class Loans {
        final CompletableFuture<List<Ready>> files;

        /** Completes when all are here, one has failed, or patience has run out. */
        final CompletableFuture<Boolean> settled;

        Loans(CompletableFuture<List<Ready>> files) {
            this.files = files;
            this.settled = files.handle((_, _) -> true);
        }

        boolean isReady() {
            return files.state() == Future.State.SUCCESS;
        }

        boolean covers(int partition) {
            return isReady()
                    && files.resultNow().stream()
                            .allMatch(file -> file.slice().covers().test(partition));
        }
    }

    private final Host host;
    private final SegmentSource segments;

    // Guarded by this. Only the last can be unready.
    private final List<Loans> all = new ArrayList<>();
    private long retryAt = Long.MAX_VALUE;

    FreshReads(Host host, SegmentSource segments) {
        this.host = host;
        this.segments = segments;
    }

    /** What a driver must wait for before it takes that task, or null. */
    synchronized @Nullable CompletableFuture<?> awaited(Job job, @Nullable Task task) {
        if (job.fresh().isEmpty() || task == null || !(task.work() instanceof SplitData.Scan split)) {
            return null;
        }
        if (host.nanos() >= retryAt) {
            all.clear();
            retryAt = Long.MAX_VALUE;
        }
        if (covering(split.partition()).isPresent()) {
            return null;
        }
        if (all.isEmpty() || all.getLast().isReady()) {
            all.add(borrow(job, split.partition()));
        }
        return all.getLast().settled.isDone() ? null : all.getLast().settled;
    }

    /** For when a file could not be read. A borrowed one may have been damaged, or given up for being idle. */
    synchronized void tryAgainSoon() {
        retryAt = Math.min(retryAt, host.nanos() + REST_AFTER_FAILURE);
    }

    /** The split, with its partition's fresh rows among its morsels. */
    SplitData.Scan addedTo(SplitData.Scan split, Job job) {
        if (job.fresh().isEmpty()) {
            return split;
        }
        List<Morsel> own = new ArrayList<>(split.morsels());
        Map<Integer, List<Morsel>> neighbours = new TreeMap<>();
        split.neighbours().forEach((scan, morsels) -> neighbours.put(scan, new ArrayList<>(morsels)));
        int source = job.fragment().source().id();
        for (Ready file : ready(split.partition())) {
            file.slice.runs().forEach(split.partition(), (from, to, leftOut) -> {
                List<Morsel> morsels =
                        file.scan == source ? own : neighbours.computeIfAbsent(file.scan, _ -> new ArrayList<>());
                morsels.add(new Morsel(
                        file.segment, file.slice.checksum(), from, to, file.deleted.around(from, to), leftOut));
            });
        }
        return new SplitData.Scan(split.partition(), own, split.partners(), neighbours, split.keys());
    }

    private synchronized List<Ready> ready(int partition) {
        Loans loans = covering(partition).orElse(null);
        if (loans == null) {
            tryAgainSoon();
            throw new SegmentUnavailableException("A fresh segment could not be borrowed");
        }
        return loans.files.resultNow();
    }

    private Optional<Loans> covering(int partition) {
        return all.stream().filter(loans -> loans.covers(partition)).findFirst();
    }

    private Loans borrow(Job job, int partition) {
        List<CompletableFuture<Ready>> files = new ArrayList<>();
        for (PlanFragment node : job.fragment().subtree()) {
            if (node.operation() instanceof Operation.Scan read) {
                for (FreshFile file : job.fresh().getOrDefault(node.id(), List.of())) {
                    Morsel whole = file.whole();
                    files.add(segments.borrow(
                                    read.scan().table(), whole.segment(), whole.checksum(), file.holders(), partition)
                            .thenApply(slice -> new Ready(
                                    node.id(),
                                    whole.segment(),
                                    slice,
                                    slice.runs().placesOf(whole.deleted()))));
                }
            }
        }
        Loans loans = new Loans(CompletableFuture.allOf(files.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> files.stream().map(CompletableFuture::resultNow).toList()));
        if (!loans.settled.isDone()) {
            host.controlAfter(
                    Math.min(MOST_PATIENCE, job.policy().deadlineNanos() / 4), () -> loans.settled.complete(true));
        }
        return loans;
    }
}
