package dev.tideline.server.handover;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.server.handover.HandoverMessage.AllowBytes;
import dev.tideline.server.handover.HandoverMessage.AskPace;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RemoteRunsTest {
    @Test
    void aRenewalNeverOvertakesTheStartOfItsRun() {
        List<HandoverMessage> sent = new ArrayList<>();
        RemoteRuns runs = new RemoteRuns((_, message) -> sent.add(message), 1 << 20);
        try (var _ = runs.start(1, (_, _) -> {
            runs.renewAll();
            return new AskPace();
        })) {
            runs.renewAll();
            assertThat(sent).hasExactlyElementsOfTypes(AskPace.class, AllowBytes.class);
        }
    }
}
