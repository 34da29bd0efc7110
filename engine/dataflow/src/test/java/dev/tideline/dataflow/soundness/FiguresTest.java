package dev.tideline.dataflow.soundness;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static dev.tideline.dataflow.host.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.table.Snapshot;
import dev.tideline.dataflow.gateway.QueryOptions;
import dev.tideline.dataflow.simulation.Client;
import dev.tideline.dataflow.simulation.SimulatedCluster;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.certificate.Certificate;
import dev.tideline.plan.certify.Certifier;
import dev.tideline.plan.explain.Figures;
import dev.tideline.plan.rewrite.Rewriter;
import java.time.Duration;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** EXPLAIN ANALYZE's rows for each step of random plans, against one node's, while tasks fail and a node sleeps. */
class FiguresTest {
    private static final QueryOptions FAILING = new QueryOptions(false, true, 0.3, Duration.ofSeconds(30), true);

    private record Run(SingleNode reference, Client client, Supplier<String> story) {
        /** @param spared whether a join above may have had the scan drop rows, or have read them in several passes */
        void check(Plan step, boolean spared) {
            Supplier<String> where = () -> step.getClass().getSimpleName() + " in " + story.get();
            Figures figures = client.figures(step).orElse(null);
            assertThat(figures).as(where).isNotNull();
            reference.answer(step).ifPresent(bag -> {
                long rows = bag.values().stream().mapToLong(Long::longValue).sum();
                // Segments that statistics prove empty are not read.
                if (spared || step instanceof Plan.Scan) {
                    assertThat(figures.rows()).as(where).isLessThanOrEqualTo(rows * figures.passes());
                } else {
                    assertThat(figures.rows()).as(where).isEqualTo(rows);
                }
            });
            if (!(step instanceof Plan.Recursion)) {
                step.inputs()
                        .forEach(input ->
                                check(input, spared || step instanceof Plan.Join || step instanceof Plan.Limit));
            }
        }
    }

    @Test
    void everyStepCountsItsRowsOnce() {
        IntStream.range(0, 3000).parallel().forEach(FiguresTest::tryPlan);
    }

    private static void tryPlan(int seed) {
        Random random = new Random(seed);
        RandomTables tables = new RandomTables(random);
        Snapshot snapshot = tables.snapshot();
        RandomPlans plans = new RandomPlans(random, tables);
        Plan drawn = seed % 3 == 0 ? plans.settledScan() : plans.plan(1 + random.nextInt(3));
        Plan plan = Plans.unshared(Rewriter.rewrite(drawn, snapshot));
        SingleNode reference = new SingleNode(tables.rows);
        Certificate certificate = Certifier.certify(plan, snapshot, false);

        SimulatedCluster cluster = new SimulatedCluster(
                seed,
                5,
                tables.dataset,
                snapshot,
                Arrival.LAYOUTS.get(random.nextInt(3)),
                new SimulatedCluster.Network(0, 0.5, 0),
                16 << 20);
        cluster.node(1 + random.nextInt(3)).pause(SECOND);
        Client client = new Client(cluster, 0, certificate, FAILING, 20 * MILLISECOND);
        cluster.runUntil(client::isOver, 60 * SECOND);
        reference.answer(plan).ifPresent(answer -> {
            Supplier<String> story = RewritesTest.story(seed, certificate);
            assertThat(client.isFinal()).as(() -> client.error() + story.get()).isTrue();
            assertThat(SingleNode.bag(client.rows())).as(story).isEqualTo(answer);
            new Run(reference, client, story).check(plan, false);
        });
    }
}
