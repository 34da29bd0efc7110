package dev.tideline.catalog.state;

import static dev.tideline.catalog.state.LoadIds.IDS_PER_PACK;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.wire.Codec;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LoadIdsTest {
    private static final int COUNT = 3 * IDS_PER_PACK + 10;

    private final LoadIds ids = oneEachMillisecond();

    @Test
    void packedIdsAreSmallAndSurviveASnapshot() {
        Codec<LoadIds.Saved> codec = Codec.of(LoadIds.Saved.class);
        byte[] bytes = codec.encode(ids.saved());
        assertThat(bytes.length).isLessThan(17 * COUNT);
        LoadIds restored = codec.decode(bytes).restore();
        assertThat(IntStream.range(0, 2 * COUNT)).allMatch(id -> restored.contains("load " + id) == id < COUNT);
    }

    @Test
    void noIdIsForgottenEarlyAndAllAreInTheEnd() {
        LoadIds later = ids.forgetBefore(2 * IDS_PER_PACK - 1);
        assertThat(IntStream.range(0, COUNT)).allMatch(id -> later.contains("load " + id) == id >= IDS_PER_PACK);
        assertThat(ids.forgetBefore(COUNT).saved()).isEqualTo(LoadIds.EMPTY.saved());
    }

    private static LoadIds oneEachMillisecond() {
        LoadIds all = LoadIds.EMPTY;
        for (int id = 0; id < COUNT; id++) {
            all = all.plus("load " + id, id);
        }
        return all;
    }
}
