package dev.tideline.catalog.liveness;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClusterHealthTest {
    private static final int NODES = 9;

    @Test
    void slowNodesAreNamedWhileMostAreNot() {
        ClusterHealth three =
                of(node -> Symptoms.NONE.withProcessor(slowIf(node < 3)).withDisks(node == 2, FailedDisks.NONE));
        assertThat(nodes(three::isImpaired)).containsExactly(0, 1, 2);
        assertThat(three.faults(2)).isEqualTo("slow processor, slow disk");

        ClusterHealth five =
                of(node -> Symptoms.NONE.withProcessor(slowIf(node < 5)).withDisks(node > 3, FailedDisks.NONE));
        assertThat(nodes(node -> !five.faults(node).isEmpty())).isEmpty();
    }

    @Test
    void aBriefSlownessSparesANodeAndIsNotNamed() {
        ClusterHealth health = of(node -> Symptoms.NONE.withProcessor(node == 4 ? Slowness.BRIEF : Slowness.NONE));
        assertThat(nodes(health::isImpaired)).containsExactly(4);
        assertThat(nodes(health::staysImpaired)).isEmpty();
        assertThat(health.faults(4)).isEmpty();
    }

    private static Slowness slowIf(boolean isSlow) {
        return isSlow ? Slowness.LASTING : Slowness.NONE;
    }

    @Test
    void aNodeThatHasLostSeveralLinksIsBlamedAlone() {
        ClusterHealth health = withCuts((node, other) -> node == 1 && other >= 6);
        assertThat(nodes(health::isCutOff)).containsExactly(1);
        assertThat(health.faults(1)).isEqualTo("no link to 6 7 8");
        assertThat(health.faults(6)).isEmpty();
        assertThat(health.isCut(6, 1)).isTrue();
        assertThat(nodes(node -> !health.reachesAll(node))).containsExactly(1);
    }

    @Test
    void twoThatHaveLostEveryLinkAreBothBlamed() {
        ClusterHealth health = withCuts((node, other) -> !node.equals(other) && other < 2);
        assertThat(nodes(health::isCutOff)).containsExactly(0, 1);
        assertThat(nodes(node -> !health.faults(node).isEmpty())).containsExactly(0, 1);
    }

    @Test
    void oneLinkOrTwoRacksAreNobodysFaultButAreNamedAtBothEnds() {
        ClusterHealth link = withCuts((node, other) -> node == 1 && other == 2);
        assertThat(nodes(link::isCutOff)).isEmpty();
        assertThat(link.faults(2)).isEqualTo("no link to 1");

        ClusterHealth racks = withCuts((node, other) -> node % 3 == 0 && other % 3 == 1);
        assertThat(nodes(racks::isImpaired)).isEmpty();
        assertThat(nodes(racks::reachesAll)).containsExactly(2, 5, 8);
        assertThat(nodes(racks::canServeAll)).containsExactly(2, 5, 8);
    }

    @Test
    void aLinkToANodeThatIsDownIsNoFault() {
        assertThat(of(_ -> Symptoms.NONE.withCuts(List.of(NODES))).faults(0)).isEmpty();
    }

    private static ClusterHealth withCuts(BiPredicate<Integer, Integer> says) {
        return of(node -> Symptoms.NONE.withCuts(nodes(other -> says.test(node, other))));
    }

    private static ClusterHealth of(IntFunction<Symptoms> symptoms) {
        return new ClusterHealth(nodes(_ -> true).stream().collect(Collectors.toMap(node -> node, symptoms::apply)));
    }

    private static List<Integer> nodes(IntPredicate wanted) {
        return IntStream.range(0, NODES).filter(wanted).boxed().toList();
    }
}
