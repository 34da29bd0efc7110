package dev.tideline.dataflow.worker;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.dataflow.host.Host;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class SeniorityTest {
    private final Queue<Runnable> line = new ArrayDeque<>();
    private long now;
    private boolean wasShort;

    private final Host host = (Host) Proxy.newProxyInstance(
            Host.class.getClassLoader(),
            new Class<?>[] {Host.class},
            (_, method, arguments) -> switch (method.getName()) {
                case "nanos" -> now;
                case "cores", "nodeCount" -> 1;
                case "computeBacklog" -> 0;
                case "compute", "computeShort" -> {
                    wasShort = method.getName().equals("computeShort");
                    yield line.add((Runnable) arguments[0]);
                }
                default -> throw new UnsupportedOperationException(method.getName());
            });

    private final Seniority query = new Seniority(host, new BusyShare(host), new UsualWait(), () -> false);

    @Test
    void aQueryGivesWayToShortOnesUntilItHasWaitedManyTimesItsWork() {
        assertThat(goesWithTheShortOnes(0, 50)).isTrue();
        assertThat(goesWithTheShortOnes(100, 0)).isFalse();
        assertThat(goesWithTheShortOnes(400, 0)).isFalse();
        assertThat(goesWithTheShortOnes(0, 50)).isTrue();
        assertThat(goesWithTheShortOnes(0, 0)).isFalse();
    }

    @Test
    void aLongQueryNeverGoesAheadOfThem() {
        assertThat(goesWithTheShortOnes(60_000, 700)).isTrue();
        assertThat(goesWithTheShortOnes(0, 0)).isFalse();
    }

    /** Takes one turn, which then waits and works for so long. */
    private boolean goesWithTheShortOnes(long waitMillis, long workMillis) {
        query.compute(() -> query.used(workMillis * MILLISECOND));
        now += waitMillis * MILLISECOND;
        line.remove().run();
        return wasShort;
    }
}
