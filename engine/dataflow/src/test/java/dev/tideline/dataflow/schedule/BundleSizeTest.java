package dev.tideline.dataflow.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.dataflow.protocol.Split;
import dev.tideline.dataflow.protocol.SplitData;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BundleSizeTest {
    @ParameterizedTest
    @CsvSource({"800, 65536, 8", "20, 65536, 4", "2, 65536, 1", "2, 100, 8"})
    void splitsWithStatesAreBundledOnlyAsFarAsANodeHasPartitions(int partitions, int rows, int expected) {
        List<Split> splits = IntStream.range(0, 1600)
                .mapToObj(id -> new Split(
                        new SplitData.Scan(id % partitions, List.of(new SplitData.Morsel(id, 0, 0, rows))), List.of(0)))
                .toList();

        assertThat(Backlog.splitsPerTask(8, splits, 0, 5)).isEqualTo(expected);
    }
}
