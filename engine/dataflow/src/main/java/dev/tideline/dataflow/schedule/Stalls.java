package dev.tideline.dataflow.schedule;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static dev.tideline.dataflow.host.Durations.SECOND;

import dev.tideline.dataflow.protocol.Message;
import dev.tideline.dataflow.protocol.TaskOutput;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Answers reducers that are waiting for a piece. The fault may be the reducer's own, so its scheduler asks
 * the holder itself before it has anything made again. Otherwise one deaf reducer would redo the whole shuffle.
 */
final class Stalls {
    private static final long HEDGE_AFTER = 5 * MILLISECOND;

    private final FailureDetector suspicion;

    private final boolean hedging;
    private final StageScheduler.Client client;
    private final Set<Integer> beingAsked = new HashSet<>();
    private final Set<Integer> answered = new HashSet<>();
    private long firstStallAt = Long.MAX_VALUE;
    private boolean stopped;

    Stalls(FailureDetector suspicion, boolean hedging, StageScheduler.Client client) {
        this.suspicion = suspicion;

        this.hedging = hedging;
        this.client = client;
    }

    /** Returns whether the reducer may be blameless. */
    boolean report(Message.Stalled stall) {
        Set<Long> unknown = new HashSet<>(stall.pieces());
        List<TaskOutput.Location> late = pieces(piece -> unknown.remove(piece.id()));
        if (!unknown.isEmpty()) {
            client.outdated();
        }
        unserved(
                late.stream()
                        .filter(piece -> stall.gone() || suspicion.isDown(piece.node()))
                        .toList(),
                true);
        late.stream()
                .filter(piece -> !stall.gone() && !suspicion.isDown(piece.node()))
                .forEach(piece -> ask(piece.node()));
        return stall.gone() || late.stream().anyMatch(piece -> !answered.contains(piece.node()));
    }

    void stop() {
        stopped = true;
    }

    private void ask(int holder) {
        if (!beingAsked.add(holder)) {
            return;
        }
        // Patience grows with the trouble, or a lossy network would have remade pieces remade without end.
        long now = client.queryAgeNanos();
        firstStallAt = Math.min(firstStallAt, now);
        long patience = hedging ? Math.min(HEDGE_AFTER + firstStallAt / 8 + now - firstStallAt, SECOND) : SECOND;
        suspicion.challenge(holder, patience, prompt -> {
            beingAsked.remove(holder);
            if (prompt) {
                answered.add(holder);
            } else if (!stopped) {
                answered.remove(holder);
                unserved(pieces(piece -> piece.node() == holder), !hedging);
            }
        });
    }

    private void unserved(List<TaskOutput.Location> pieces, boolean lost) {
        if (!pieces.isEmpty()) {
            client.unserved(pieces.stream().map(TaskOutput.Location::id).toList(), lost);
        }
    }

    private List<TaskOutput.Location> pieces(Predicate<TaskOutput.Location> wanted) {
        return client.shuffled().all().filter(wanted).toList();
    }
}
