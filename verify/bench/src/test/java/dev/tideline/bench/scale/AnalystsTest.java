package dev.tideline.bench.scale;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.bench.run.FakeNode;
import dev.tideline.bench.scale.Attempt.Outcome;
import dev.tideline.bench.workload.Template;
import dev.tideline.columns.table.Cells;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AnalystsTest {
    private static final String QUERY = "SELECT 42";

    @Test
    void aConnectionThatTheBenchmarkClosesIsCutOffAndNotFailed() throws Exception {
        AtomicInteger looks = new AtomicInteger();
        assertThat(outcomes(sql -> {
                    boolean seemsDown = sql.contains("system.nodes") && looks.incrementAndGet() == 2;
                    return sql.startsWith(QUERY) ? Optional.empty() : Optional.of(seemsDown ? List.of() : List.of("1"));
                }))
                .containsExactly(Outcome.CUT_OFF);
    }

    @Test
    void aConnectionThatALiveNodeClosesIsAFailure() throws Exception {
        assertThat(outcomes(sql -> {
                    if (sql.startsWith(QUERY)) {
                        throw new IOException("Hanging up.");
                    }
                    return Optional.of(List.of("1"));
                }))
                .containsExactly(Outcome.FAILED);
    }

    @Test
    void gatewaysAreSpreadOverAllCells() {
        Set<Integer> up = IntStream.range(0, 10 * Cells.NODES_PER_CELL).boxed().collect(Collectors.toSet());
        Map<Integer, Long> byCell = Machines.spread(up, 40).stream()
                .collect(Collectors.groupingBy(node -> node / Cells.NODES_PER_CELL, Collectors.counting()));
        assertThat(byCell.values()).hasSize(10).containsOnly(4L);
        assertThat(Machines.spread(up, 400)).containsExactlyInAnyOrderElementsOf(up);
        assertThat(Machines.spread(up, 1)).containsExactly(up.size() - 1);
    }

    private static List<Outcome> outcomes(FakeNode.Script script) throws Exception {
        try (FakeNode node = new FakeNode(script)) {
            var query = new Template.Instance(new Template("only", 1, "barrier", "sum", QUERY), QUERY);
            Analysts analysts =
                    new Analysts(new Machines(List.of(node.host(), node.host())), Map.of(), "", List.of(query));
            return analysts.run(1, () -> false).stream().map(Attempt::outcome).toList();
        }
    }
}
