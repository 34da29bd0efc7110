package dev.tideline.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Long, since a frozen node is given all of its time to finish its statements. */
@Tag("long")
@Timeout(900)
class RestartBesideAFrozenNodeTest {
    @Test
    void noServingNodeIsStoppedWhileAnotherIsFrozen() {
        try (TestCluster cluster = TestCluster.start(5)) {
            cluster.pause(4);

            Finished restart =
                    Finished.tideline("restart", "--dir", cluster.directory().toString());

            assertThat(restart.lines()).as(restart.errors()).hasSize(5).startsWith("Node 4 is back.");
        }
    }
}
