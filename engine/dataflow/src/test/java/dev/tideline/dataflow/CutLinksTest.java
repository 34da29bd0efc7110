package dev.tideline.dataflow;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static dev.tideline.dataflow.host.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.dataflow.gateway.QueryOptions;
import dev.tideline.dataflow.host.Memory;
import dev.tideline.dataflow.host.Sizes;
import dev.tideline.dataflow.protocol.Message;
import dev.tideline.dataflow.protocol.Setback;
import dev.tideline.dataflow.simulation.Client;
import dev.tideline.dataflow.simulation.Dataset;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
    void norAYoungRecursion() {
        assertEndsSoonAfterACut(1, true, 0);
    }

    /** The seeds differ in which cut links are found first. */
    @ParameterizedTest
    @CsvSource({"1, true", "2, true", "3, false", "6, false"})
    void norAnOldOne(long seed, boolean hedging) {
        assertEndsSoonAfterACut(seed, hedging, 60 * SECOND);
    }

    /** Nodes 1 to 3 are blamed, and share a partition. */
    @ParameterizedTest
    @ValueSource(longs = {0, 60 * SECOND})
    void norDoThreeLinksWhoseEndsHoldAllOfAPartition(long ageNanos) {
        Trial trial = inRounds(1, 7);
        Client client = startRecursion(trial, false, ageNanos);

        IntStream.of(1, 2, 3).forEach(node -> trial.cluster.node(node).cutLinkTo(node + 3));

        assertEnds(trial, client, 30 * SECOND);
    }

    /** More nodes must be blamed than a busy network could have blamed. */
    @ParameterizedTest
    @CsvSource({"1, 4", "2, 4", "3, 6"})
    void norDoFourLinksOrMore(long seed, int links) {
        Trial trial = inRounds(seed, 2 * links + 1);
        Client client = startRecursion(trial, false, 60 * SECOND);
        IntStream.rangeClosed(1, links).forEach(node -> trial.cluster.node(node).cutLinkTo(node + links));

        assertEnds(trial, client, 150 * SECOND);
    }

    @Test
    void aHolderThatIsSlowToServeIsNotTakenToBeCutOff() {
        Trial trial = inRounds(1);
        Client client = startRecursion(trial, false, 60 * SECOND);
        long servesAt = trial.cluster.now() + 15 * SECOND;
        List<Setback> setbacks = new ArrayList<>();
        trial.cluster.dropMessages((from, _, message) -> {
            if (message instanceof Message.SetBack report) {
                setbacks.add(report.setback());
            }
            return from == 1 && message instanceof Message.Fetched && trial.cluster.now() < servesAt;
        });

        assertEnds(trial, client, 30 * SECOND);
        assertThat(trial.cluster.now()).isGreaterThan(servesAt);
        assertThat(setbacks).isEmpty();
    }

    /** Reducers say that their holders are silent, but those do not answer the gateway's pings either. */
    @Test
    void norIsAnyoneWhileAllAnswersAreLost() {
        Trial trial = inRounds(1);
        Client client = startRecursion(trial, false, 60 * SECOND);
        long mendedAt = trial.cluster.now() + 8 * SECOND;
        Set<Integer> givenLateRounds = new TreeSet<>();
        trial.cluster.dropMessages((_, to, message) -> {
            if (message instanceof Message.Assign && client.rows().size() > 30_000) {
                givenLateRounds.add(to);
            }
            boolean isAnswer = message instanceof Message.Fetched || message instanceof Message.Pong;
            return isAnswer && trial.cluster.now() < mendedAt;
        });

        assertEnds(trial, client, 30 * SECOND);
        assertThat(givenLateRounds).contains(1, 2, 3, 4);
    }

    private static void assertEndsSoonAfterACut(long seed, boolean hedging, long ageNanos) {
        Trial trial = inRounds(seed);
        Client client = startRecursion(trial, hedging, ageNanos);

        IntStream.of(2, 3, 4).forEach(trial.cluster.node(1)::cutLinkTo);
        IntStream.of(3, 4).forEach(trial.cluster.node(2)::cutLinkTo);

        assertEnds(trial, client, 30 * SECOND);
    }

    private static Trial inRounds(long seed) {
        return inRounds(seed, 5);
    }

    private static Trial inRounds(long seed, int nodes) {
        Sizes sizes = new Sizes(20, 1000, 10, 0, 0, 0, 20, 1 << 20, new Memory(1 << 20, 1 << 20, 1 << 20, 4096));
        return new Trial(new Dataset(), seed).table("t", 400, 16).onRing(sizes, nodes, 1 << 30);
    }

    /** @param pauseNanos for which the workers stand still after its first rounds, which makes the query that much older */
    private static Client startRecursion(Trial trial, boolean hedging, long pauseNanos) {
        Client client = trial.start("""
                WITH RECURSIVE r(n, hops) AS (
                  SELECT x, 0 FROM t UNION SELECT (x + 1) % 400, hops + 1 FROM r JOIN t ON x + 0 = n WHERE hops < 100)
                SELECT n, hops FROM r""", new QueryOptions(false, hedging, 0, Duration.ofMinutes(5)));
        trial.cluster.runUntil(() -> client.rows().size() > 4000, 60 * SECOND);
        IntStream.rangeClosed(1, 4).forEach(node -> trial.cluster.node(node).pause(pauseNanos));
        trial.cluster.runUntil(client::isOver, pauseNanos + 100 * MILLISECOND);
        return client;
    }

    private static void assertEnds(Trial trial, Client client, long withinNanos) {
        assertThat(trial.cluster.runUntil(client::isOver, withinNanos))
                .as("ended")
                .isTrue();
        assertThat(client.isFinal()).isTrue();
        assertThat(client.rows().size()).isEqualTo(101 * 400);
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
