package dev.tideline.server.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class PasswordsTest {
    @Test
    void aPasswordThatCannotBePreparedIsTakenAsItIs() {
        for (String odd : List.of("\u00ad", "\u00ad\u200c", "\u0007", "\u0627a", "\ue000")) {
            assertThat(Verifier.of("other").accepts(odd)).isFalse();
            assertThat(Verifier.of(odd).accepts(odd)).isTrue();
            assertThat(Verifier.of(odd).accepts(odd + odd)).isFalse();
        }
        assertThat(Verifier.of("a\u00adb").accepts("ab")).isTrue();
    }

    @Test
    void aPasswordThatWouldTakeLongToPrepareIsRefused() {
        for (String tooLong : List.of("a" + "\u0301\u0316".repeat(2000), "a".repeat(70_000))) {
            assertThatThrownBy(() -> Verifier.of(tooLong))
                    .isInstanceOfSatisfying(
                            SqlException.class,
                            error -> assertThat(error.state()).isEqualTo(SqlState.INVALID_PARAMETER));
            assertThat(Verifier.of("other").accepts(tooLong)).isFalse();
        }
    }

    @Test
    void guessesThatWaitTheirTurnHoldOnlySoManyThreads() throws Exception {
        Logins logins = new Logins(new Protection.Keys(Optional.empty(), Optional.empty()));
        var turnedAway = new CompletableFuture<SqlState>();
        List<Thread> guessers = new ArrayList<>();
        while (guessers.size() < 5000 && !turnedAway.isDone()) {
            guessers.add(Thread.startVirtualThread(() -> {
                try {
                    logins.attempt("ada", InetAddress.ofLiteral("192.0.2.1"), "SQL", () -> false);
                } catch (SqlException refusal) {
                    turnedAway.complete(refusal.state());
                }
            }));
        }

        assertThat(turnedAway.get(30, TimeUnit.SECONDS)).isEqualTo(SqlState.RESOURCE_LIMIT);
        guessers.forEach(Thread::interrupt);
    }

    /** Side by side, a few hundred would starve a node for minutes. */
    @Test
    @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void costlyVerifiersAreTestedOneAtATime() throws InterruptedException {
        Verifier costly = new Verifier(1_000_000, new byte[16], new byte[32], new byte[32]);
        List<Thread> logins = Stream.generate(() -> Thread.ofPlatform()
                        .uncaughtExceptionHandler((_, _) -> {})
                        .start(() -> costly.accepts("guess")))
                .limit(20)
                .toList();
        boolean someWaited = false;
        while (!someWaited && logins.stream().anyMatch(Thread::isAlive)) {
            Thread.sleep(5);
            someWaited = logins.stream().anyMatch(login -> login.getState() == Thread.State.TIMED_WAITING);
        }
        logins.forEach(Thread::interrupt);
        for (Thread login : logins) {
            login.join();
        }
        assertThat(someWaited).isTrue();
    }
}
