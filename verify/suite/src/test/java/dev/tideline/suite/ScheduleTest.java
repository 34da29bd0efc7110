package dev.tideline.suite;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.suite.Weights.Kind;
import dev.tideline.suite.Weights.Weight;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class ScheduleTest {
    private static final Weights WEIGHTS = new Weights(Map.of(
            "large", new Weight(10, 5, Kind.TIMED),
            "small", new Weight(3, 1, Kind.TIMED),
            "plain", new Weight(2, 1, Kind.PLAIN)));

    @ParameterizedTest
    @ValueSource(ints = {1, 4, 11, 32})
    void aClassThatJudgesTimeSharesItsProcessorsWithNoOther(int cores) throws Exception {
        List<TestClass> queue = IntStream.range(0, 60)
                .mapToObj(n -> new TestClass(
                        n % 20 == 1 ? "large" : n % 7 == 0 ? "small" : "plain", "Test" + n, Optional.empty()))
                .toList();
        Map<TestClass, List<Integer>> running = new ConcurrentHashMap<>();
        var schedule =
                new Schedule(IntStream.range(5, 5 + cores).boxed().toList(), new Machine(cores, 64), WEIGHTS, () -> 0);

        List<TestClass> ran = schedule.run(queue, (test, processors) -> {
            running.put(test, processors);
            assertThat(processors).isNotEmpty();
            if (WEIGHTS.of(test).kind() == Kind.TIMED) {
                assertThat(processors).hasSize(Math.min(cores, WEIGHTS.of(test).cores()));
            }
            running.forEach((other, its) -> {
                if (!other.equals(test)
                        && (WEIGHTS.of(test).kind() == Kind.TIMED
                                || WEIGHTS.of(other).kind() == Kind.TIMED)) {
                    assertThat(processors).doesNotContainAnyElementsOf(its);
                }
            });
            Thread.sleep(10);
            running.remove(test);
            return test;
        });

        assertThat(ran).containsExactlyInAnyOrderElementsOf(queue);
    }

    @Test
    void aCrowdedMachineRunsEveryClassOnLittleOverAQuarterOfItsCores() throws Exception {
        List<TestClass> queue = IntStream.range(0, 60)
                .mapToObj(n -> new TestClass("plain", "Test" + n, Optional.empty()))
                .toList();
        var running = new AtomicInteger();
        var schedule = new Schedule(IntStream.range(0, 32).boxed().toList(), new Machine(32, 64), WEIGHTS, () -> {
            Thread.sleep(1);
            return 3;
        });

        List<Integer> atOnce = schedule.run(queue, (_, _) -> {
            int count = running.incrementAndGet();
            Thread.sleep(50);
            running.decrementAndGet();
            return count;
        });

        assertThat(atOnce).hasSize(60).allMatch(count -> count <= 5);
    }

    @Test
    void crowdingIsRunnableThreadsForEachProcessor() {
        assertThat(Crowding.of(List.of("cpu  9 9", "cpu0 4 4", "cpu1 5 5", "procs_running 5", "procs_blocked 7")))
                .isEqualTo(2.5);
    }
}
