package dev.tideline.acceptance.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.KnownIssue;
import dev.tideline.acceptance.SharedCluster;
import org.junit.jupiter.api.Test;

/** An open bug in when the extended protocol commits. */
class OpenProtocolIssuesTest extends SharedCluster {
    @Test
    @KnownIssue(name = "write-is-complete-before-its-sync", failsWith = "the row that was called complete")
    void commandCompleteMeansSavedThoughNoSyncFollows() throws Exception {
        CLUSTER.execute(0, "CREATE TABLE flushed_only (n INTEGER)");
        try (WireSession session = new WireSession(CLUSTER.url(0))) {
            assertThat(session.executeAndFlush("INSERT INTO flushed_only VALUES (1)"))
                    .isEqualTo("INSERT 0 1");
        }
        assertThat(CLUSTER.query(1, "SELECT n FROM flushed_only"))
                .as("the row that was called complete")
                .containsExactly("1");
    }
}
