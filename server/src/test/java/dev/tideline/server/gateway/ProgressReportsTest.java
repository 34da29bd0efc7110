package dev.tideline.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.dataflow.gateway.Progress;
import dev.tideline.dataflow.protocol.Delay;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ProgressReportsTest {
    private static final Delay SLOW = new Delay(12, false, List.of(1, 2), List.of(40));

    @Test
    void aStragglerIsNamedWithItsStandIn() {
        assertThat(sentence(List.of(SLOW), List.of(SLOW)))
                .isEqualTo("2/4 partitions | waiting for 2 on node 12, also asked node 40");
        assertThat(sentence(List.of(), List.of(SLOW)))
                .isEqualTo("2/4 partitions | not waiting for node 12, also asked node 40");
    }

    @Test
    void replicasThatOweTheSamePartitionCountItOnce() {
        List<Delay> down = IntStream.range(0, 50)
                .mapToObj(node -> new Delay(node, true, List.of(1), List.of(0)))
                .toList();
        assertThat(sentence(down, List.of()))
                .isEqualTo("2/4 partitions | waiting for 1 on nodes 0, 1, 2 and 47 more (down)");
    }

    @Test
    void staleNewsIsLeftOut() {
        assertThat(sentence(List.of(new Delay(7, false, List.of(0, 1), List.of())), List.of()))
                .isEqualTo("2/4 partitions | waiting for 1 on node 7");
        assertThat(sentence(List.of(), List.of(SLOW, new Delay(40, false, List.of(1), List.of(12)))))
                .isEqualTo("2/4 partitions");
    }

    private static String sentence(List<Delay> delays, List<Delay> hedged) {
        return ProgressReports.sentence(new Progress(
                List.of(new Progress.Read("t", new int[] {1, 2, 1, 0}, new int[] {1, 1, 0, 0}, delays, hedged))));
    }
}
