package dev.tideline.bench.where;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class WhereTest {
    private static final int NODES = 20;
    private static final int LATE_NODE = 7;

    /** Each node is the gateway of a query. Work comes after 3 ms and computes for 10, and on one node first waits 50 for a disk. */
    private static Logs logs(long seed) {
        long[] ahead = new Random(seed).longs(NODES, -40_000, 40_000).toArray();
        Logs logs = new Logs(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        for (int gateway = 0; gateway < NODES; gateway++) {
            long start = 10_000_000L * (gateway + 1);
            logs.add("TRACE TimelineLog: query %d 1 42 %d 1500 500 70000".formatted(gateway, start + ahead[gateway]));
            for (int node = 0; node < NODES; node++) {
                logs.add("TRACE TimelineLog: job %d 1 %d 5 0 0 1000 %d 10000 10000 0 %d 0 0 0"
                        .formatted(gateway, node, start + 3000 + ahead[node], node == LATE_NODE ? 50_000 : 0));
            }
        }
        return logs;
    }

    @Test
    void phasesDoNotDependOnHowTheClocksAreSet() {
        for (long seed = 0; seed < 10; seed++) {
            assertThat(logs(seed).runs()).hasSize(NODES).allSatisfy(run -> {
                QueryPhase scan = run.scan();
                assertThat(scan.finished(0.9)).isCloseTo(13_000, within(2.0));
                assertThat(scan.finished(1)).isCloseTo(63_000, within(2.0));
                assertThat(scan.lastNode()).isEqualTo(LATE_NODE);
                assertThat(scan.whyLast()).isEqualTo("on disk");
            });
        }
    }

    @Test
    void theUsesAddUpToTheTimeUntilMostHadFinished() {
        QueryPhase scan = logs(1).runs().getFirst().scan();
        Map<Use, Double> uses = scan.usesUpToMost();
        assertThat(uses.values().stream().mapToDouble(Double::doubleValue).sum())
                .isCloseTo(scan.finished(0.9), within(1.0));
    }

    @Test
    void theReportHasTheLimitAndWhatMachinesDid() {
        Logs logs = logs(1);
        logs.add("watch 0 100.0 sent=0 busy=0 idle=0 thread.compute=0");
        logs.add("watch 0 102.0 sent=4000000 busy=150 idle=50 thread.compute=100 thread.network=20");
        assertThat(WhereCommand.report(logs, List.of(), DayWindows.NONE))
                .contains("| all: queries (20), typical | 70 | 10.0 | 2; 2 | 20 | 13; 13; 63 |")
                .contains("on disk 100%, node 7 100%")
                .contains("| all | 50 | 10 | 0 | 0 | 0 | 15 | 0 | 25 | 2.0 | 0.0 |");
    }
}
