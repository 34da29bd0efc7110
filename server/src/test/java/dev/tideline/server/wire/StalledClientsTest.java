package dev.tideline.server.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;

class StalledClientsTest {
    private record Fake(LongSupplier sent, long bytesInHand, boolean isToStopSending) implements StalledClients.Reader {
        @Override
        public long batchesSent() {
            return sent.getAsLong();
        }
    }

    private final StalledClients stalled = new StalledClients(100);
    private final List<String> hungUp = new ArrayList<>();
    private long looks;

    @Test
    void theGreediestUserLosesItsLargestConnectionsUntilTheRestFit() {
        watch("modest", 1, new Fake(() -> 0, 45, false));
        watch("small", 2, new Fake(() -> 0, 20, false));
        watch("middling", 2, new Fake(() -> 0, 30, false));
        watch("large", 2, new Fake(() -> 0, 40, false));
        watch("reading", 2, new Fake(() -> looks, 500, false));
        look(20);
        assertThat(hungUp).containsExactly("large");
    }

    @Test
    void aCancelledClientIsGivenTimeToReadItsError() {
        watch("cancelled", 1, new Fake(() -> 0, 1, true));
        look(5);
        assertThat(hungUp).isEmpty();
        look(15);
        assertThat(hungUp).containsExactly("cancelled");
    }

    private void watch(String name, long user, Fake reader) {
        stalled.watch(reader, user, () -> hungUp.add(name));
    }

    private void look(int times) {
        for (int time = 0; time < times; time++, looks++) {
            stalled.look();
        }
    }
}
