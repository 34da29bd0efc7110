package dev.tideline.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** {@code ./tideline load} is given one node of a secured cluster, and loses it while its progress is on the screen. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LoadRetryTest {
    private static final TestCluster CLUSTER = TestCluster.create(5, "768m");
    private static final int ROWS = 100_000;
    private static final int FILES = 100;

    @BeforeAll
    static void start() throws IOException {
        CLUSTER.local().secure().start();
        Files.write(
                file(), IntStream.rangeClosed(1, ROWS).mapToObj(String::valueOf).toList());
        Files.createDirectory(files());
        for (int copy = 0; copy < FILES; copy++) {
            Files.createLink(files().resolve(copy + ".csv"), file());
        }
    }

    @AfterAll
    static void stop() {
        CLUSTER.close();
    }

    @Test
    void aKilledGatewayIsReplaced() throws SQLException {
        load("killed", 3, () -> CLUSTER.kill(3), "failed: ");
    }

    @Test
    void aFrozenGatewayIsLeftAndAddsNothingWhenItWakes() throws SQLException {
        load("frozen", 4, () -> CLUSTER.pause(4), "silent for 10 s");
        CLUSTER.resume(4);
        assertLoadedOnce("frozen", 4);
    }

    private static void load(String table, int gateway, Runnable fault, String complaint) throws SQLException {
        CLUSTER.execute(0, "CREATE TABLE " + table + " (n INTEGER)");
        try (Screen load =
                new Screen("../../tideline load --url '%s' %s %s".formatted(CLUSTER.url(gateway), table, files()))) {
            load.shows("[\\d,]+ rows sent");
            fault.run();
            load.shows("exit code");
            assertThat(load.text())
                    .contains(complaint)
                    .doesNotContain("rows sent")
                    .endsWith("Saved %d rows in %s.\nexit code 0".formatted(ROWS * FILES, table));
        }
        assertLoadedOnce(table, 0);
    }

    private static void assertLoadedOnce(String table, int node) throws SQLException {
        assertThat(CLUSTER.query(node, "SELECT count(*), sum(n) FROM " + table))
                .containsExactly(ROWS * FILES + "|" + (long) FILES * ROWS * (ROWS + 1) / 2);
    }

    private static Path files() {
        return CLUSTER.directory().resolve("copies");
    }

    private static Path file() {
        return CLUSTER.directory().resolve("numbers.csv");
    }
}
