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

    private void keepAsking(String query, long rank) {
        line.add(
                () -> {
                    turns.add(query);
                    keepAsking(query, rank);
                },
                rank);
    }
}
