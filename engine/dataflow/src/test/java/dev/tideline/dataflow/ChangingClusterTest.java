package dev.tideline.dataflow;

import static org.assertj.core.api.Assertions.assertThatCode;

import dev.tideline.dataflow.host.Memory;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The cells change under running queries, beside the usual faults. */
class ChangingClusterTest {
    private static final long FIRST_SEED = Long.getLong("firstSeed", 1);
    private static final long SEEDS = Long.getLong("seeds", 60);
    private static final Workload WORKLOAD = new Workload(6, 160);
    private static final List<String> QUERIES = Stream.concat(Workload.withAwkward().stream(), Workload.CHATTY.stream())
            .toList();

    @ParameterizedTest
    @CsvSource({"31, 33", "47, 50", "40, 70"})
    void nodesJoinAndLeave(int before, int after) {
        play(after, after - before, (scenario, dice) -> scenario.planGrowth(dice, before));
    }

    /** It closes the query on its workers, which by then work for another relay. */
    @Test
    void aRelayGivesUpOnItsGateway() {
        play(50, 0, Scenario::planAbandonment);
    }

    private static void play(int nodes, int newcomers, BiConsumer<Scenario, SplittableRandom> plan) {
        LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS).parallel().forEach(seed -> {
            Scenario scenario = new Scenario(seed, Memory.USUAL, QUERIES, nodes, WORKLOAD, newcomers);
            plan.accept(scenario, new SplittableRandom(-seed));
            assertThatCode(scenario::play).as("seed %d", seed).doesNotThrowAnyException();
        });
    }
}
