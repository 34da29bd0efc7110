package dev.tideline.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An operator's first hour, with only the archive and a JDK: start, load, look at the cluster, and lose nodes. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ReleaseTest {
    private static final List<String> SYSTEM_TOOLS = List.of("bash", "sh", "readlink", "dirname", "grep", "setsid");

    @TempDir
    Path folder;

    private Path home;

    @Test
    void theArchiveRunsAClusterThatCanBeWatched() throws Exception {
        unpack();
        try (TestCluster cluster = TestCluster.create(5, "768m")) {
            String directory = cluster.directory().toString();
            String url = cluster.url(1);
            succeed("up", "--dir", directory);
            succeed("sql", "--url", url, "-c", "CREATE TABLE t (x INTEGER)");
            succeed(
                    "load",
                    "--url",
                    url,
                    "t",
                    Files.writeString(folder.resolve("t.csv"), "x\n1\n2\n").toString());
            assertThat(succeed("sql", "--url", url, "-c", "SELECT SUM(x) * 111 FROM t"))
                    .contains("333");
            assertThat(succeed("status", "--dir", directory))
                    .contains("5 of 5 up", "leader", "1, with 2 rows", "0 short of copies", "0 running", "HEALTHY");
            assertThat(tideline("bench").errors()).contains("needs the sources");

            int gateway = 2;
            TestCluster.assertFails("22012", () -> cluster.execute(gateway, "SELECT x / (x - 1) FROM\nt"));
            String id = cluster.query(gateway, "SELECT query_id FROM system.queries WHERE state = 'failed'")
                    .getFirst();
            assertThat(Files.readString(cluster.local().log(gateway)))
                    .containsPattern("query=%d/%s user=tideline state=failed .* error=22012.* text=SELECT x .* FROM t"
                            .formatted(gateway, id));
            assertThat(cluster.logs()).contains("Errors: query=%d/%s fails here with 22012".formatted(gateway, id));
            String metrics =
                    "http://127.0.0.1:%d/metrics".formatted(cluster.local().sqlPort(gateway) + 1);
            assertThat(Finished.run("", "curl", "-s", metrics).lines())
                    .contains(
                            "tideline_queries_total{sqlstate=\"22012\",state=\"failed\"} 1.0", "tideline_nodes_up 5.0")
                    .anyMatch(line -> line.startsWith("tideline_query_final_seconds_bucket"))
                    .anyMatch(line -> line.startsWith("jvm_gc_collection_seconds"));

            cluster.kill(4);
            while (cluster.query(0, "SELECT node FROM system.nodes WHERE state = 'down'")
                    .isEmpty()) {
                Thread.sleep(100);
            }
            Finished degraded = tideline("status", "--dir", directory);
            assertThat(degraded.output()).contains("DEGRADED: nodes down: 4");
            assertThat(degraded.exitCode()).isEqualTo(1);

            assertThat(probe(cluster, "ready")).containsExactly("ready", "200");
            cluster.pause(2, 3);
            assertThat(probe(cluster, "ready")).containsExactly("not ready", "503");
            assertThat(probe(cluster, "health")).containsExactly("alive", "200");
            cluster.resume(2, 3);
            cluster.execute(0, "SELECT x FROM t");
            assertThat(probe(cluster, "ready")).containsExactly("ready", "200");
        }
    }

    @Test
    void aBuiltReleaseThatIsMovedLoadsAllItsClasses() throws Exception {
        unpack();
        assertThat(Finished.run("", home.resolve("tideline").toString(), "build")
                        .exitCode())
                .isZero();
        home = Files.move(home, folder.resolve("installed"));
        try (TestCluster cluster = TestCluster.create(1, "768m")) {
            succeed("up", "--dir", cluster.directory().toString());
            // The library for directories is sealed. The node's own HTTP port stands for a server that cannot be used.
            TestCluster.assertFails(
                    "58000",
                    () -> cluster.execute(
                            0,
                            "CREATE DIRECTORY OPTIONS (url 'ldaps://127.0.0.1:%d', base 'dc=firm')"
                                    .formatted(cluster.local().sqlPort(0) + 1)));
        }
    }

    private static List<String> probe(TestCluster cluster, String page) {
        String url = "http://127.0.0.1:%d/%s".formatted(cluster.local().sqlPort(0) + 1, page);
        return Finished.run("", "curl", "-s", "-w", "%{http_code}", url).lines();
    }

    /** Leaves a PATH on which there is no Maven. */
    private void unpack() throws IOException {
        String archive =
                Finished.tideline("release", folder.toString()).output().strip();
        assertThat(Finished.run("", "tar", "-C", folder.toString(), "-xzf", archive)
                        .exitCode())
                .isZero();
        home = Path.of(archive.replace(".tar.gz", ""));
        Path tools = Files.createDirectory(folder.resolve("bin"));
        for (String tool : SYSTEM_TOOLS) {
            Path found = Path.of(
                    Finished.run("", "sh", "-c", "command -v " + tool).output().strip());
            Files.copy(found, tools.resolve(tool), StandardCopyOption.COPY_ATTRIBUTES);
        }
    }

    private String succeed(String... arguments) {
        Finished finished = tideline(arguments);
        assertThat(finished.exitCode()).as(finished.toString()).isZero();
        return finished.output();
    }

    private Finished tideline(String... arguments) {
        List<String> command = new ArrayList<>(List.of(
                "env",
                "-i",
                "PATH=" + folder.resolve("bin"),
                "TIDELINE_JAVA_OPTIONS=-Dtideline.log=DEBUG",
                "JAVA_HOME=" + System.getProperty("java.home"),
                home.resolve("tideline").toString()));
        command.addAll(List.of(arguments));
        return Finished.run("", command.toArray(String[]::new));
    }
}
