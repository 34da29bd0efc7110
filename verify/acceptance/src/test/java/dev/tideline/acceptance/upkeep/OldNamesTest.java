package dev.tideline.acceptance.upkeep;

import static dev.tideline.acceptance.TestCluster.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.Finished;
import dev.tideline.acceptance.TestCluster;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What 63e37806 stored under names that now have other meanings too. The script {@code write-names} says what is in the archive. */
class OldNamesTest {
    private static final int PORT_IN_ARCHIVE = 18900;

    private static TestCluster cluster;

    @BeforeAll
    static void upgrade() throws Exception {
        cluster = TestCluster.createAt(PORT_IN_ARCHIVE, 5, "768m");
        Finished unpacked = Finished.run(
                "",
                "tar",
                "-xf",
                "src/test/resources/formats/names-4.tar.xz",
                "-C",
                cluster.directory().toString());
        assertThat(unpacked.exitCode()).as(unpacked.errors()).isZero();
        cluster.restart();
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"pg_stats", "pg_index", "pg_stat_activity"})
    void aTableKeepsItsNameUntilItIsRenamed(String table) throws SQLException {
        cluster.execute(0, """
                INSERT INTO public.%1$s VALUES (3); INSERT INTO %1$s VALUES (4);
                CREATE VIEW later_%1$s AS TABLE public.%1$s; CREATE TABLE copied_%1$s AS TABLE %1$s""".formatted(table));
        for (String prefix : new String[] {"", "public.", "of_", "later_", "copied_"}) {
            assertThat(cluster.query(1, "SELECT sum(a) FROM " + prefix + table)).containsExactly("10");
        }
        assertThat(cluster.query(1, "SELECT '%1$s'::regclass = 'public.%1$s'::regclass".formatted(table)))
                .containsExactly("t");
        assertFails("42703", () -> cluster.query(1, "SELECT a FROM pg_catalog." + table));
        assertFails(
                "42703", () -> cluster.execute(1, "SET search_path = pg_catalog, public", "SELECT a FROM " + table));

        cluster.execute(0, "ALTER TABLE %1$s RENAME TO own_%1$s".formatted(table));
        assertFails("42703", () -> cluster.query(1, "SELECT a FROM " + table));
        assertThat(cluster.query(1, "SELECT sum(a) FROM of_" + table)).containsExactly("10");
    }

    @Test
    void aViewKeepsItsName() throws SQLException {
        assertThat(cluster.query(2, "TABLE pg_user")).containsExactly("5");
        assertThat(cluster.query(2, "SELECT usename FROM pg_catalog.pg_user")).contains("veteran");
    }
}
