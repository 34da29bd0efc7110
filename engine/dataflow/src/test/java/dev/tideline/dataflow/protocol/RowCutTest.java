package dev.tideline.dataflow.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RowCutTest {
    private static final int[] ROWS = {70_000, 5000, 30_000, 30_536, 1, 9, 65_536, 2};

    @Test
    void smallNeighboursShareASplitButNeverALargeSegmentsLast() {
        List<String> ranges = new ArrayList<>();
        int splits = new RowCut(65_536, 65_536)
                .apply(ROWS, (segment, from, to, split) -> ranges.add(split + ": " + segment + " " + from + "-" + to));
        assertThat(ranges)
                .containsExactly(
                        "0: 0 0-65536",
                        "1: 0 65536-70000",
                        "2: 1 0-5000",
                        "2: 2 0-30000",
                        "2: 3 0-30536",
                        "3: 4 0-1",
                        "3: 5 0-9",
                        "4: 6 0-65536",
                        "5: 7 0-2");
        assertThat(splits).isEqualTo(6);
    }

    @Test
    void withoutRoomToJoinEachSegmentIsCutByItself() {
        assertThat(new RowCut(65_536, 0).count(ROWS)).isEqualTo(9);
    }
}
