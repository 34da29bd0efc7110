package dev.tideline.acceptance;

import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Timeout;

/** For tests that harm no node: one cluster for each test process, killed when that exits. Tables need distinct names. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
public abstract class SharedCluster {
    protected static final TestCluster CLUSTER = TestCluster.start(5);

    /** Polls until the query gives these rows. The test's timeout ends the wait. */
    static void awaitRows(String query, String... rows) throws SQLException {
        while (!CLUSTER.query(0, query).equals(List.of(rows))) {
            LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
        }
    }
}
