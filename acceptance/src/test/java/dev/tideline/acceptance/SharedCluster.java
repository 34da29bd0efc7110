package dev.tideline.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Timeout;

/** For tests that harm no node: one cluster for each test process, killed when that exits. Tables need distinct names. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
abstract class SharedCluster {
    static final TestCluster CLUSTER = TestCluster.start(5);

    /** Fails unless the action does, with that SQLSTATE. Returns the message. */
    static String assertFails(String state, ThrowingCallable action) {
        SQLException error = catchThrowableOfType(SQLException.class, action);
        assertThat((Throwable) error).as("an error with SQLSTATE " + state).isNotNull();
        assertThat(error.getSQLState()).as(error.getMessage()).isEqualTo(state);
        return error.getMessage();
    }

    /** Polls until the query gives these rows. The test's timeout ends the wait. */
    static void awaitRows(String query, String... rows) throws SQLException {
        while (!CLUSTER.query(0, query).equals(List.of(rows))) {
            LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
        }
    }
}
