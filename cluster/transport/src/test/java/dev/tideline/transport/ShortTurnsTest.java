package dev.tideline.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class ShortTurnsTest {
    private static final int NICE_FIELD = 16;

    @Test
    void aThreadThatWasPutAheadIsSoAgainAfterASlowSpellAndStartsUsualOnes() throws Exception {
        assumeTrue(ShortTurns.canLeaveIdleTime(), "It needs the right to raise a priority.");
        FutureTask<List<Integer>> nices = new FutureTask<>(() -> {
            ShortTurns.putAheadWithCollector();
            int first = ownNice();
            ShortTurns.favour(true);
            int whileSlow = ownNice();
            ShortTurns.favour(false);
            FutureTask<Integer> ofChild = new FutureTask<>(ShortTurnsTest::ownNice);
            new Thread(ofChild).start();
            return List.of(first, whileSlow, ownNice(), ofChild.get());
        });
        ShortTurns.threads(Thread.ofPlatform()).newThread(nices).start();

        assertThat(nices.get()).containsExactly(-10, -20, -10, 0);
    }

    private static int ownNice() throws IOException {
        String stat = Files.readString(Path.of("/proc/thread-self/stat"));
        return Integer.parseInt(stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[NICE_FIELD]);
    }
}
