package dev.tideline.dataflow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.tideline.dataflow.host.Memory;
import dev.tideline.dataflow.protocol.Counts;
import dev.tideline.dataflow.protocol.Job;
import dev.tideline.dataflow.protocol.Message;
import dev.tideline.dataflow.protocol.Outbox;
import dev.tideline.dataflow.protocol.OutputSpec;
import dev.tideline.dataflow.protocol.QueryId;
import dev.tideline.plan.physical.OutputForm;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** To replay a failure, or to try new seeds: {@code -Dtest=SimulationTest -DfirstSeed=N -Dseeds=1}. */
class SimulationTest {
    private static final long FIRST_SEED = Long.getLong("firstSeed", 1);
    private static final long SEEDS = Long.getLong("seeds", 10_000);

    @Test
    void faultsNeverChangeAnAnswer() {
        var failures = new ConcurrentLinkedQueue<String>();
        Counts counts = LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS)
                .parallel()
                .mapToObj(seed -> {
                    Scenario scenario = new Scenario(seed);
                    try {
                        scenario.play();
                    } catch (AssertionError | RuntimeException failure) {
                        failures.add("Seed %d: %.600s".formatted(seed, failure));
                    }
                    return scenario.counts();
                })
                .reduce(Counts.NONE, Counts::plus);
        System.out.printf("%d seeds, %d failed: %s%n", SEEDS, failures.size(), counts);
        assertThat(failures.stream().limit(10)).isEmpty();
        if (SEEDS >= 100) {
            assertThat(List.of(counts.retries(), counts.hedges(), counts.duplicatesDropped()))
                    .allMatch(count -> count > SEEDS);
        }
    }

    /** The first three seeds once passed the cap on messages, and the fourth came near it. */
    @Test
    void manyShortJobsMakeNoStormOfMessages() {
        LongStream.of(29, 55, 266, 1814)
                .parallel()
                .forEach(seed -> new Scenario(seed, Memory.USUAL, List.of(Workload.FANNING_BACKWARDS)).play());
        LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS / 20)
                .parallel()
                .filter(seed -> seed % 50 != 0)
                .forEach(seed -> assertThatCode(new Scenario(seed, Memory.USUAL, Workload.CHATTY)::play)
                        .as("seed %d", seed)
                        .doesNotThrowAnyException());
    }

    /** Every fiftieth seed has 200 nodes, and so can shuffle in two hops. */
    @Test
    void faultsNeverChangeAWideShuffle() {
        List<String> shuffles = List.of(
                "SELECT g, sum(v), count(v) FROM facts GROUP BY g",
                "SELECT DISTINCT g, day FROM facts WHERE v < 20",
                "SELECT day, count(DISTINCT g) FROM facts GROUP BY day",
                "SELECT f.k, f.v, d.w FROM facts f LEFT JOIN dimensions d ON d.g = f.g",
                "SELECT k, v FROM facts WHERE g IN (SELECT dst FROM edges)");
        LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS / 100)
                .parallel()
                .map(index -> 50 * index)
                .filter(seed -> seed % 200 != 0)
                .forEach(seed -> assertThatCode(new Scenario(seed, Memory.USUAL, shuffles)::play)
                        .as("seed %d", seed)
                        .doesNotThrowAnyException());
    }

    @Test
    void norOneWhoseStatesAreCombined() {
        List<String> groupings = List.of(
                "SELECT g, sum(v), count(v) FROM facts GROUP BY g",
                "SELECT day, count(DISTINCT g) FROM facts GROUP BY day");
        Set<QueryId> combined = ConcurrentHashMap.newKeySet();
        int seeds = 16;
        LongStream.range(FIRST_SEED, FIRST_SEED + seeds)
                .parallel()
                .forEach(seed -> assertThatCode(Scenario.combining(seed, groupings)
                                .watching(message -> noteCombiners(message, combined))::play)
                        .as("seed %d", seed)
                        .doesNotThrowAnyException());

        assertThat(combined).hasSizeGreaterThan(seeds / 4);
    }

    /** In these queries, only combiners hold states that they have not scanned for. */
    private static void noteCombiners(Message message, Set<QueryId> queries) {
        if (message instanceof Message.Assign assign && assign.definition().length > 0) {
            Job job = Outbox.JOBS.decode(assign.definition());
            if (job.fragment().table().isEmpty()
                    && job.output().route() instanceof OutputSpec.Route.Hold
                    && job.output().form() instanceof OutputForm.Partials) {
                queries.add(assign.query());
            }
        }
    }

    @Test
    void aSeedReplaysExactly() {
        for (long seed = 1; seed <= 60; seed++) {
            assertThat(new Scenario(seed).play()).as("seed %d", seed).isEqualTo(new Scenario(seed).play());
        }
    }
}
