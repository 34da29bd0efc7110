package dev.tideline.drill.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.drill.history.Call;
import dev.tideline.drill.history.ClientHistory;
import dev.tideline.drill.history.Event;
import dev.tideline.drill.model.Claims;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test doctors an honest history in one way. Step n is taken from 10n to 10n + 5. */
class CorrectionsTest {
    private static final int STEPS = 30;

    private final List<Event> events = new ArrayList<>();
    private final List<List<String>> after = new ArrayList<>(List.of(List.of()));

    @BeforeEach
    void takeSteps() {
        Claims claims = new Claims(0);
        for (int step = 1; step <= STEPS; step++) {
            claims.step();
            after.add(claims.rows());
            events.add(new Event.Correction(call(10L * step, Call.OK), 0, step));
            events.add(new Event.Recount(call(10L * step + 2, Call.OK), 0, after.get(step - step % 2)));
        }
    }

    @Test
    void anHonestHistoryPasses() {
        assertThat(broken()).isEmpty();
    }

    @Test
    void aRowThatComesBackIsFound() {
        List<String> rows = new ArrayList<>(after.getLast());
        rows.add(after.stream()
                .flatMap(List::stream)
                .filter(row -> !rows.contains(row))
                .findFirst()
                .orElseThrow());
        events.add(new Event.Recount(call(1000, Call.OK), 0, rows));
        assertThat(broken()).containsExactly(Promise.STAYS_DELETED);
    }

    @Test
    void soIsOneThatIsLost() {
        events.add(new Event.Recount(
                call(1000, Call.OK),
                0,
                after.getLast().subList(1, after.getLast().size())));
        assertThat(broken()).containsExactly(Promise.CORRECTED);
    }

    @Test
    void aConflictNeedsARival() {
        events.add(new Event.Correction(call(1000, Call.CONFLICT), 0, STEPS + 1));
        assertThat(broken()).containsExactly(Promise.CONFLICTS);
    }

    private List<Promise> broken() {
        return new Corrections(new ClientHistory(events))
                .violations().stream().map(Violation::promise).toList();
    }

    private static Call call(long start, String state) {
        return new Call(0, start, start + 5, state, "");
    }
}
