package dev.tideline.dataflow;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static dev.tideline.dataflow.host.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.dataflow.gateway.QueryOptions;
import dev.tideline.dataflow.host.Memory;
import dev.tideline.dataflow.host.Sizes;
import dev.tideline.dataflow.simulation.Client;
import dev.tideline.dataflow.simulation.Dataset;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Workers that the gateway reaches, and their peers do not. */
class CutLinksTest {
    private static final long FIRST_SEED = Long.getLong("firstSeed", 1);
    private static final long SEEDS = Long.getLong("seeds", 300);
    private static final Sizes SHUFFLED = new Sizes(20, 1000, 10, 0, 0, 0, 20, 1 << 20, Memory.USUAL);

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void twoOfThemDoNotHoldUpAChainOfShuffles(boolean hedging) {
        for (int seed = 1; seed <= 10; seed++) {
            Trial trial = new Trial(new Dataset(), seed).table("t", 4000, 16).onRing(SHUFFLED, 5, 1 << 30);
            IntStream.of(2, 3, 4).forEach(trial.cluster.node(1)::cutLinkTo);
            IntStream.of(3, 4).forEach(trial.cluster.node(2)::cutLinkTo);

            Client client = trial.start("""
                    SELECT count(*), max(n) FROM (
                      SELECT row_number() OVER (ORDER BY s, g) AS n FROM (
                        SELECT g, sum(r) AS s FROM (
                          SELECT -a.x AS g, row_number() OVER (ORDER BY b.x, a.x) AS r FROM t a JOIN t b ON a.x + 0 = 3999 - b.x) x
                        GROUP BY g) y) z""", new QueryOptions(false, hedging, 0, Duration.ofSeconds(30)));
            trial.cluster.runUntil(client::isOver, 30 * SECOND);

            assertThat(client.rows()).as("seed %d", seed).containsExactly(List.of(4000L, 4000L));
        }
    }

    @Test
    void aRelayThatMissesTheNewsOfRemadePiecesAsksForIt() {
        Scenario scenario = new Scenario(93000018, Memory.USUAL, Workload.all());
        scenario.planCutLinks(new SplittableRandom(~93000018L), 40 * MILLISECOND);
        scenario.play();
    }

    @Test
    void theyNeverChangeAnAnswerBesideOtherFaults() {
        var failures = new ConcurrentLinkedQueue<String>();
        LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS)
                .parallel()
                .filter(seed -> seed % 50 != 0)
                .forEach(seed -> {
                    Scenario scenario =
                            new Scenario(seed, Memory.USUAL, seed % 2 == 0 ? Workload.all() : RangedStepsTest.QUERIES);
                    scenario.planCutLinks(new SplittableRandom(~seed), 40 * MILLISECOND);
                    try {
                        scenario.play();
                    } catch (AssertionError | RuntimeException failure) {
                        failures.add("Seed %d: %.600s".formatted(seed, failure));
                    }
                });
        System.out.printf("%d seeds, %d failed%n", SEEDS, failures.size());
        assertThat(failures.stream().limit(10)).isEmpty();
    }
}
