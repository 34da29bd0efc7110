package dev.tideline.dataflow.schedule;

import dev.tideline.dataflow.health.NodeHealth;
import dev.tideline.dataflow.host.Host;
import dev.tideline.dataflow.host.Tempo;
import dev.tideline.dataflow.protocol.Job;
import dev.tideline.dataflow.protocol.JobId;
import java.util.List;
import java.util.function.ToIntFunction;

/**
 * Gives each of a job's nodes its {@link Rank}.
 *
 * @param sparesCoordinators in a tree, a small relay or gateway has its hands full, and whatever it scanned would hold up everyone
 */
record Ranking(
        JobId id,
        Job job,
        Attempts attempts,
        NodeHealth health,
        Deadlines deadlines,
        StageScheduler.Client client,
        Grid grid,
        boolean sparesCoordinators) {

    static Ranking of(ScheduledJob scheduled, Deadlines deadlines) {
        Host host = scheduled.registry().host();
        NodeHealth health = scheduled.registry().health();
        JobId id = scheduled.id();
        int gateway = id.query().gateway();
        boolean sparesCoordinators = id.coordinator() != gateway
                && host.cores() <= 2
                && health.tempo() != Tempo.CROWDED
                && scheduled.job().fragment().table().isPresent();
        return new Ranking(
                id,
                scheduled.job(),
                scheduled.attempts(),
                health,
                deadlines,
                scheduled.client(),
                new Grid(host.nodeCount(), gateway),
                sparesCoordinators);
    }

    int of(NodeProgress candidate) {
        int node = candidate.node;
        if (candidate.straggling || health.isDown(node)) {
            return Rank.UNUSABLE;
        }
        if (client.unfit().contains(node)) {
            return Rank.UNFIT;
        }
        boolean slow = job.policy().hedging()
                && health.isSlow(node)
                && (!job.prefersFirstReplica() || health.isStandingStill(node));
        boolean spared = sparesCoordinators && (node == id.coordinator() || grid.isOfRelaysColumn(node));
        boolean unsteady = job.policy().hedging() && !job.prefersFirstReplica() && health.isUnsteady(node);
        return slow
                        || unsteady
                        || spared
                        || candidate.crowdedOut
                        || candidate.wasFull
                        || deadlines.storeFailures.hasFailed(node)
                        || client.shunned().contains(node)
                ? Rank.LAST_RESORT
                : Rank.GOOD;
    }

    /** A node that has lost its disk is always idle, and would take the same splits from their other replicas for ever. */
    boolean mayTakeOthersWork(NodeProgress candidate) {
        return of(candidate) == Rank.GOOD
                && !deadlines.reachability.hasRefusedAny(candidate.node)
                && candidate.onSlowDisk.isEmpty();
    }

    /** The ranks for another attempt at one split. */
    ToIntFunction<NodeProgress> forRetry(int split, List<NodeProgress> replicas) {
        int gateway = id.query().gateway();
        int unfetched = attempts.unfetched.of(split);
        // The gateway reaches every holder that it has heard from. If it gives up too, the trouble is not a cut link.
        if (unfetched > 0
                && unfetched % 2 == 0
                && attempts.replicas(split).contains(gateway)
                && of(attempts.of(gateway)) < Rank.UNFIT) {
            return replica -> replica.node == gateway ? Rank.GOOD : Rank.UNUSABLE;
        }
        Reachability reachability = deadlines.reachability;
        if (!reachability.refusedSplits().get(split)) {
            return replica -> ofReplica(split, replica);
        }
        // Replicas take turns at a split that has been refused, or two slow refusers would keep it from the third.
        long turn = replicas.stream()
                .filter(replica -> of(replica) != Rank.UNUSABLE)
                .mapToLong(replica -> reachability.refusedAt(split, replica.node))
                .min()
                .orElse(Long.MIN_VALUE);
        return replica ->
                reachability.refusedLately(split, replica.node) || reachability.refusedAt(split, replica.node) > turn
                        ? Rank.UNUSABLE
                        : ofReplica(split, replica);
    }

    /** A node that has been late may have sound disks, so it goes before a disk that is known to be slow. */
    private int ofReplica(int split, NodeProgress replica) {
        return Math.max(of(replica), replica.onSlowDisk.contains(split) ? Rank.UNFIT : Rank.GOOD);
    }
}
