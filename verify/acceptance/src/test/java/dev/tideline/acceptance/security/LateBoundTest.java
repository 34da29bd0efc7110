package dev.tideline.acceptance.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.TestCluster;
import dev.tideline.cli.client.Connections;
import java.sql.Connection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** To a node that hears late of {@code max_statement_timeout}, a later statement has already begun. */
@Timeout(120)
class LateBoundTest {
    private static final String ENDLESS =
            "SELECT count(*) FROM generate_series(1, 1000000000000) x WHERE md5(x::text) = ''";

    @Test
    void aBoundReachesAStatementThatBeganBeforeItsNodeHadHeard() throws Exception {
        try (TestCluster one = TestCluster.start(1, "768m")) {
            one.execute(0, "CREATE USER tom PASSWORD 'x' IN ROLE reader");
            try (Connection tom = Connections.open(one.url(0).replaceFirst("//[^@]*@", "//tom:x@"))) {
                Future<String> error = CompletableFuture.supplyAsync(
                        () -> TestCluster.assertFails("57014", () -> TestCluster.query(tom, ENDLESS)),
                        Thread::startVirtualThread);
                while (one.query(0, "SELECT 1 FROM system.queries WHERE user_name = 'tom' AND state = 'running'")
                        .isEmpty()) {
                    Thread.sleep(100);
                }

                one.execute(0, "ALTER ROLE tom SET max_statement_timeout = '200ms'");

                assertThat(error.get()).contains("timeout");
            }
        }
    }
}
