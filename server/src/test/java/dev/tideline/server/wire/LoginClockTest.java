package dev.tideline.server.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.columns.Cancellation;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class LoginClockTest {
    private final ScheduledThreadPoolExecutor timer = new ScheduledThreadPoolExecutor(1);
    private final CompletableFuture<String> hungUp = new CompletableFuture<>();

    @AfterEach
    void stop() {
        timer.shutdownNow();
    }

    @Test
    void aLoginThatTheNodeHasHeldUpGetsAnErrorAndIsNotHungUpOn() {
        LoginClock clock = clock(Duration.ZERO);
        assertIsToldToTryAnother(() -> Cancellation.run(clock, Cancellation::checkBeforeWaiting));
        assertIsToldToTryAnother(() -> clock.await(() -> "a prompt answer"));
        assertThat(timer.getTaskCount()).isZero();
    }

    @Test
    void nothingHangsUpOnceTheClientHasAnswered() throws IOException {
        timer.setRemoveOnCancelPolicy(true);
        assertThat(clock(Duration.ofHours(1)).await(timer.getQueue()::size)).isOne();
        assertThat(timer.getQueue()).isEmpty();
        assertThat(hungUp).isNotDone();
    }

    private LoginClock clock(Duration limit) {
        return new LoginClock(limit, timer, () -> hungUp.complete("hung up"));
    }

    private static void assertIsToldToTryAnother(ThrowingCallable login) {
        assertThatThrownBy(login)
                .isInstanceOfSatisfying(
                        SqlException.class, error -> assertThat(error.state()).isEqualTo(SqlState.STARTING_UP));
    }
}
