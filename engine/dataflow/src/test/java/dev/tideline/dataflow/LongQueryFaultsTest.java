package dev.tideline.dataflow;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.dataflow.protocol.Message;
import dev.tideline.dataflow.simulation.Client;
import dev.tideline.dataflow.simulation.Costs;
import dev.tideline.dataflow.simulation.Overheads;
import dev.tideline.dataflow.simulation.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A query of two minutes loses a node, and redoes only what was lost. {@code -Dseeds=20} tries more moments and nodes. */
class LongQueryFaultsTest {
    private static final int NODES = Integer.getInteger("nodes", 32);
    private static final long SEEDS = Long.getLong("seeds", 1);
    private static final int SPLITS_PER_NODE = 280;
    private static final Costs COSTS = new Costs(1, 400 * MILLISECOND, 1, 1);
    private static final Overheads OVERHEADS = new Overheads(30_000, 0, 0, 0, 1);
    private static final LongScans TABLE = new LongScans(NODES, SPLITS_PER_NODE, 16);

    private enum Victim {
        NOBODY,
        WORKER,
        RELAY,
        /** It dies as it is given its last rows to reduce, and what it held of the scan is lost too. */
        REDUCER
    }

    private record Outcome(long nanos, long scanNanos) {}

    /** A node that reads from disk is given its whole share, and so has most to do in vain. */
    @ParameterizedTest
    @CsvSource({"false, 280", "true, 4"})
    void aDeathCostsLittle(boolean shuffled, int splitsPerPortion) {
        String sql = shuffled ? LongScans.MANY_GROUPS : LongScans.FEW_GROUPS;
        Outcome calm = run(sql, splitsPerPortion, 0, Victim.NOBODY, 0);
        List<Victim> victims = shuffled ? List.of(Victim.RELAY, Victim.REDUCER) : List.of(Victim.RELAY, Victim.WORKER);
        LongStream.range(0, SEEDS * victims.size()).parallel().forEach(seed -> {
            Victim victim = victims.get((int) (seed % victims.size()));
            double drawn = seed < victims.size() ? 0.5 : new SplittableRandom(seed).nextDouble(0.05, 0.95);
            double moment = victim == Victim.REDUCER ? 0.98 : drawn;
            Outcome struck = run(sql, splitsPerPortion, seed, victim, (long) (moment * calm.nanos()));
            double time = (double) struck.nanos() / calm.nanos();
            double work = (double) struck.scanNanos() / calm.scanNanos();
            String what = "seed %d, %s, portions of %d: the %s dies at %.2f of %d ms: time %.3f, work %.3f"
                    .formatted(seed, sql, splitsPerPortion, victim, moment, calm.nanos() / MILLISECOND, time, work);
            System.out.println(what);

            assertThat(time).as(what).isLessThan(1.25);
            assertThat(work).as(what).isLessThan(1.08);
        });
    }

    private static Outcome run(String sql, int splitsPerPortion, long seed, Victim victim, long dieAt) {
        Trial trial = TABLE.trial(seed, splitsPerPortion, splitsPerPortion > 4 ? 8192 : 256, COSTS, OVERHEADS);
        SimulatedCluster cluster = trial.cluster;
        SplittableRandom random = new SplittableRandom(seed);
        List<Integer> relays = new ArrayList<>();
        List<Integer> reducers = new ArrayList<>();
        cluster.dropMessages((_, to, message) -> {
            if (message instanceof Message.Delegate) {
                relays.add(to);
            } else if (message instanceof Message.Assign assign
                    && !assign.shuffled().inputs().isEmpty()) {
                if (victim == Victim.REDUCER && cluster.now() > dieAt && reducers.isEmpty() && to % 16 < 14) {
                    reducers.add(to);
                    cluster.after(2 * MILLISECOND, cluster.node(to)::crash);
                }
            }
            return false;
        });
        cluster.after(dieAt, () -> {
            if (victim == Victim.RELAY) {
                cluster.node(relays.get(random.nextInt(2))).crash();
            } else if (victim == Victim.WORKER) {
                cluster.node(random.nextInt(14)).crash();
            }
        });
        Client client = TABLE.start(trial, sql);
        TABLE.finish(cluster, client, sql);
        assertThat(reducers).hasSize(victim == Victim.REDUCER ? 1 : 0);
        return new Outcome(
                cluster.now(),
                cluster.nodes().stream()
                        .mapToLong(node -> node.takeTraffic().scanNanos())
                        .sum());
    }
}
