package dev.tideline.acceptance.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.KnownIssue;
import dev.tideline.acceptance.SharedCluster;
import org.junit.jupiter.api.Test;

/** Open bugs in when the extended protocol commits, and when it takes its snapshot. */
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

    @Test
    @KnownIssue(name = "portal-sees-writes-after-its-bind", failsWith = "(2)")
    void aPortalReadsTheSnapshotOfItsBind() throws Exception {
        CLUSTER.execute(0, "CREATE TABLE bound_early AS SELECT 1 AS n");
        try (WireSession session = new WireSession(CLUSTER.url(0))) {
            session.query("BEGIN");
            session.post('P', "\0SELECT count(*) FROM bound_early\0\0\0");
            session.post('B', "counting\0\0\0\0\0\0\0\0");
            session.post('S', "");
            session.awaitReady();
            session.query("INSERT INTO bound_early VALUES (2)");
            assertThat(session.fetchOne("counting")).startsWith("(1)");
        }
    }
}
