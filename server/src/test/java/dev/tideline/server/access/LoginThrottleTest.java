package dev.tideline.server.access;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

class LoginThrottleTest {
    private static final InetAddress GUESSER = InetAddress.ofLiteral("192.0.2.1");
    private static final InetAddress OTHER = InetAddress.ofLiteral("192.0.2.2");

    private long now;
    private long slept;
    private final LoginThrottle throttle = new LoginThrottle(() -> now, nanos -> slept = nanos);

    @Test
    void guessesAtOneNameSlowToTwoASecond() {
        assertThat(guessesInAMinute(_ -> "ada", _ -> GUESSER)).isBetween(120, 132);
    }

    @Test
    void changingTheNameOrTheIpv6AddressDoesNotEscape() {
        assertThat(guessesInAMinute(n -> "user" + n, _ -> GUESSER)).isBetween(600, 660);
        assertThat(guessesInAMinute(_ -> "ada", n -> InetAddress.ofLiteral("2001:db8::" + n % 9999)))
                .isBetween(120, 132);
    }

    @Test
    void theRightfulUserWaitsOnlyAtTheGuessersAddressAndNeverLong() {
        for (int parallel = 0; parallel < 10_000; parallel++) {
            waitOf("ada", GUESSER, false);
        }
        assertThat(waitOf("ada", OTHER, true)).isZero();
        assertThat(waitOf("ada", GUESSER, true)).isBetween(SECONDS.toNanos(1), SECONDS.toNanos(8));
        now += SECONDS.toNanos(8);
        assertThat(waitOf("ada", GUESSER, true)).isZero();
    }

    @Test
    void rightPasswordsAndAFewTyposCostNothing() {
        for (int login = 0; login < 1000; login++) {
            assertThat(waitOf("ada", OTHER, login >= 9)).isZero();
        }
    }

    private int guessesInAMinute(IntFunction<String> name, IntFunction<InetAddress> address) {
        int guesses = 0;
        for (long end = now + SECONDS.toNanos(60); now < end && guesses < 10_000; guesses++) {
            now += waitOf(name.apply(guesses), address.apply(guesses), false);
        }
        return guesses;
    }

    private long waitOf(String name, InetAddress from, boolean right) {
        slept = 0;
        assertThat(throttle.attempt(name, from, () -> right)).isEqualTo(right);
        return slept;
    }
}
