package dev.tideline.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a load id that an earlier build saved can and cannot have covered. */
class BareIdsTest {
    private static final List<String> VIEW = List.of("view v");

    private CatalogState state = CatalogState.EMPTY;

    @Test
    void itCoversNoUserWhoCameAfterTheUpgradeThoughTheNoteOfThatIsPacked() {
        long veteran = run(new Command.Nothing()).version();
        commit("old");
        run(BareIds.ending(state).orElseThrow());
        long newcomer = run(new Command.Nothing()).version();
        for (int more : new int[] {0, LoadIds.IDS_PER_PACK}) {
            for (int n = 0; n < more; n++) {
                commit("id " + n + "\0+" + veteran + "\0view v");
            }
            assertThat(BareIds.ending(state)).isEmpty();
            for (long user : new long[] {0, veteran, Upload.objectId(veteran, 3)}) {
                assertThat(new LoadScope("old", user, VIEW).savedIn(state)).isEqualTo(VIEW);
            }
            for (long user : new long[] {newcomer, Upload.objectId(newcomer, 3)}) {
                assertThat(new LoadScope("old", user, VIEW).savedIn(state)).isEmpty();
            }
        }
        assertThat(commit("old\0" + newcomer + "\0view v").repeat())
                .as("as the build before logged it")
                .isTrue();
        assertThat(commit("old\0+" + newcomer + "\0view v").repeat()).isFalse();
    }

    @Test
    void anEmptyTableIsNoSignOfARepeat() {
        run(new Command.CreateTable("t", List.of(new Column("n", Type.BIGINT, true)), List.of(), 1));
        commit("old");
        LoadScope scope = new LoadScope("old", 0, List.of(LoadScope.table("t")));
        assertThat(scope.savedIn(state)).isEmpty();
    }

    private Outcome.Saved commit(String loadId) {
        return run(new Command.CommitTransaction(0, List.of(), loadId));
    }

    private Outcome.Saved run(Command command) {
        CatalogState.Step step = state.apply(command, 0);
        state = step.state();
        return step.outcome().orThrow();
    }
}
