package dev.tideline.acceptance.limits;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.TestCluster;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** Watches for the moment when every node is alive and holds nothing for any query. */
final class Freed {
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    private Freed() {}

    /** Returns how long that took. */
    static Duration await(TestCluster cluster) {
        long startedAt = System.nanoTime();
        List<String> expected = List.of(cluster.local().nodes().size() + "|0");
        while (true) {
            List<String> seen = look(cluster);
            Duration waited = Duration.ofNanos(System.nanoTime() - startedAt);
            if (seen.equals(expected)) {
                return waited;
            }
            assertThat(waited).as(() -> seen + cluster.logs()).isLessThan(PATIENCE);
            LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
        }
    }

    private static List<String> look(TestCluster cluster) {
        try {
            return cluster.query(0, "SELECT count(*), sum(query_bytes) FROM system.activity");
        } catch (SQLException error) {
            return List.of(error.toString());
        }
    }
}
