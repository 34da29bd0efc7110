package dev.tideline.drill.soak;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class WholeJoinTest {
    private static final Duration PATIENCE = Duration.ofHours(1);

    @ParameterizedTest
    @CsvSource({"0, 61", "100, 61", "200, 121"})
    void aJoinThatFallsBehindIsLate(int rows, int minutes) throws InterruptedException {
        assertThat(joinAfter(rows).endsInTime(ago(minutes), PATIENCE)).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"0, 50", "200, 110"})
    void oneThatKeepsPaceIsWaitedFor(int rows, int minutes) throws InterruptedException {
        WholeJoin join = joinAfter(rows);
        CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS).execute(join::close);

        assertThat(join.endsInTime(ago(minutes), PATIENCE)).isTrue();
    }

    private static WholeJoin joinAfter(int rows) {
        WholeJoin join = new WholeJoin(100);
        for (int row = 0; row < rows; row++) {
            join.countRow();
        }
        return join;
    }

    private static Instant ago(int minutes) {
        return Instant.now().minus(Duration.ofMinutes(minutes));
    }
}
