package dev.tideline.acceptance.upkeep;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.acceptance.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A folder belongs to one process and one node, and goes on saying so if it is emptied. */
@Timeout(value = 240, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class NodeFolderTest {
    private static TestCluster cluster;

    @TempDir
    Path elsewhere;

    @BeforeAll
    static void start() throws SQLException {
        cluster = TestCluster.start(5, "512m");
        cluster.execute(
                0,
                "CREATE TABLE t (n BIGINT) PARTITION BY HASH (n) PARTITIONS 16",
                "INSERT INTO t SELECT n FROM generate_series(1, 1000) AS s(n)");
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @AfterEach
    void everyNodeServes() throws SQLException {
        cluster.restart();
        assertThat(cluster.query(4, "SELECT sum(n) FROM t")).containsExactly("500500");
    }

    @Test
    void aSecondProcessDoesNotStartOnAFolderThatIsInUse() throws IOException {
        assertNodeThreeIsKeptOffTheFolderOfNodeFour();
    }

    @Test
    void aNodeDoesNotStartOnAnotherNodesFolder() throws IOException {
        cluster.kill(3, 4);
        swapFolders();
        try {
            assertThatThrownBy(() -> cluster.restart(3)).hasMessageContaining("stopped");
            assertThat(cluster.local().log(3)).content().contains("belongs to another node");
        } finally {
            cluster.kill(3);
            swapFolders();
        }
    }

    @Test
    void aFolderThatIsEmptiedUnderItsNodeIsMarkedAndLockedAgain() throws Exception {
        List<String> marks = marks();
        cluster.pause(4);
        cluster.wipe(4);
        cluster.resume(4);
        while (!marks().equals(marks)) {
            Thread.sleep(100);
        }
        assertNodeThreeIsKeptOffTheFolderOfNodeFour();
        cluster.kill(4);
    }

    @Test
    void aNodeStartsThoughItWasKilledBeforeItCouldMarkItsFolderAgain() throws IOException {
        cluster.kill(4);
        for (String mark : marks()) {
            Files.delete(folder(4).resolve(mark));
        }
    }

    /** It has the same disk format, and refuses a folder only if that does not have just one such mark. */
    @Test
    void theReleaseOfRevisionOneCannotOpenAFolderThatHasServed() {
        assertThat(marks()).filteredOn(mark -> mark.startsWith("format-")).hasSize(2);
    }

    /** It would take a part of a commit's load id for a table, and drop saved rows as it replayed the log. */
    @Test
    void norCanThatOfRevisionThree() {
        assertThat(marks())
                .filteredOn(mark -> mark.startsWith("format-") && !mark.matches("format-revision-[23]"))
                .hasSize(2);
    }

    private void assertNodeThreeIsKeptOffTheFolderOfNodeFour() throws IOException {
        cluster.kill(3);
        Path own = Files.move(folder(3), elsewhere.resolve("own"));
        Files.createSymbolicLink(folder(3), folder(4));
        try {
            assertThatThrownBy(() -> cluster.restart(3)).hasMessageContaining("stopped");
            assertThat(Files.readAllLines(cluster.local().log(3)).reversed().stream()
                            .filter(line -> line.contains("Exception: "))
                            .findFirst())
                    .hasValueSatisfying(line -> assertThat(line).contains("is in use by another process"));
        } finally {
            cluster.kill(3);
            Files.delete(folder(3));
            Files.move(own, folder(3));
        }
    }

    private void swapFolders() throws IOException {
        Path third = Files.move(folder(3), elsewhere.resolve("third"));
        Files.move(folder(4), folder(3));
        Files.move(third, folder(4));
    }

    private static List<String> marks() {
        String[] names = folder(4).toFile().list((_, name) -> name.startsWith("format-") || name.startsWith("of-"));
        return names == null ? List.of() : List.of(names).stream().sorted().toList();
    }

    private static Path folder(int node) {
        return cluster.local().dataDirectory(node);
    }
}
