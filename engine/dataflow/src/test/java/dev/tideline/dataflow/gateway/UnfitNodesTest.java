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

    @Test
    void aReaderGivesWayToAHolderThatMustKeepItsPiece() {
        List.of(1, 2, 3).forEach(holder -> unfit.unreached(holder + 3, List.of(holder)));
        assertThat(unfit.all()).containsExactly(1, 2, 3);

        assertThat(unfit.mustHold(2)).isTrue();
        assertThat(unfit.all()).containsExactly(1, 2, 3, 5);
        assertThat(unfit.isCutOff(5)).as("its own pieces may stay").isFalse();
    }

    @Test
    void butNeverTheGatewayNorMoreThanAFew() {
        List.of(0, 2, 3, 4, 5, 6).forEach(reader -> unfit.unreached(reader, List.of(1)));

        unfit.mustHold(1);
        assertThat(unfit.all()).containsExactly(1, 2, 3, 4);
    }
}
