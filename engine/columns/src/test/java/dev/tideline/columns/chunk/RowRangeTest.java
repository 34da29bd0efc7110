package dev.tideline.columns.chunk;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RowRangeTest {
    private static final int[] EDGES = {0, 65_536, 1, 63, 64, 5000, 65, 1023, 1024, 1025, 65_535};

    @Test
    void aRangeSelectsItsRowsWhateverWasSelectedBefore() {
        RowMask mask = new RowMask();
        for (int from : EDGES) {
            for (int to : EDGES) {
                mask.select(from, to);

                assertThat(IntStream.range(0, Chunk.MAX_ROWS).filter(mask::has).toArray())
                        .isEqualTo(IntStream.range(from, to).toArray());
                assertThat(IntStream.range(0, mask.blocks()).map(mask::count).sum())
                        .isEqualTo(mask.count())
                        .isEqualTo(Math.max(0, to - from));
            }
        }
    }
}
