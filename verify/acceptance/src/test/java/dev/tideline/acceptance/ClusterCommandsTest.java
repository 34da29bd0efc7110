package dev.tideline.acceptance;

import static dev.tideline.acceptance.Finished.tideline;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.catalog.raft.BookmarkFile;
import dev.tideline.cli.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** {@code up}, {@code down}, {@code node} and {@code sql}, run as an operator would. */
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ClusterCommandsTest {
    @Test
    void upRestartsOnlyWhatIsNotRunningAndDownKeepsTheData() throws Exception {
        try (TestCluster cluster = TestCluster.create(5, "768m")) {
            String folder = cluster.directory().toString();
            Files.delete(cluster.directory().resolve("cluster.properties"));
            succeeds(tideline(
                    "up",
                    "--dir",
                    folder,
                    "--port",
                    "" + cluster.local().sqlPort(0),
                    "--memory",
                    "768m",
                    "--cores",
                    "1"));
            succeeds(tideline(
                    "sql", "--url", cluster.url(4), "-c", "CREATE TABLE t (x INTEGER); INSERT INTO t VALUES (1), (2)"));

            String survivor = pid(cluster, 0);
            cluster.kill(1, 2);
            cluster.wipe(2);
            // A stale pid file may name a stranger.
            Files.writeString(
                    cluster.directory().resolve("node-1.pid"),
                    "" + ProcessHandle.current().pid());
            succeeds(tideline("up", "--dir", folder, "--only", "2"));
            assertThat(cluster.local().process(1)).isEmpty();
            assertThat(cluster.query(2, "SELECT sum(x) FROM t")).containsExactly("3");
            succeeds(tideline("up", "--dir", folder));
            assertThat(cluster.query(1, "SELECT sum(x) FROM t")).containsExactly("3");
            assertThat(pid(cluster, 0)).isEqualTo(survivor);

            cluster.pause(3);
            succeeds(tideline("down", "--dir", folder));
            assertThat(cluster.local().nodes())
                    .allMatch(node -> LocalCluster.isFree(cluster.local().sqlPort(node)));
            assertThat(tideline("sql", "--url", cluster.url(0), "-c", "SELECT 1")
                            .exitCode())
                    .isOne();

            succeeds(tideline("up", "--dir", folder));
            Finished script = Finished.run(
                    "SELECT x, 'a;\nb' = '' AS no\nFROM t ORDER BY x;\nSELECT 1 / 0;\nSELECT 7;",
                    "../../tideline",
                    "sql",
                    "--url",
                    cluster.url(3));
            assertThat(script.output()).matches("x \\| no\n--\\+---\n1 \\| f\n2 \\| f\nFINAL: 2 rows.*\n");
            assertThat(script.errors()).startsWith("ERROR 22012");
            assertThat(script.exitCode()).isOne();
        }
    }

    @Test
    void upWithMoreNodesAddsThemInOrder() throws SQLException {
        try (TestCluster cluster = TestCluster.create(7, "768m")) {
            String folder = cluster.directory().toString();
            succeeds(tideline("up", "--dir", folder, "--nodes", "5"));
            cluster.execute(0, "CREATE TABLE t AS SELECT 1 AS x");
            succeeds(tideline("up", "--dir", folder, "--nodes", "7"));
            assertThat(cluster.query(6, "SELECT port FROM system.nodes, t WHERE node >= 5 ORDER BY node"))
                    .containsExactly(
                            "" + cluster.local().sqlPort(5),
                            "" + cluster.local().sqlPort(6));
            assertThat(tideline("up", "--dir", folder, "--nodes", "6").errors()).contains("cannot shrink");
        }
    }

    @Test
    void drainStopsTheNodeThatItDrainedHoweverTheFoldersAreNumbered() throws Exception {
        try (TestCluster cluster = TestCluster.create(7, "768m")) {
            String folder = cluster.directory().toString();
            succeeds(tideline("up", "--dir", folder, "--nodes", "5"));
            assertThat(tideline("up", "--dir", folder, "--nodes", "7", "--only", "6")
                            .errors())
                    .contains("Start node 5 before node 6");
            // As after a first start that failed.
            Files.createFile(cluster.local().log(5));
            succeeds(tideline("up", "--dir", folder, "--only", "6"));
            succeeds(tideline("up", "--dir", folder));

            Finished drain = tideline("drain", "5", "--dir", folder);
            assertThat(drain.output()).as(drain.errors()).endsWith("node-6\n");
            assertThat(cluster.local().process(6)).isEmpty();
            assertThat(cluster.query(5, "SELECT duty FROM system.nodes WHERE node >= 5 ORDER BY node"))
                    .containsExactly("drained", "active");
        }
    }

    @Test
    void upStartsADrainedNodeOnceItHasBeenResumed() throws Exception {
        try (TestCluster cluster = TestCluster.start(6, "512m")) {
            String folder = cluster.directory().toString();
            succeeds(tideline("drain", "5", "--dir", folder));
            succeeds(tideline("up", "--dir", folder));
            assertThat(cluster.local().process(5)).isEmpty();

            cluster.execute(0, "ALTER NODE 5 RESUME");
            succeeds(tideline("up", "--dir", folder));
            assertThat(cluster.local().process(5)).isPresent();
        }
    }

    /** So a later build's replay is checked up to the last statement. */
    @Test
    void aNodeThatIsStoppedSavesItsBookmark() throws SQLException {
        try (TestCluster cluster = TestCluster.start(1, "512m");
                var bookmark = new BookmarkFile(cluster.local().dataDirectory(0).resolve("catalog"))) {
            long before = bookmark.load().tip().version();
            int definitions = 20;
            for (int table = 0; table < definitions; table++) {
                cluster.execute(0, "CREATE TABLE t" + table + " (x INTEGER)");
            }
            cluster.local().stop(0);
            assertThat(bookmark.load().tip().version()).isGreaterThanOrEqualTo(before + definitions);
        }
    }

    @Test
    void downStopsANodeWhosePidFileIsMissing() throws Exception {
        try (TestCluster cluster = TestCluster.create(5, "512m")) {
            cluster.local().start(List.of(0));
            ProcessHandle node = cluster.local().process(0).orElseThrow();
            try {
                Files.delete(cluster.directory().resolve("node-0.pid"));
                succeeds(tideline("down", "--dir", cluster.directory().toString()));
                assertThat(LocalCluster.isFree(cluster.local().sqlPort(0))).isTrue();
            } finally {
                node.destroyForcibly();
            }
        }
    }

    @Test
    void startsAtTheSameMomentLaunchEachNodeOnce() throws Exception {
        try (TestCluster cluster = TestCluster.create(5, "768m");
                var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            Callable<Boolean> start = () -> cluster.local().start(List.of(0));
            try {
                for (Future<Boolean> started : threads.invokeAll(Collections.nCopies(4, start))) {
                    started.get();
                }
                assertThat(processesIn(cluster))
                        .containsExactly(cluster.local().process(0).orElseThrow());
            } finally {
                processesIn(cluster).forEach(ProcessHandle::destroyForcibly);
            }
        }
    }

    private static List<ProcessHandle> processesIn(TestCluster cluster) {
        return ProcessHandle.current()
                .children()
                .filter(child -> child.info()
                        .commandLine()
                        .orElse("")
                        .contains(cluster.directory().toString()))
                .toList();
    }

    @Test
    void theSameNodeCommandOnEveryHostAndOneInitFormACluster() throws Exception {
        List<Process> nodes = new ArrayList<>();
        try (TestCluster place = TestCluster.create(5, "768m")) {
            int port = place.local().sqlPort(0);
            List<String> hosts = List.of("127.0.0.1", "127.0.0.2", "127.0.0.3", "127.0.0.4", "127.0.0.5");
            try {
                for (String host : hosts) {
                    Path folder = place.directory().resolve(host);
                    nodes.add(new ProcessBuilder(
                                    "../../tideline",
                                    "node",
                                    "--dir",
                                    folder.toString(),
                                    "--host",
                                    host,
                                    "--seeds",
                                    String.join(",", hosts),
                                    "--port",
                                    "" + port,
                                    "--memory",
                                    "768m",
                                    "--cores",
                                    "1")
                            .redirectErrorStream(true)
                            .redirectOutput(Path.of(folder + ".log").toFile())
                            .start());
                }
                while (!Files.readString(place.directory().resolve("127.0.0.1.log"))
                        .contains("nor has any other")) {
                    assertThat(nodes).allMatch(Process::isAlive);
                    Thread.sleep(100);
                }
                succeeds(tideline("init", "--url", place.url(0)));
                while (!upHosts(place).equals(hosts)) {
                    assertThat(nodes).allMatch(Process::isAlive);
                    Thread.sleep(100);
                }
                // The script has become the node, so a signal to it reaches the node.
                assertThat(nodes)
                        .allMatch(node -> node.info().command().orElseThrow().endsWith("/java"));
            } finally {
                for (Process node : nodes) {
                    node.destroyForcibly().waitFor();
                }
            }
        }
    }

    private static List<String> upHosts(TestCluster cluster) {
        try {
            return cluster.query(0, "SELECT host FROM system.nodes WHERE state = 'up' ORDER BY node");
        } catch (SQLException notYet) {
            return List.of();
        }
    }

    private static String pid(TestCluster cluster, int node) throws IOException {
        return Files.readString(cluster.directory().resolve("node-" + node + ".pid"));
    }

    private static void succeeds(Finished run) {
        assertThat(run.exitCode()).as(run.errors()).isZero();
    }
}
