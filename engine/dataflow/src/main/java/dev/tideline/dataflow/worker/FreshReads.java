package dev.tideline.dataflow.worker;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static dev.tideline.dataflow.host.Durations.SECOND;

import dev.tideline.columns.segment.PartitionRuns;
import dev.tideline.columns.segment.SegmentSource;
import dev.tideline.columns.segment.SegmentUnavailableException;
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
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * The fresh segments that one job's splits share on this node. Before the first split runs, each is borrowed if it is not
 * here. If that fails or takes long, the splits are refused as any whose copy is missing, and the next to come tries again.
 * Thread-safe.
 */
final class FreshReads {
    private static final long MOST_PATIENCE = 2 * SECOND;
    private static final long REST_AFTER_FAILURE = 100 * MILLISECOND;

    private record Borrowed(int scan, Morsel whole, CompletableFuture<PartitionRuns> runs) {
        boolean isReady() {
            return runs.state() == Future.State.SUCCESS;
        }
    }

    private final Host host;
    private final SegmentSource segments;

    // Guarded by this.
    private List<Borrowed> files = List.of();
    /** Completes when all are here, one has failed, or patience has run out. Null before the first try. */
    private @Nullable CompletableFuture<?> settled;

    private long retryAt = Long.MAX_VALUE;

    FreshReads(Host host, SegmentSource segments) {
        this.host = host;
        this.segments = segments;
    }

    /** What a driver must wait for before it takes a task, or null. */
    synchronized @Nullable CompletableFuture<?> awaited(Job job) {
        if (job.fresh().isEmpty()) {
            return null;
        }
        CompletableFuture<?> latest = settled == null || host.nanos() >= retryAt ? borrow(job) : settled;
        return latest.isDone() ? null : latest;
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
        for (Borrowed file : ready()) {
            file.runs.resultNow().forEach(split.partition(), (from, to) -> {
                List<Morsel> morsels =
                        file.scan == source ? own : neighbours.computeIfAbsent(file.scan, _ -> new ArrayList<>());
                morsels.add(file.whole.part(from, to));
            });
        }
        return new SplitData.Scan(split.partition(), own, split.partners(), neighbours, split.keys());
    }

    private synchronized List<Borrowed> ready() {
        if (files.isEmpty() || !files.stream().allMatch(Borrowed::isReady)) {
            tryAgainSoon();
            throw new SegmentUnavailableException("A fresh segment could not be borrowed");
        }
        return files;
    }

    private CompletableFuture<?> borrow(Job job) {
        List<Borrowed> all = new ArrayList<>();
        for (PlanFragment node : job.fragment().subtree()) {
            if (node.operation() instanceof Operation.Scan read) {
                for (FreshFile file : job.fresh().getOrDefault(node.id(), List.of())) {
                    Morsel whole = file.whole();
                    all.add(new Borrowed(
                            node.id(),
                            whole,
                            segments.borrow(read.scan().table(), whole.segment(), whole.checksum(), file.holders())));
                }
            }
        }
        CompletableFuture<Boolean> ended = CompletableFuture.allOf(
                        all.stream().map(Borrowed::runs).toArray(CompletableFuture<?>[]::new))
                .handle((_, _) -> true);
        if (!ended.isDone()) {
            host.controlAfter(Math.min(MOST_PATIENCE, job.policy().deadlineNanos() / 4), () -> ended.complete(true));
        }
        files = all;
        settled = ended;
        retryAt = Long.MAX_VALUE;
        return ended;
    }
}
