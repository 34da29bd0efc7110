package dev.tideline.storage.stream;

import dev.tideline.catalog.copy.Tree;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Member;
import dev.tideline.columns.RowHash;
import dev.tideline.storage.cluster.PeerHealth;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalInt;

/** Which node a gateway takes for a table's stream, and how long it waits for it. Gateways that disagree only share less. Thread-safe. */
final class StreamChoice {
    private static final long LEAST_PATIENCE_NANOS = Duration.ofMillis(100).toNanos();
    private static final long MAX_PATIENCE_NANOS = Duration.ofSeconds(1).toNanos();
    private static final int PATIENCE_PER_USUAL = 4;
    private static final long FIRST_REST_NANOS = Duration.ofSeconds(2).toNanos();
    private static final long LONGEST_REST_NANOS = Duration.ofMinutes(1).toNanos();

    /** With fewer that do not vote, those would have more than their share. */
    private static final int FEWEST_TO_SPARE_VOTERS = 3;

    /** A node that was late is passed over for twice as long each time, until it has been prompt. */
    private record Rest(long sinceNanos, long nanos) {}

    private final PeerHealth peers;

    // Guarded by this.
    private final Map<Integer, Rest> rests = new HashMap<>();

    /** The first commits meet cold code. */
    private long usualNanos = MAX_PATIENCE_NANOS / PATIENCE_PER_USUAL;

    StreamChoice(PeerHealth peers) {
        this.peers = peers;
    }

    /** Only a node that deals with the voters itself, since the others' commits pass through the {@link Tree}. Where the voters run
     * no scans, one that does not lead takes all streams, for it has a core to spare. The other three still settle every read.
     */
    synchronized OptionalInt nodeOf(long table, CatalogState state, OptionalInt leader) {
        for (int voter : state.voters().reversed()) {
            Member member = state.members().get(voter);
            if (voter != leader.orElse(-1) && member.isActive() && !member.takesWork()) {
                if (isWell(voter, System.nanoTime())) {
                    return OptionalInt.of(voter);
                }
                break;
            }
        }
        Tree tree = Tree.of(state);
        boolean sparesVoters = state.members().size() - state.voters().size() >= FEWEST_TO_SPARE_VOTERS;
        long now = System.nanoTime();
        OptionalInt best = OptionalInt.empty();
        long bestDraw = Long.MAX_VALUE;
        for (Member member : state.members()) {
            int node = member.number();
            long draw = RowHash.mix(RowHash.mix(table) + node) >>> 2 | (sparesVoters && member.voter() ? 1L << 62 : 0);
            if (draw < bestDraw && !tree.isFar(node) && member.isActive() && isWell(node, now)) {
                best = OptionalInt.of(node);
                bestDraw = draw;
            }
        }
        return best;
    }

    /** Beyond any wait for company. */
    synchronized long patienceNanos() {
        return Math.min(MAX_PATIENCE_NANOS, LEAST_PATIENCE_NANOS + PATIENCE_PER_USUAL * usualNanos);
    }

    synchronized void wasPrompt(int node, long nanos) {
        rests.remove(node);
        usualNanos += (Math.min(nanos, MAX_PATIENCE_NANOS) - usualNanos) / 8;
    }

    /** It may be the whole cluster that is busy, so the next node gets longer. */
    synchronized void wasLate(int node) {
        long now = System.nanoTime();
        if (!isResting(node, now)) {
            Rest last = rests.get(node);
            rests.put(
                    node,
                    new Rest(now, last == null ? FIRST_REST_NANOS : Math.min(2 * last.nanos(), LONGEST_REST_NANOS)));
            usualNanos += (patienceNanos() - usualNanos) / 4;
        }
    }

    private boolean isWell(int node, long now) {
        return peers.isGoodTarget(node) && !peers.isSlow(node) && !isResting(node, now);
    }

    private boolean isResting(int node, long now) {
        Rest rest = rests.get(node);
        return rest != null && now - rest.sinceNanos() < rest.nanos();
    }
}
