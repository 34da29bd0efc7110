package dev.tideline.dataflow.worker;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.Heap;
import dev.tideline.columns.table.Cells;
import dev.tideline.dataflow.host.Durations;
import dev.tideline.dataflow.host.Host;
import dev.tideline.dataflow.protocol.Job;
import dev.tideline.dataflow.protocol.JobId;
import dev.tideline.dataflow.protocol.OutputSpec;
import dev.tideline.dataflow.protocol.TaskOutput;
import dev.tideline.dataflow.shuffle.ShuffleStore;
import dev.tideline.plan.physical.OutputForm;
import java.util.List;
import java.util.Optional;

/**
 * A short scan's partial states for a shuffle, which a relay holds for its whole cell if each node has few. They come with the
 * message that the node sends anyway, so the shuffle has one holder in each cell, and needs no combiners.
 * journal/decisions/coordination/relays-hold-small-shuffles.md has the figures.
 */
final class CellStates {
    /** If the relay is lost, its whole cell does their splits again. */
    private static final long OLDEST_JOB = 500 * Durations.MILLISECOND;

    private static final long MOST_BYTES_PER_STATE = 64;

    private final ShuffleStore store;
    private final OutputSpec.Route route;

    /** Consecutive, so that the pieces can go by one name. */
    private long nextId;

    CellStates(ShuffleStore store, OutputSpec.Route route, long random) {
        this.store = store;
        this.route = route;
        this.nextId = random >>> 1;
    }

    /** For a worker: how many states a draft that begins now may send to the job's coordinator. None unless that is a relay. */
    static long mostSent(JobId id, Job job, long ageNanos, Host host) {
        boolean suits = id.coordinator() != id.query().gateway()
                && host.nodeCount() > Cells.MOST_DIRECT_HOLDERS
                && job.output().route() instanceof OutputSpec.Route.Hold
                && job.output().form() instanceof OutputForm.Partials
                && job.fragment().table().isPresent()
                && !job.feedsShards()
                && ageNanos < OLDEST_JOB;
        return suits ? host.sizes().leastReducerRows() / host.cores() : 0;
    }

    static boolean areFew(List<Batch> states, long most) {
        long count = states.stream().mapToLong(Batch::size).sum();
        return count > 0
                && count <= most
                && states.stream().mapToLong(Batches::bytes).sum() <= most * MOST_BYTES_PER_STATE;
    }

    /**
     * For a relay, one call at a time, and off the control thread. Empty if there is no room for them. The gateway then has their
     * splits done under another relay, and in the end under itself, to which no worker sends states.
     */
    Optional<TaskOutput> hold(List<TaskOutput> pieces) {
        List<Batch> states = pieces.stream()
                .flatMap(piece -> ((TaskOutput.Sent) piece.content()).batches().stream())
                .toList();
        try {
            return Optional.of(
                    TaskOutput.together(pieces, store.hold(nextId++, List.of(store.write(states, route)), false)));
        } catch (RuntimeException _) {
            return Optional.empty();
        } catch (OutOfMemoryError failure) {
            Heap.survive(failure);
            return Optional.empty();
        }
    }
}
