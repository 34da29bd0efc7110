package dev.tideline.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReignsTest {
    private final Reigns reigns = new Reigns();

    @Test
    void whenEveryLeaderIsFoundSlowEachStaysLongerUntilThingsHaveCalmedDown() {
        List<Long> seconds = new ArrayList<>();
        long now = 0;
        for (int turn = 0; turn < 7; turn++) {
            reigns.note(turn % 5, node -> node >= 0, now);
            seconds.add(reigns.shortest().toSeconds());
            now += reigns.shortest().toNanos();
        }
        assertThat(seconds).containsExactly(5L, 5L, 10L, 20L, 40L, 80L, 160L);

        reigns.note(1, _ -> true, now + Duration.ofMinutes(5).toNanos());
        assertThat(reigns.shortest()).hasSeconds(5);
    }

    @Test
    void anHeirThatProvesSlowAtOnceIsNotProtectedButTheNextIs() {
        long second = Duration.ofSeconds(1).toNanos();
        reigns.note(0, node -> node >= 0, 0);
        assertThat(reigns.protection().covers(second)).isTrue();

        reigns.note(1, _ -> true, 60 * second);
        assertThat(reigns.protection().covers(61 * second)).isFalse();
        assertThat(reigns.protection().covers(63 * second)).isTrue();

        reigns.note(2, _ -> true, 61 * second);
        assertThat(reigns.protection().covers(61 * second)).isTrue();
    }

    @Test
    void leadersThatDiedDoNotCount() {
        for (int leader = 0; leader < 5; leader++) {
            reigns.note(leader, _ -> false, leader);
        }
        assertThat(reigns.shortest()).hasSeconds(5);
    }
}
