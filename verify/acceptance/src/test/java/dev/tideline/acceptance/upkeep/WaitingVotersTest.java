package dev.tideline.acceptance.upkeep;

import static dev.tideline.acceptance.Finished.tideline;
import static dev.tideline.acceptance.TestCluster.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.Finished;
import dev.tideline.acceptance.TestCluster;
import dev.tideline.server.system.Ports;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What an operator sees when a voter is missing after a full stop, and the way out. docs/operate/restarts.md tells it too. */
class WaitingVotersTest {
    @Test
    void aNodeThatWaitsForTheVotersLogsNoFailureOfItsOwn() throws Exception {
        try (TestCluster cluster = TestCluster.start(6, "512m")) {
            cluster.kill(0, 1, 2, 3, 4, 5);
            assertThat(tideline("up", "--dir", cluster.directory().toString(), "--only", "0,5")
                            .output())
                    .contains("waiting");
            assertThat(cluster.local().log(5)).content().doesNotContain("IndexOutOfBounds");
        }
    }

    @Test
    void upDoesNotCallNodesUpThatItFindsRunningAndSilent() throws Exception {
        try (TestCluster cluster = TestCluster.start(5, "512m")) {
            String folder = cluster.directory().toString();
            cluster.kill(0, 1, 2, 3, 4);
            for (List<Integer> some : List.of(List.of(0, 1), List.of(2, 3))) {
                assertThat(cluster.local().start(some)).isFalse();
                assertThat(tideline("up", "--dir", folder, "--only", "0,1").output())
                        .contains("waiting");
            }
            assertThat(tideline("up", "--dir", folder).output()).startsWith("Up.");
            cluster.pause(3);
            assertThat(tideline("up", "--dir", folder).output())
                    .contains("Node 3")
                    .doesNotContain("Up.");
        }
    }

    /** On a busy machine the voters take a while to say whom they wait for. */
    @Test
    void upReportsAMissingVoterThoughTheOthersAreSlowToNameIt() throws Exception {
        try (TestCluster cluster = TestCluster.start(6, "512m")) {
            cluster.kill(0, 1, 2, 3, 4, 5);
            assertThat(cluster.local().start(List.of(0, 1, 2, 3))).isFalse();

            Future<Boolean> serving =
                    CompletableFuture.supplyAsync(() -> cluster.local().start(List.of(5)), Thread::startVirtualThread);
            while (!serving.isDone() && !httpStatus(cluster, 5, "health").equals("200")) {
                Thread.sleep(100);
            }
            Thread.sleep(Duration.ofSeconds(3));
            cluster.pause(0, 1, 2, 3);
            // Longer than the grace and the first round of questions together.
            Thread.sleep(Duration.ofSeconds(35));
            cluster.resume(0, 1, 2, 3);
            assertThat(serving.get()).isFalse();
        }
    }

    /** The override expects three voters to be enough, so it is still waiting when one of them dies. */
    @Test
    void upReportsAVoterThatDiesWhileItWaits() throws Exception {
        try (TestCluster cluster = TestCluster.start(6, "512m")) {
            cluster.kill(0, 1, 2, 3, 4, 5);
            assertThat(cluster.local().start(List.of(0, 1, 2))).isFalse();

            Future<Boolean> serving = CompletableFuture.supplyAsync(
                    () -> cluster.local().start(List.of(5), true), Thread::startVirtualThread);
            while (!serving.isDone() && !httpStatus(cluster, 5, "health").equals("200")) {
                Thread.sleep(100);
            }
            Thread.sleep(Duration.ofSeconds(3));
            cluster.kill(2);
            assertThat(serving.get()).isFalse();
        }
    }

    @Test
    void upWaitsForASlowOverrideByVotersThatAreNotTheFirstFive() throws Exception {
        try (TestCluster cluster = TestCluster.start(6, "512m")) {
            assertThat(tideline("drain", "0", "--dir", cluster.directory().toString())
                            .exitCode())
                    .isZero();
            // A node saves who votes before it serves.
            cluster.kill(5);
            cluster.restart(5);
            cluster.kill(1, 2, 3, 4, 5);

            Future<Boolean> serving = CompletableFuture.supplyAsync(
                    () -> cluster.local().start(List.of(3, 4, 5), true), Thread::startVirtualThread);
            while (!serving.isDone()
                    && !Stream.of(3, 4, 5)
                            .allMatch(
                                    node -> httpStatus(cluster, node, "health").equals("200"))) {
                Thread.sleep(100);
            }
            Thread.sleep(Duration.ofSeconds(1));
            cluster.pause(5);
            // Longer than the grace and the first round of questions together.
            Thread.sleep(Duration.ofSeconds(25));
            cluster.resume(5);
            assertThat(serving.get()).isTrue();
        }
    }

    @Test
    void fourVotersSayWhomTheyWaitForAndGoOnByTheOverride() throws Exception {
        try (TestCluster cluster = TestCluster.start(5)) {
            String folder = cluster.directory().toString();
            cluster.execute(0, "CREATE TABLE t (n BIGINT)", "INSERT INTO t VALUES (1), (2), (3)");
            cluster.kill(0, 1, 2, 3, 4);

            assertThat(tideline("up", "--dir", folder, "--only", "0,1,2,3").output())
                    .contains("waiting");
            for (Finished status :
                    new Finished[] {tideline("status", "--dir", folder), tideline("status", "--url", cluster.url(2))}) {
                assertThat(status.output()).contains("Node 2 is waiting for voters [4]", "--trust-disk", "DEGRADED");
                assertThat(status.exitCode()).isOne();
            }
            assertThat(cluster.local().log(2)).content().contains("is waiting for voters [4]", "--trust-disk");
            assertFails("57P03", () -> cluster.query(2, "SELECT 1"));
            assertThat(httpStatus(cluster, 2, "health")).isEqualTo("200");
            assertThat(httpStatus(cluster, 2, "ready")).isEqualTo("503");

            cluster.kill(0, 1, 2, 3);
            assertThat(tideline("up", "--dir", folder, "--only", "0,1,2,3", "--trust-disk")
                            .output())
                    .contains("Up.");
            cluster.execute(1, "INSERT INTO t VALUES (4)");
            cluster.restart(4);
            assertThat(cluster.query(4, "SELECT SUM(n) FROM t")).containsExactly("10");
            assertThat(httpStatus(cluster, 4, "ready")).isEqualTo("200");

            // The flag has been left in a script.
            cluster.kill(0, 1, 2, 3, 4);
            assertThat(tideline("up", "--dir", folder, "--only", "0,1,2", "--trust-disk")
                            .output())
                    .contains("waiting");
            assertThat(assertFails("57P03", () -> cluster.query(2, "SELECT 1"))).contains("ignores --trust-disk");
            assertThat(tideline("up", "--dir", folder, "--trust-disk").output()).contains("Up.");
            assertThat(cluster.query(0, "SELECT SUM(n) FROM t")).containsExactly("10");
        }
    }

    private static String httpStatus(TestCluster cluster, int node, String page) {
        String url = "http://127.0.0.1:" + (cluster.local().sqlPort(node) + Ports.HTTP_OFFSET) + "/" + page;
        return Finished.run("", "curl", "-s", "--noproxy", "*", "-o", "/dev/null", "-w", "%{http_code}", url)
                .output();
    }
}
