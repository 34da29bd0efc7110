package dev.tideline.server.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.catalog.state.TopicOffsets;
import dev.tideline.catalog.state.TopicOffsets.Position;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PendingMessagesTest {
    @Test
    void aPollThatFindsNoRoomNamesThePartitionsThatAreBehind() {
        PendingMessages pending =
                new PendingMessages(new TopicOffsets("id", Map.of(0, Position.at(5), 1, Position.at(7))));
        assertThat(pending.unfetched("feed", Map.of(0, 5L, 1, 7L))).isEmpty();
        assertThat(pending.unfetched("feed", Map.of(0, 5L, 1, 9L)).orElseThrow())
                .hasMessageContaining("at offset 7 of partition 1 is")
                .hasMessageEndingWith("ALTER SOURCE feed SKIP PARTITION 1 TO 8.");
        assertThat(pending.unfetched("feed", Map.of(0, 6L, 1, 9L)).orElseThrow())
                .hasMessageContaining("offset 5 of partition 0 or offset 7 of partition 1");
    }
}
