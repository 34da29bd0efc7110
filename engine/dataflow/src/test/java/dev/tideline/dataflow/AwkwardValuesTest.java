package dev.tideline.dataflow;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.dataflow.host.Memory;
import dev.tideline.dataflow.simulation.SimulatedNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Seals, margins, joins within partitions and draws, on the {@link Clinic}'s values, through relays and combiners.
 * For more than one seed a query: {@code -Drounds=N}. For only some queries: {@code -Donly=TEXT}.
 */
class AwkwardValuesTest {
    private static final long FIRST_SEED = Long.getLong("firstSeed", 0);
    private static final long ROUNDS = Long.getLong("rounds", 1);

    @ParameterizedTest
    @CsvSource({"6, 12, 8", "96, 120, 2", "320, 400, 1"})
    void faultsNeverChangeAnAnswer(int nodes, int partitions, int seedsPerQuery) throws IOException {
        playAll(queries("/clinic.sql"), nodes, partitions, seedsPerQuery);
    }

    @ParameterizedTest
    @CsvSource({"6, 12, 16", "96, 120, 2"})
    void norWhenSealsReachThroughOtherSteps(int nodes, int partitions, int seedsPerQuery) throws IOException {
        playAll(queries("/clinic-combined.sql"), nodes, partitions, seedsPerQuery);
    }

    @ParameterizedTest
    @CsvSource({"6, 12, 12", "96, 120, 2"})
    void norWhenAnyStepFollowsItsFrontier(int nodes, int partitions, int seedsPerQuery) throws IOException {
        playAll(queries("/clinic-frontiers.sql"), nodes, partitions, seedsPerQuery);
    }

    private static void playAll(List<String> queries, int nodes, int partitions, int seedsPerQuery) {
        Clinic clinic = new Clinic(partitions);
        var failures = new ConcurrentLinkedQueue<String>();
        LongStream.range(FIRST_SEED, FIRST_SEED + ROUNDS * seedsPerQuery * queries.size())
                .parallel()
                .forEach(seed -> {
                    String sql = queries.get((int) (seed % queries.size()));
                    try {
                        play(seed, sql, nodes, clinic);
                    } catch (AssertionError | RuntimeException failure) {
                        failures.add("%s%nSeed %d: %.700s".formatted(sql, seed, failure));
                    }
                });
        assertThat(failures.stream().limit(10)).isEmpty();
    }

    private static void play(long seed, String sql, int nodes, Clinic clinic) {
        SplittableRandom random = new SplittableRandom(~seed);
        Memory memory = random.nextBoolean()
                ? Memory.USUAL
                : new Memory(1 << 20, random.nextInt(2) * 500, 20_000, random.nextBoolean() ? 3000 : 30_000);
        Scenario scenario = new Scenario(seed, memory, List.of(sql), nodes, clinic);
        // A scenario's own faults come early. These are for the later hops of a shuffle, and for late passes.
        for (int faults = random.nextInt(2 + nodes / 10); faults > 0; faults--) {
            SimulatedNode node = scenario.cluster().node(random.nextInt(nodes));
            long duration = random.nextLong(1000 * MILLISECOND);
            scenario.cluster()
                    .after(
                            random.nextLong(500 * MILLISECOND),
                            random.nextBoolean() ? () -> node.pause(duration) : node.spills()::damage);
        }
        scenario.play();
    }

    private static List<String> queries(String resource) throws IOException {
        try (var file = AwkwardValuesTest.class.getResourceAsStream(resource)) {
            return new String(file.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> !line.startsWith("--") && line.contains(System.getProperty("only", "")))
                    .toList();
        }
    }
}
