package dev.tideline.acceptance.upkeep;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.Finished;
import dev.tideline.acceptance.TestCluster;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two releases gave the same texts other meanings under one dialect. The script {@code write-selects} says what is in the archives. */
class OldSelectsTest {
    private static final int PORT_IN_ARCHIVE = 12300;

    @ParameterizedTest
    @ValueSource(strings = {"0171020f", "b35764360"})
    void aViewGivesWhatItsOwnReleaseGave(String release, @TempDir Path vault) throws SQLException {
        unpack("selects-" + release, vault);
        try (TestCluster cluster = TestCluster.start(1)) {
            cluster.execute(0, "CREATE LOCATION vault '" + vault + "' FOR BACKUPS", "RESTORE BACKUP FROM vault");
            assertOldAnswers(cluster);
        }
    }

    /** The script {@code write-ties} says what is in these. */
    @ParameterizedTest
    @ValueSource(strings = {"55de217c", "0171020f", "b35764360"})
    void soDoesOneThatBothMeaningsFit(String release, @TempDir Path vault) throws SQLException {
        unpack("ties-" + release, vault);
        try (TestCluster cluster = TestCluster.start(1)) {
            cluster.execute(0, "CREATE LOCATION vault '" + vault + "' FOR BACKUPS", "RESTORE BACKUP FROM vault");
            assertOldAnswers(cluster);
        }
    }

    @Test
    void andSoInAFolderThatIsUpgraded() throws Exception {
        try (TestCluster cluster = TestCluster.createAt(PORT_IN_ARCHIVE, 5, "512m")) {
            unpack("ties-0171020f", cluster.directory());
            cluster.restart();
            assertThat(cluster.query(1, "SELECT view_name FROM system.old_views WHERE translation LIKE '%?column?%'"))
                    .containsExactlyInAnyOrder("filtered", "joined", "as_json", "sorted");
            cluster.execute(0, "CREATE VIEW later AS SELECT k FROM t NATURAL JOIN (SELECT (SELECT * FROM one)) y");
            cluster.restart();
            assertThat(cluster.query(2, "TABLE later")).containsExactly("1");
            assertOldAnswers(cluster);
        }
    }

    private static void unpack(String name, Path folder) {
        String archive = "src/test/resources/formats/" + name + ".tar.xz";
        assertThat(Finished.run("", "tar", "-xf", archive, "-C", folder.toString())
                        .exitCode())
                .isZero();
    }

    /** Before and after a dump. */
    private static void assertOldAnswers(TestCluster cluster) throws SQLException {
        List<String> answers = cluster.query(0, "TABLE answers");
        assertThat(answers).hasSizeGreaterThanOrEqualTo(5);
        assertThat(answersNow(cluster, answers)).isEqualTo(answers);
        assertThat(cluster.query(0, "SELECT problem FROM system.old_views WHERE problem IS NOT NULL"))
                .isEmpty();

        String dump = Finished.run("", "pg_dump", "--clean", cluster.url(0)).output();
        assertThat(dump).contains("CREATE VIEW");
        assertThat(Finished.run(dump, "psql", "-Xq", cluster.url(0)).errors()).isEmpty();
        assertThat(answersNow(cluster, answers)).isEqualTo(answers);
    }

    private static List<String> answersNow(TestCluster cluster, List<String> answers) {
        return answers.stream()
                .map(row -> row.substring(0, row.indexOf('|')))
                .map(view -> Finished.run("TABLE " + view, "psql", "-XqAt", cluster.url(0)).lines().stream()
                        .sorted()
                        .collect(Collectors.joining("\n", view + "|", "")))
                .toList();
    }
}
