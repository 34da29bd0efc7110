package dev.tideline.server.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.columns.SqlState;
import org.junit.jupiter.api.Test;
import org.pcollections.HashTreePSet;

class LoadIdDoubtTest {
    /** The other's commit would clear the id, and the guess would then be repeated without it. Nor may the other run without it. */
    @Test
    void aGuessThatMayBeSavedKeepsTheIdForItsOwnRepeat() {
        LoadId id = new LoadId("load");
        id.failedEarly(0, 7, true, SqlState.CANCELLED);
        id.failed(write(1), true, false, SqlState.OUTCOME_UNKNOWN, () -> true);
        assertThatThrownBy(() -> id.requireNoGuessInDoubt(write(2))).hasMessageContaining("may be saved");
        id.requireNoGuessInDoubt(write(1));
        assertThat(id.serves(write(1), true, false)).isTrue();
    }

    private static WriteDigest write(long digest) {
        return new WriteDigest(digest, digest, digest, 1, false, HashTreePSet.singleton("t"));
    }
}
