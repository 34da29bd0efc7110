package dev.tideline.acceptance.limits;

import static dev.tideline.acceptance.TestCluster.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.Finished;
import dev.tideline.acceptance.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A segment's file is swapped for a pipe that nobody writes to, so opening it blocks in the kernel for ever. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HungDiskTest {
    private static final String SUM = "SELECT sum(x * x) FROM numbers";

    @Test
    void workMovesToOtherCopiesUntilThereAreNone() throws Exception {
        try (TestCluster cluster = TestCluster.start(5, "512m")) {
            Tables.createNumbers(cluster, 1);
            hangDisks(cluster, 1, 2);
            assertThat(withoutHedging(cluster)).containsExactly("332833500");
            assertThat(cluster.query(1, "SELECT retries > 0, hedges FROM system.queries WHERE text = '" + SUM + "'"))
                    .containsExactly("t|0");
            assertThat(cluster.query(3, "SELECT count(*) FROM system.nodes WHERE state = 'up'"))
                    .containsExactly("5");

            cluster.execute(0, "INSERT INTO numbers VALUES (1000)");
            hangDisks(cluster, 0, 1, 2, 3, 4);
            assertThat(assertFails("58000", () -> withoutHedging(cluster))).contains("Table numbers", "2000 ms");
            assertFails("58000", () -> cluster.execute(2, "SET tideline.partition_deadline = '2s'", SUM));
        }
    }

    private static List<String> withoutHedging(TestCluster cluster) throws SQLException {
        try (Connection connection = cluster.connect(1);
                Statement statement = connection.createStatement()) {
            statement.execute("SET tideline.hedging = off; SET tideline.partition_deadline = '2s'");
            return TestCluster.query(connection, SUM);
        }
    }

    /** Straight after a write, and with the nodes stopped, so that they have not read the new files into their caches. */
    private static void hangDisks(TestCluster cluster, int... nodes) throws IOException {
        cluster.pause(nodes);
        for (int node : nodes) {
            Path pipe = cluster.directory().resolve("pipe");
            try (Stream<Path> files =
                    Files.list(cluster.local().dataDirectory(node).resolve("storage/segments"))) {
                for (Path file : files.filter(Files::isRegularFile).toList()) {
                    assertThat(Finished.run("", "mkfifo", pipe.toString()).exitCode())
                            .isZero();
                    Files.move(pipe, file, StandardCopyOption.ATOMIC_MOVE);
                }
            }
        }
        cluster.resume(nodes);
    }
}
