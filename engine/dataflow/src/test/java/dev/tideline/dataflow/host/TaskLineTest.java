package dev.tideline.dataflow.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TaskLineTest {
    private final TaskLine line = new TaskLine();
    private final List<String> turns = new ArrayList<>();

    @Test
    void theOldestQueryGetsMostTurnsAndEveryOtherGetsSome() throws InterruptedException {
        keepAsking("young", 3);
        keepAsking("old", 1);
        keepAsking("middle", 2);
        line.addUrgent(() -> turns.add("lookup"), 0);
        for (int turn = 0; turn <= 10 * TaskLine.TURNS_PER_FAIR_TURN; turn++) {
            line.take().run();
        }

        assertThat(turns).startsWith("lookup", "old");
        assertThat(turns).filteredOn("young"::equals).hasSize(5);
        assertThat(turns).filteredOn("middle"::equals).hasSize(5);
    }

    @Test
    void shortQueriesPassOlderOnesWithoutStoppingThem() throws InterruptedException {
        keepAsking("old", 1);
        for (int query = 9; query > 1; query--) {
            String name = "short " + query;
            line.addShort(() -> turns.add(name), query);
        }
        for (int turn = 0; turn < TaskLine.TURNS_PER_FAIR_TURN; turn++) {
            line.take().run();
        }

        assertThat(turns).containsExactly("short 2", "short 3", "short 4", "short 5", "old");
    }

    @Test
    void aShortQueryIsHeldUpOnlyWhileTheLineStandsStill() throws InterruptedException {
        keepAsking("old", 1);
        assertThat(List.of(line.isShortHeldUp(), line.isShortHeldUp())).containsOnly(false);
        line.addShort(() -> {}, 2);
        line.addShort(() -> {}, 3);
        assertThat(List.of(line.isShortHeldUp(), line.isShortHeldUp())).containsExactly(false, true);
        line.take().run();
        assertThat(line.isShortHeldUp()).isFalse();
    }

    private void keepAsking(String query, long rank) {
        line.add(
                () -> {
                    turns.add(query);
                    keepAsking(query, rank);
                },
                rank);
    }
}
