package dev.tideline.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** The past that subscriptions ask for. */
class PastRulesTest {
    private CatalogState state = CatalogState.EMPTY;

    @Test
    void itOutlastsTheLastSubscriptionByItsPeriodAndThenLapses() {
        long lastSeen = 0;
        int requests = 0;
        for (int second = 0; second <= 1000; second++) {
            run(new Command.Nothing(), second);
            if (KeptPast.needsAsking(state)) {
                run(new Command.KeepPast(), second);
                requests++;
            }
            lastSeen = state.version();
        }
        assertThat(requests).isBetween(20, 30);
        assertThat(state.oldestKept()).as("the window moves on").isGreaterThan(lastSeen / 2);
        run(new Command.Nothing(), 1300);
        assertThat(state.oldestKept()).isLessThanOrEqualTo(lastSeen);
        run(new Command.Nothing(), 1380);
        assertThat(state.oldestKept()).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void itKeepsNoDroppedTable() {
        run(new Command.CreateTable("t", List.of(new Column("n", Type.BIGINT, true)), List.of(), 1), 0);
        run(new Command.KeepPast(), 0);
        run(new Command.DropTable("t"), 1);
        assertThat(state.tables.byId()).isEmpty();
    }

    @Test
    void itYieldsToErasureAndCanBeSwitchedOff() {
        run(new Command.KeepPast(), 0);
        set(Limit.Kind.ERASE_WITHIN, 40);
        assertThat(KeptPast.window(state)).hasSeconds(10);
        set(Limit.Kind.RESUME_WITHIN, 0);
        assertThat(state.oldestKept()).isEqualTo(Long.MAX_VALUE);
        assertThat(KeptPast.needsAsking(state)).isFalse();
    }

    private void set(Limit.Kind kind, int seconds) {
        run(new Command.ChangeUsers(new Users.SetLimit(kind, Optional.empty(), Optional.of(seconds))), 0);
    }

    private void run(Command command, int second) {
        CatalogState.Step step = state.apply(command, second * 1000L);
        step.outcome().orThrow();
        state = step.state();
    }
}
