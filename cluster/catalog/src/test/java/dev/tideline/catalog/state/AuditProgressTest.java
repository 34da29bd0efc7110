package dev.tideline.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class AuditProgressTest {
    private History history = History.EMPTY;

    @Test
    void ofTwoTriesThatShareAnEntryOnlyTheFirstInTheLogIsSaved() {
        assertThat(save(0, 7, 0, 5)).isTrue();
        assertThat(save(0, 7, 0, 5)).isFalse();
        assertThat(save(0, 7, 0, 9)).isFalse();
        assertThat(save(0, 7, 5, 9)).isTrue();
        assertThat(save(0, 7, 5, 6)).isFalse();
        assertThat(history.state().audited().savedBy(0, 7)).isEqualTo(9);
    }

    @Test
    void aRunIsRememberedBesideLaterOnesAndInAnImage() {
        assertThat(save(0, 7, 0, 5)).isTrue();
        for (int batch = 0; batch < 50; batch++) {
            assertThat(save(0, 8, batch, batch + 1)).isTrue();
            assertThat(save(1, batch, 0, 1)).isTrue();
        }
        history = History.decode(history.encode());

        assertThat(save(0, 7, 0, 5)).isFalse();
        assertThat(history.state().audited().byNode().get(1)).hasSize(16);
    }

    @Test
    void aBatchMayShareAnEntry() {
        assertThat(CommitMember.admits(batch(0, 7, 0, 5))).isTrue();
    }

    private boolean save(int node, long run, long from, long to) {
        Entry entry = Entry.of(batch(node, run, from, to), history.version()).getFirst();
        history = history.apply(entry);
        return history.outcome(entry.id()).orElseThrow() instanceof Outcome.Saved;
    }

    private static Command batch(int node, long run, long from, long to) {
        return new Command.CommitTransaction(
                0, List.of(new TransactionStep.CountAudited(node, run, from, to)), 0, Optional.empty());
    }
}
