package dev.tideline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class VigilTest {
    /** On a machine with one processor, parsing a file is such work. */
    @Test
    void thePulseIsTakenThoughTheWorkLeavesNoCarrierFree() throws Exception {
        AtomicBoolean isOver = new AtomicBoolean();
        try (var node = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            var pulse = new FutureTask<>(() -> {
                node.accept().close();
                return true;
            });
            Thread.ofPlatform().daemon().start(pulse);
            Runnable spin = () -> {
                while (!pulse.isDone() && !isOver.get()) {
                    Thread.onSpinWait();
                }
            };
            Vigil.over("postgresql://tideline@127.0.0.1:" + node.getLocalPort() + "/tideline", () -> {
                for (int other = 1; other < Runtime.getRuntime().availableProcessors(); other++) {
                    Thread.startVirtualThread(spin);
                }
                spin.run();
                return null;
            });
            assertThat(pulse.get()).isTrue();
        } finally {
            isOver.set(true);
        }
    }
}
