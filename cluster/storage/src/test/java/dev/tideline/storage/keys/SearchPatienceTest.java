package dev.tideline.storage.keys;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.wire.Codec;
import org.junit.jupiter.api.Test;

class SearchPatienceTest {
    private static final long MILLISECOND = 1_000_000;

    @Test
    void holdersThatAreAllBusyAreNotAskedTwice() {
        SearchPatience patience = new SearchPatience(8, 100, 0);
        assertThat(patience.hasRunOut(700 * MILLISECOND)).isFalse();
        answer(patience, 4, 700 * MILLISECOND);
        assertThat(patience.hasRunOut(1400 * MILLISECOND)).isFalse();
        assertThat(patience.hasRunOut(1401 * MILLISECOND)).isTrue();
    }

    @Test
    void oneThatIsSlowerThanTheRestIsSoonPassed() {
        SearchPatience patience = new SearchPatience(8, 100, 0);
        answer(patience, 4, 5 * MILLISECOND);
        assertThat(patience.hasRunOut(101 * MILLISECOND)).isTrue();
        assertThat(new SearchPatience(2, 100, 0).hasRunOut(101 * MILLISECOND)).isTrue();
    }

    @Test
    void aWithdrawalIsShortEnoughToPassTheSearches() {
        assertThat(Codec.of(KeyRequest.class).encode(new KeyRequest.Withdrawal(Long.MIN_VALUE)))
                .hasSizeLessThanOrEqualTo(KeyFinder.MAX_WITHDRAWAL_BYTES);
    }

    private static void answer(SearchPatience patience, int holders, long nowNanos) {
        for (int holder = 0; holder < holders; holder++) {
            patience.noteAnswer(nowNanos);
        }
    }
}
