package dev.tideline.dataflow;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.dataflow.host.Memory;
import dev.tideline.dataflow.simulation.SimulatedNode;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The simulation again, with every operator spilling after a few rows, to disks that may fill or be damaged. */
class SpillingOperatorsTest {
    private static final long FIRST_SEED = Long.getLong("firstSeed", 1);
    private static final long SEEDS = Long.getLong("seeds", 600);

    private final AtomicLong seedsThatSpilled = new AtomicLong();

    @Test
    void noAnswerChanges() {
        var failures = new ConcurrentLinkedQueue<String>();
        LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS)
                .parallel()
                .filter(seed -> seed % 50 != 0)
                .forEach(seed -> {
                    try {
                        play(seed);
                    } catch (AssertionError | RuntimeException failure) {
                        failures.add("Seed %d: %.600s".formatted(seed, failure));
                    }
                });
        System.out.printf("%d seeds, %d failed, %s spilled%n", SEEDS, failures.size(), seedsThatSpilled);
        assertThat(failures.stream().limit(10)).isEmpty();
        assertThat(seedsThatSpilled.get()).isGreaterThanOrEqualTo(SEEDS / 2);
    }

    /** A disk and a node are lost, and the third replica is slow. Its pieces were once made again on it without end. */
    @Test
    void aSlowNodeWithTheLastCopyIsLeftToServeItsPieces() {
        play(2732);
    }

    @Test
    void aSeedReplaysExactly() {
        for (long seed = 1; seed < 10; seed++) {
            assertThat(play(seed)).isEqualTo(play(seed));
        }
    }

    private long play(long seed) {
        SplittableRandom random = new SplittableRandom(~seed);
        Memory memory = Memory.USUAL.spillingPast(64L << random.nextInt(7));
        Scenario scenario = new Scenario(seed, memory, random.nextInt(3) == 0 ? Workload.AWKWARD : Workload.all());
        List<SimulatedNode> nodes = scenario.cluster().nodes();
        scenario.planDiskFaults(random, 60 * MILLISECOND);
        long trace = scenario.play();
        if (nodes.stream().anyMatch(node -> node.spills().writtenBytes() > 0)) {
            seedsThatSpilled.incrementAndGet();
        }
        return trace;
    }
}
