package dev.tideline.dataflow.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.columns.table.RowSet;
import dev.tideline.columns.wire.MalformedException;
import dev.tideline.dataflow.protocol.SplitData.Morsel;
import dev.tideline.dataflow.protocol.SplitData.Scan;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PackedWorkTest {
    private static final int ROWS = SplitListing.Cut.MORSEL_ROWS;

    @Test
    void eachSegmentIsSpelledOutOnce() {
        List<SplitData> work = new ArrayList<>();
        for (int split = 0; split < 60; split++) {
            work.add(new Scan(split % 3, List.of(new Morsel(split % 3, 7, split / 3 * ROWS, (split / 3 + 1) * ROWS))));
        }
        PackedWork packed = PackedWork.of(work);

        assertThat(packed.spelled()).hasSize(3);
        assertThat(packed.unpacked(work.size())).isEqualTo(work);
    }

    @Test
    void splitsThatDifferInMoreThanTheirRangeStayAsTheyAre() {
        BitSet rows = new BitSet();
        rows.set(5);
        rows.set(3 * ROWS + 9);
        Random random = new Random(1);
        for (int trial = 0; trial < 200; trial++) {
            List<SplitData> work = new ArrayList<>();
            for (int split = 0; split < 12; split++) {
                int from = random.nextInt(4) * ROWS;
                Morsel morsel = new Morsel(random.nextInt(2), 7, 0, 4 * ROWS, RowSet.of(rows)).part(from, from + ROWS);
                work.add(
                        switch (random.nextInt(5)) {
                            case 0 -> new Scan(1, List.of(morsel));
                            case 1 -> new Scan(0, List.of(morsel, morsel));
                            case 2 -> new Scan(0, List.of(morsel), List.of(), Map.of(4, List.of()), Optional.empty());
                            default -> new Scan(0, List.of(morsel));
                        });
            }
            assertThat(PackedWork.of(work).unpacked(work.size())).isEqualTo(work);
        }
    }

    @Test
    void rangesThatFitNoPortionAreRefused() {
        List<SplitData> one = List.of(new Scan(0, List.of(new Morsel(1, 7, 0, ROWS))));
        for (int[] ranges : List.of(new int[] {2, 0, 0, 9}, new int[] {1, 1, 0, 9}, new int[] {1, 0, 0}, new int[0])) {
            assertThatThrownBy(() -> new PackedWork(one, ranges).unpacked(2)).isInstanceOf(MalformedException.class);
        }
    }
}
