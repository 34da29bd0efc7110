package dev.tideline.dataflow;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.dataflow.host.Memory;
import dev.tideline.dataflow.simulation.SimulatedNode;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The simulation again, with so little memory that pieces spill, steps leave the gateway and buckets are split. */
class LittleMemoryTest {
    private static final long FIRST_SEED = Long.getLong("firstSeed", 1);
    private static final long SEEDS = Long.getLong("seeds", 2000);

    @Test
    void neitherDoesItChangeAnAnswer() {
        var failures = new ConcurrentLinkedQueue<String>();
        long damagedReads = LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS)
                .parallel()
                .filter(seed -> seed % 50 != 0)
                .map(seed -> {
                    try {
                        return play(seed);
                    } catch (AssertionError | RuntimeException failure) {
                        failures.add("Seed %d: %.600s".formatted(seed, failure));
                        return 0;
                    }
                })
                .sum();
        System.out.printf("%d seeds, %d failed, %d damaged blocks read%n", SEEDS, failures.size(), damagedReads);
        assertThat(failures.stream().limit(10)).isEmpty();
        assertThat(damagedReads).isGreaterThanOrEqualTo(SEEDS / 100);
    }

    @Test
    void aSortWhoseSpillWasDamagedAfterRowsHadLeftStillAnswers() {
        play(7003405);
    }

    private static long play(long seed) {
        SplittableRandom random = new SplittableRandom(~seed);
        Memory memory = new Memory(
                random.nextBoolean() ? 2000 : 1 << 20,
                random.nextInt(3) * 500,
                random.nextBoolean() ? 3000 : 20_000,
                new int[] {300, 3000, 1 << 20}[random.nextInt(3)]);
        Scenario scenario = new Scenario(seed, memory, random.nextInt(3) == 0 ? Workload.AWKWARD : Workload.all());
        List<SimulatedNode> nodes = scenario.cluster().nodes();
        scenario.planDiskFaults(random, 60 * MILLISECOND);
        scenario.play();
        return nodes.stream().mapToLong(node -> node.spills().damagedReads()).sum();
    }
}
