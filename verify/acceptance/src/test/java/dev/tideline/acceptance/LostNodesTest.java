package dev.tideline.acceptance;

import static dev.tideline.acceptance.TestCluster.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.cli.Loader;
import dev.tideline.cli.client.StreamingClient;
import dev.tideline.columns.Batch;
import dev.tideline.columns.Type;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What a client hears when its own node, or most of the others, fail. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LostNodesTest {
    private static final TestCluster CLUSTER = TestCluster.start(5);

    @AfterAll
    static void stop() {
        CLUSTER.close();
    }

    @Test
    void aLostGatewayIsNeverTakenForFinal() throws SQLException {
        CLUSTER.execute(
                0,
                "CREATE TABLE n AS WITH RECURSIVE n(x) AS (SELECT 1 UNION SELECT x + 1 FROM n WHERE x < 2000) SELECT x FROM n");
        List<String> completed = new ArrayList<>();
        // The result is far larger than the sockets' buffers, so the node dies with most of it unsent.
        StreamingClient.Listener killer = new StreamingClient.Listener() {
            private boolean killed;

            @Override
            public void row(String[] values) {
                if (!killed) {
                    CLUSTER.kill(1);
                    killed = true;
                }
            }

            @Override
            public void completed(String tag) {
                completed.add(tag);
            }
        };
        try (StreamingClient client = new StreamingClient(CLUSTER.url(1))) {
            assertFails("08006", () -> client.run("SELECT a.x, b.x FROM n a, n b", killer));
            assertThat(completed).isEmpty();
        } finally {
            CLUSTER.restart();
        }
    }

    @Test
    void aLoadWhoseNodeRestartsIsRepeatedAndSavedOnce() throws SQLException, IOException {
        CLUSTER.execute(0, "CREATE TABLE loaded (x BIGINT)");
        AtomicInteger attempts = new AtomicInteger();
        long rows = new Loader(CLUSTER.url(2)).load("loaded", out -> {
            out.accept(Batch.ofRows(List.of(Type.BIGINT), List.of(List.of(1L), List.of(2L))));
            if (attempts.incrementAndGet() == 1) {
                CLUSTER.kill(2);
                CLUSTER.restart();
            }
        });
        assertThat(rows).isEqualTo(2);
        assertThat(attempts).hasValueGreaterThan(1);
        assertThat(CLUSTER.query(3, "SELECT x FROM loaded")).containsExactlyInAnyOrder("1", "2");
    }

    @Test
    void withoutTheCatalogStatementsFailButTheNodeCanStillBeAsked() throws SQLException {
        CLUSTER.execute(0, "CREATE TABLE t (x BIGINT)");
        CLUSTER.pause(2, 3, 4);
        try (StreamingClient client = new StreamingClient(CLUSTER.url(0))) {
            assertFails("58000", () -> client.run("INSERT INTO t VALUES (1)"));
            assertFails("57014", () -> client.run("SET statement_timeout = 100; SELECT * FROM t"));
            assertThat(CLUSTER.query(0, "SELECT state FROM system.nodes WHERE node = 4"))
                    .containsExactly("down");
        } finally {
            CLUSTER.resume(2, 3, 4);
        }
        assertThat(CLUSTER.query(0, "SELECT * FROM t")).isEmpty();
    }
}
