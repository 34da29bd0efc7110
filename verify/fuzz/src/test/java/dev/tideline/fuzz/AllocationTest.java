package dev.tideline.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The meter ignores an input during which a class was loaded, so each case has several. */
class AllocationTest {
    private static final int INPUTS = 20;

    private static volatile Object garbage;

    @Test
    void aJumpInTheJvmsCountIsNoFinding() {
        assertThat(IntStream.range(0, INPUTS).filter(_ -> isFound(2670, 0))).isEmpty();
    }

    @Test
    void whatIsReallyAllocatedIs() {
        assertThat(IntStream.range(0, INPUTS).anyMatch(_ -> isFound(700, 700))).isTrue();
    }

    private static boolean isFound(long countedMegabytes, int realMegabytes) {
        AtomicLong count = new AtomicLong();
        try (var _ = new Allocation(count::get)) {
            count.set(countedMegabytes << 20);
            for (int array = 0; array < realMegabytes * 16; array++) {
                garbage = new byte[64 << 10];
            }
        } catch (AssertionError finding) {
            return true;
        }
        return false;
    }
}
