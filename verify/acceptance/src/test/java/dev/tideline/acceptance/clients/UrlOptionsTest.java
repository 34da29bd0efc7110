package dev.tideline.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.Finished;
import dev.tideline.acceptance.SharedCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What follows the question mark of a command's URL is obeyed or refused. */
class UrlOptionsTest extends SharedCluster {
    private static final String LOAD_ID = "options=-c%20tideline.load_id%3Dday%261+2";

    @Test
    void settingsAreObeyed() throws SQLException {
        CLUSTER.execute(0, "CREATE TABLE by_url (k INTEGER)");
        assertThat(sql(LOAD_ID, "SHOW tideline.load_id").output()).contains("day&1+2");
        for (int run = 0; run < 2; run++) {
            assertThat(sql(LOAD_ID, "INSERT INTO by_url VALUES (1)").exitCode()).isZero();
        }
        assertThat(sql("options=-c%20default_transaction_read_only%3Don", "DROP TABLE by_url")
                        .errors())
                .contains("25006");
        assertThat(CLUSTER.query(1, "SELECT k FROM by_url")).containsExactly("1");
    }

    @Test
    void theUserIsTheOneThatLogsIn() {
        assertThat(sql("user=nobody&password=x", "SELECT 1").errors()).contains("nobody");
    }

    @Test
    void aKeyThatWouldNotBeObeyedIsRefused() {
        assertThat(sql("host=elsewhere", "SELECT 1").errors()).contains("\"host\" is not supported");
        assertThat(sql("application_name=cron&connect_timeout=5", "SELECT 1").exitCode())
                .isZero();
    }

    @Test
    void loadRefusesAnIdThatItWouldReplaceWithItsOwn(@TempDir Path folder) throws Exception {
        CLUSTER.execute(0, "CREATE TABLE loaded_by_url (k INTEGER)");
        Path file = Files.writeString(folder.resolve("one.csv"), "1\n");
        Finished load = Finished.tideline(
                "load",
                "--url",
                CLUSTER.url(1) + "?options=-c%20tideline.load_id%3Dday1",
                "loaded_by_url",
                file.toString());
        assertThat(load.errors()).contains("--load-id");
        assertThat(CLUSTER.query(1, "SELECT k FROM loaded_by_url")).isEmpty();
    }

    private static Finished sql(String query, String statement) {
        return Finished.tideline("sql", "--url", CLUSTER.url(1) + "?" + query, "-c", statement);
    }
}
