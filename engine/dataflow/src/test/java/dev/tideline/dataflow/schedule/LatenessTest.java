package dev.tideline.dataflow.schedule;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static dev.tideline.dataflow.host.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.dataflow.protocol.Split;
import dev.tideline.dataflow.protocol.SplitData;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LatenessTest {
    private static final int ROWS = 1_000_000;

    @ParameterizedTest
    @CsvSource({"5, 0, 0", "5, 2, 0", "5, 3, 2", "2, 1, 1", "1, 0, 1"})
    void nodesThatWaitForDisksAreLateOnlyBesideOthersThatHaveFinished(int count, int finished, int late) {
        DrawnSplits splits = new DrawnSplits(count, false);
        List<NodeProgress> nodes =
                IntStream.range(0, count).mapToObj(NodeProgress::new).toList();
        for (NodeProgress node : nodes) {
            SplitData work = new SplitData.Scan(0, List.of(new SplitData.Morsel(node.node, 0, 0, ROWS)));
            node.give(List.of(splits.append(new Split(work, List.of(node.node)), node.node)), splits, 0, 0);
            node.readsDisk = true;
            node.reported(ROWS / 2, MILLISECOND);
        }
        for (NodeProgress node : nodes.subList(0, finished)) {
            node.owed.clear();
            node.reported(0, SECOND);
        }

        Lateness lateness = Lateness.of(nodes, 10 * SECOND);

        assertThat(nodes.stream().filter(node -> lateness.isLate(node, 0))).hasSize(late);
    }
}
