package dev.tideline.server.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.catalog.state.Load;
import dev.tideline.catalog.state.Outcome;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** Which transactions under a load id are steps of one script, and which may be repeats. */
class LoadOriginTest {
    private static final Outcome SAVED = new Outcome.Saved(1, 0, false);

    @Test
    void anOriginLastsUntilAnotherSetOrACommitInDoubt() {
        LoadId id = new LoadId("day");
        long first = commit(id, SAVED);

        assertThat(commit(id, new Outcome.NotSaved("no leader"))).isEqualTo(first);
        assertThat(commit(id, new Outcome.Unknown("no answer"))).isEqualTo(first);
        assertThat(commit(id, SAVED)).isNotEqualTo(first);
        assertThat(commit(new LoadId("day"), SAVED)).isNotEqualTo(first);
    }

    private static long commit(LoadId id, Outcome outcome) {
        AtomicLong origin = new AtomicLong();
        id.commit(0, Map.of(), Load.Removals.NONE, load -> {
            origin.set(load.origin());
            return outcome;
        });
        return origin.get();
    }
}
