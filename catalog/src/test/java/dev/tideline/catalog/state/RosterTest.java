package dev.tideline.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.catalog.state.Member.Duty;
import dev.tideline.columns.SqlState;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RosterTest {
    private CatalogState state = CatalogState.EMPTY;

    @BeforeEach
    void foundFiveAndAddOne() {
        apply(new Command.Found(IntStream.range(0, 5)
                .mapToObj(node -> new Member(node, "seed", node, true))
                .toList()));
        apply(new Command.Join("later", 5));
    }

    @Test
    void twoDrainsCannotBothTakeTheLastSpareNode() {
        apply(new Command.Drain(5)).orThrow();
        apply(new Command.Drain(5)).orThrow();
        assertRefused(new Command.Drain(4));
        apply(new Command.Resume(5));
        apply(new Command.Drain(4)).orThrow();
    }

    @Test
    void oneSeedStays() {
        for (int seed = 0; seed < 4; seed++) {
            apply(new Command.Join("later", 6 + seed));
            apply(new Command.Drain(seed)).orThrow();
        }
        assertRefused(new Command.Drain(4));
    }

    @Test
    void newsThatAnEarlierDrainEndedDoesNotEndThisOne() {
        long first = apply(new Command.Drain(5)).orThrow().version();
        apply(new Command.Resume(5));
        long second = apply(new Command.Drain(5)).orThrow().version();
        apply(new Command.FinishDrain(5, first));
        assertThat(state.members().get(5).duty()).isEqualTo(Duty.DRAINING);
        apply(new Command.FinishDrain(5, second));
        assertThat(state.members().get(5).duty()).isEqualTo(Duty.DRAINED);
    }

    @Test
    void aVoterIsNeverDrained() {
        apply(new Command.FinishDrain(0, apply(new Command.Drain(0)).orThrow().version()));
        assertThat(state.members().getFirst().duty()).isEqualTo(Duty.DRAINING);
    }

    private void assertRefused(Command command) {
        assertThat(apply(command))
                .isInstanceOfSatisfying(
                        Outcome.Refused.class,
                        refused -> assertThat(refused.state()).isEqualTo(SqlState.WRONG_STATE));
    }

    private Outcome apply(Command command) {
        CatalogState.Step step = state.apply(command, 0);
        state = step.state();
        return step.outcome();
    }
}
