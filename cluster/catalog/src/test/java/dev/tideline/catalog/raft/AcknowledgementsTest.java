package dev.tideline.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.HashMap;
import java.util.Map;
import org.apache.ratis.server.leader.FollowerInfo;
import org.junit.jupiter.api.Test;

class AcknowledgementsTest {
    private final Acknowledgements acknowledgements = new Acknowledgements();

    /** What Ratis would add up to decide on a commit. */
    private final Map<Integer, Long> matches = new HashMap<>();

    private FollowerInfo follower(int node) {
        return (FollowerInfo) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {FollowerInfo.class},
                (_, method, arguments) -> switch (method.getName()) {
                    case "getId" -> RaftPeers.id(node);
                    case "updateMatchIndex" -> matches.merge(node, (Long) arguments[0], Math::max) != null;
                    case "setSnapshotIndex" -> matches.put(node, (Long) arguments[0]);
                    default -> throw new UnsupportedOperationException(method.getName());
                });
    }

    private boolean reply(int node, long token, long index) {
        return acknowledgements.count(follower(node), acknowledgements.generation(), token, index);
    }

    @Test
    void anAcknowledgementIsNeverAddedToOneFromAVoterThatHasReportedSince() {
        for (int node = 1; node <= 3; node++) {
            assertThat(reply(node, 100, 6))
                    .as("a token seen for the first time")
                    .isFalse();
        }
        assertThat(reply(1, 100, 7)).isTrue();
        long askedNode3 = acknowledgements.generation();

        // Node 1 restarts without entry 7. Node 2 reports to it, and only then takes the entry.
        assertThat(reply(2, 101, 7)).isFalse();
        assertThat(acknowledgements.count(follower(3), askedNode3, 100, 7))
                .as("was on its way")
                .isFalse();
        assertThat(reply(2, 101, 7)).isTrue();

        assertThat(matches).isEqualTo(Map.of(1, -1L, 2, 7L));
    }
}
