package dev.tideline.server.handover;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.catalog.state.Member;
import dev.tideline.server.system.Ports;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RefugesTest {
    private static final List<Member> MEMBERS = IntStream.range(0, 5)
            .mapToObj(node -> new Member(node, "node" + node, 5000 + Ports.TRANSPORT_OFFSET, true))
            .toList();

    @Test
    void aGatewayThatSeesTooFewOthersYetNamesSomeAllTheSame() {
        assertThat(Refuges.of(4, List.of(), MEMBERS)).containsExactly("node0:5000", "node1:5000");
        assertThat(Refuges.of(1, List.of(4), MEMBERS)).containsExactly("node4:5000", "node2:5000");
    }

    @Test
    void oneThatSeesEnoughNamesNoneThatIsDown() {
        assertThat(Refuges.of(1, List.of(3, 0), MEMBERS)).containsExactly("node3:5000", "node0:5000");
    }

    @Test
    void aSingleProcessNamesNobody() {
        assertThat(Refuges.of(0, List.of(), MEMBERS.subList(0, 1))).isEmpty();
    }
}
