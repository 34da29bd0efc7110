package dev.tideline.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.TestCluster;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A subscription as a person sees it in a terminal. */
class SubscriptionClientsTest {
    @Test
    void psqlAndTheShellShowEachRowAsItIsCommitted() throws SQLException {
        try (TestCluster cluster = TestCluster.start(5)) {
            cluster.execute(0, "CREATE TABLE alarms AS SELECT 'first alarm' AS what");
            try (Screen psql = new Screen(
                            "psql -X '%s' -c 'COPY (SUBSCRIBE TABLE alarms) TO STDOUT'".formatted(cluster.url(1)));
                    Screen shell = new Screen(
                            "../../tideline sql --url '%s' -c 'SUBSCRIBE TABLE alarms'".formatted(cluster.url(2)))) {
                List.of(psql, shell).forEach(screen -> screen.shows("first alarm"));
                cluster.execute(0, "INSERT INTO alarms VALUES ('second alarm')");
                List.of(psql, shell)
                        .forEach(screen ->
                                screen.shows("second alarm").type("C-c").shows("canceling statement"));
                assertThat(shell.text()).containsOnlyOnce("first alarm");
            }
        }
    }
}
