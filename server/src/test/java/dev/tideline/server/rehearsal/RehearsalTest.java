package dev.tideline.server.rehearsal;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RehearsalTest {
    private static final class FakeMachine implements SpareTime.Machine {
        long now;
        long used;
        long activity;
        long queriesUntil;
        long busyUntil;

        @Override
        public long nanos() {
            return now;
        }

        @Override
        public long processorNanos() {
            return used;
        }

        @Override
        public long queryActivity() {
            return activity;
        }

        @Override
        public void sleep(long nanos) {
            activity += now < queriesUntil ? 1 : 0;
            used += now < busyUntil ? nanos : 0;
            now += nanos;
        }
    }

    private final FakeMachine machine = new FakeMachine();
    private final SpareTime spare = new SpareTime(machine, 1);

    @Test
    void onlyANodeThatWasGivenMostOfItsMachineFillsOverHalfOfIt() {
        assertThat(UntouchedHeap.maxBytesInUse(16_000, 1700)).isEqualTo(8000);
        assertThat(UntouchedHeap.maxBytesInUse(4000, 2700)).isEqualTo(3200);
        assertThat(UntouchedHeap.maxBytesInUse(4000, 8000)).isEqualTo(3500);
    }

    @Test
    void everyShapeRunsAndGivesRows() {
        try (MockCluster cluster = Rehearsal.smallCluster(new MockTables(MockTables.Size.SMALL, () -> {}))) {
            assertThat(cluster.run("SELECT DISTINCT k FROM facts")).isEqualTo(30_000);
            assertThat(Rehearsal.shapes())
                    .hasSizeGreaterThan(20)
                    .allMatch(shape -> cluster.run(shape.replace("?", "40")) > 0);
        }
    }

    @Test
    void everyShapeGivesRowsOnLargeNodesToo() {
        try (MockCluster cluster = Rehearsal.largeCluster(new MockTables(MockTables.Size.LARGE, () -> {}))) {
            assertThat(Rehearsal.shapes()).allMatch(shape -> cluster.run(shape.replace("?", "10")) > 0);
        }
    }

    @Test
    void theHeapIsKnownByItsSize() {
        String maps = """
    1e040000-1e170000 rw-p 00000000 00:00 0\s
    1e170000-8c170000 ---p 00000000 00:00 0\s
    92000000-a1400000 rw-p 00000000 00:00 0\s
    a1400000-a1600000 rw-p 00000000 00:00 0\s
    a1600000-100000000 rw-p 00000000 00:00 0\s
    """;
        assertThat(UntouchedHeap.startOfHeap(maps, 1760L << 20)).hasValue(0x92000000L);
        assertThat(UntouchedHeap.startOfHeap(maps, 1000L << 20)).isEmpty();
    }

    @Test
    void aRealQueryEndsATurnAtOnce() {
        spare.await();
        long turnBegan = machine.now;
        spare.await();
        assertThat(machine.now).isEqualTo(turnBegan);

        machine.activity++;
        machine.queriesUntil = SECONDS.toNanos(60);
        spare.await();
        assertThat(machine.now).isBetween(SECONDS.toNanos(60), SECONDS.toNanos(62));
    }

    @Test
    void noTurnBeginsWhileTheProcessIsBusy() {
        machine.busyUntil = SECONDS.toNanos(30);
        spare.await();
        assertThat(machine.now).isBetween(SECONDS.toNanos(30), SECONDS.toNanos(31));
    }

    @Test
    void itRestsWhenOtherProgramsWantTheCore() {
        spare.await();
        machine.now += SpareTime.TURN_NANOS;
        machine.used += SpareTime.TURN_NANOS / 2;
        spare.await();
        assertThat(machine.now).isGreaterThan(20 * SpareTime.TURN_NANOS);
    }
}
