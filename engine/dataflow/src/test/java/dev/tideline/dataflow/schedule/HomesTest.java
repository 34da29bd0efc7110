package dev.tideline.dataflow.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.chunk.Chunk;
import dev.tideline.dataflow.protocol.Split;
import dev.tideline.dataflow.protocol.SplitData;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HomesTest {
    @Test
    void aSegmentsSplitsTakeTurnsAtItsReplicasWhateverTheirSize() {
        for (int stripes : new int[] {1, 2, 4, 8, 16}) {
            assertThat(IntStream.range(0, 3).map(split -> home(7, split * stripes, List.of(4, 5, 6))))
                    .containsExactlyInAnyOrder(4, 5, 6);
        }
    }

    @Test
    void smallSegmentsAreSpreadEvenlyWhateverTheOrderOfTheirReplicas() {
        int[] counts = new int[3];
        for (int segment = 0; segment < 3000; segment++) {
            counts[home(segment, 0, List.of(0, 1, 2))]++;
            assertThat(home(segment, 0, List.of(2, 0, 1))).isEqualTo(home(segment, 0, List.of(0, 1, 2)));
        }
        assertThat(IntStream.of(counts)).allMatch(count -> count > 900);
    }

    private static int home(long segment, int stripe, List<Integer> replicas) {
        var morsel = new SplitData.Morsel(segment, 0, stripe * Chunk.MAX_ROWS, (stripe + 1) * Chunk.MAX_ROWS);
        return Homes.inOrder(new Split(new SplitData.Scan(0, List.of(morsel)), replicas))
                .getFirst();
    }
}
