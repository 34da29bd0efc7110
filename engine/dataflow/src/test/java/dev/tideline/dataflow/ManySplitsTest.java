package dev.tideline.dataflow;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.dataflow.host.Sizes;
import dev.tideline.dataflow.protocol.Split;
import dev.tideline.dataflow.simulation.Client;
import dev.tideline.dataflow.simulation.Costs;
import dev.tideline.dataflow.simulation.CountingSteps;
import dev.tideline.dataflow.simulation.HeapCensus;
import dev.tideline.dataflow.simulation.Overheads;
import dev.tideline.dataflow.simulation.SimulatedCluster;
import dev.tideline.dataflow.simulation.SimulatedNode;
import dev.tideline.dataflow.simulation.Steps;
import dev.tideline.dataflow.simulation.Traffic;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Neither a decision nor a coordinator's memory grows with a scan's splits. For the size of 60 TB, run it with
 * {@code -Dnodes=200 -DsplitsPerNode=20000}.
 */
@ExtendWith(CountingSteps.class)
class ManySplitsTest {
    private static final int NODES = Integer.getInteger("nodes", 32);
    private static final int MANY = Integer.getInteger("splitsPerNode", 4000);
    private static final int FEW = 1000;
    private static final Costs COSTS = new Costs(4, 2 * MILLISECOND, 1, 1);
    private static final Overheads OVERHEADS = new Overheads(30_000, 10_000, 20, 0, 1);

    /** What a scan cost: the most steps in one decision, the most splits in memory, and tasks for each split. */
    private record Cost(long longestDecision, int splitsHeld, double tasksPerSplit) {}

    @Test
    void inSeveralCells() throws IllegalAccessException {
        costsNoMoreForMoreSplits(NODES, LongScans.FEW_GROUPS);
    }

    @Test
    void inOneCellBeforeAShuffle() throws IllegalAccessException {
        costsNoMoreForMoreSplits(Math.min(NODES / 2, 24), LongScans.MANY_GROUPS);
    }

    private static void costsNoMoreForMoreSplits(int nodes, String sql) throws IllegalAccessException {
        Cost few = scan(nodes, FEW, sql);
        Cost many = scan(nodes, MANY, sql);

        assertThat(many.longestDecision()).isLessThan(few.longestDecision() * 3 / 2);
        assertThat(many.longestDecision() * OVERHEADS.nanosPerStep()).isLessThan(20 * MILLISECOND);
        assertThat(many.splitsHeld()).isLessThan(few.splitsHeld() * 2);
        assertThat(many.tasksPerSplit()).isBetween(1.0, 1.05);
    }

    private static Cost scan(int nodes, int splitsPerNode, String sql) throws IllegalAccessException {
        LongScans table = new LongScans(nodes, splitsPerNode, 16);
        Trial trial = table.trial(1, 128, Sizes.USUAL.mostSplitsAtOnce(), COSTS, OVERHEADS);
        SimulatedCluster cluster = trial.cluster;
        long[] profile = Steps.newProfile();
        cluster.nodes().forEach(node -> node.profile(profile));
        Client client = table.start(trial, sql);
        cluster.runUntil(client::isOver, splitsPerNode * COSTS.nanosPerMorsel() / COSTS.cores() / 3);
        int held = HeapCensus.of(cluster.nodes()).getOrDefault(Split.class.getName(), 0);
        table.finish(cluster, client, sql);

        List<Traffic> traffic =
                cluster.nodes().stream().map(SimulatedNode::takeTraffic).toList();
        Cost cost = new Cost(
                traffic.stream().mapToLong(Traffic::longestDecision).max().orElseThrow(),
                held,
                (double) client.counts().tasks() / table.splits);
        System.out.printf(
                "%d nodes, %d splits, %d ms: %s, %s; steps a split: busiest node %d, all %d, the gateway's longest %d%n  %s%n",
                nodes,
                table.splits,
                cluster.now() / MILLISECOND,
                cost,
                client.counts(),
                traffic.stream().mapToLong(Traffic::steps).max().orElseThrow() / table.splits,
                traffic.stream().mapToLong(Traffic::steps).sum() / table.splits,
                traffic.getLast().longestDecision(),
                Steps.worstOf(profile, 12));
        return cost;
    }
}
