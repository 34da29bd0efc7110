package dev.tideline.acceptance.freight;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.Finished;
import dev.tideline.acceptance.TestCluster;
import dev.tideline.cli.LocalCluster;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The two commands that show Tideline off, run small. */
class DemoAndBenchTest {
    @Test
    void theDemoRacesBothWaysChecksTheAnswersAndCleansUp() {
        Finished demo = run("demo --rows 300000");
        assertThat(demo.output())
                .contains(
                        "20x slow",
                        "EXPLAIN says `streams`",
                        "EXPLAIN says `barrier`",
                        "All 72 answers equal DuckDB's.")
                .containsPattern("Tideline +·*█.*\\d+ ms\\n +conventional +·*█.*\\d+ ms");
    }

    @Test
    void theBenchmarkReportsEachKindAndEndsWithOneNumber() {
        Finished bench = run(
                "bench --rows 300000 --memory 768m --per-kind 5 --warm-up 5 --conditions healthy,slow+failing,kill");
        assertThat(bench.output()).contains("== slow+failing", "kind: reachability", " 0 wrong answers");
        assertThat(bench.lines().getLast()).matches("\\d+\\.\\d");
    }

    private static Finished run(String command) {
        try (TestCluster ports = TestCluster.create(5, "768m")) {
            LocalCluster unused = ports.local();
            Finished finished = Finished.tideline((command + " --port " + unused.sqlPort(0)).split(" "));
            assertThat(finished.exitCode())
                    .as(finished.output() + finished.errors())
                    .isZero();
            assertThat(IntStream.range(0, 5).map(unused::sqlPort)).allMatch(LocalCluster::isFree);
            return finished;
        }
    }
}
