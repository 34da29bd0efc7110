package dev.tideline.dataflow.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class UnfitNodesTest {
    private final UnfitNodes unfit = new UnfitNodes(0, 7);

    @Test
    void bothEndsOfOneLinkAreBlamedUntilMoreIsKnown() {
        unfit.unreached(1, List.of(2));
        assertThat(unfit.all()).containsExactly(1, 2);

        unfit.unreached(3, List.of(2));
        assertThat(unfit.all()).containsExactly(2);
    }

    /** Three could be all the replicas of a partition. */
    @Test
    void ofTwoLinksOnlyOneEndOfEachIs() {
        unfit.unreached(2, List.of(3));
        unfit.unreached(4, List.of(1));

        assertThat(unfit.all()).hasSize(2).containsAnyOf(2, 3).containsAnyOf(1, 4);
    }
}
