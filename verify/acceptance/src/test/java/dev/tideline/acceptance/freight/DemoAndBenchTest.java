package dev.tideline.acceptance.freight;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.Finished;
import dev.tideline.acceptance.TestCluster;
import dev.tideline.cli.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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

    /** Trino and Spark are left out: they take minutes to install and to warm up. */
    @Test
    void theTableOfTargetsIsMeasuredAndSaved(@TempDir Path out) throws IOException {
        Finished bench = run("bench --targets tail,moving,streaming,modes,cost,lost,duckdb --rows 200000"
                + " --nodes 5 --pin -1 --memory 1g --per-kind 5 --warm-up 5 --out " + out);
        assertThat(Files.readAllLines(out.resolve("targets.md")).stream().filter(line -> line.contains("NOT MEASURED")))
                .isEmpty();
        assertThat(out.resolve("targets.md"))
                .content()
                .contains(" 0 wrong", "the leader killed mid-query", "hedging alone", "zstd Parquet");
        assertThat(out.resolve("timings.csv")).content().containsPattern("\"slow.failing\",\\w+,reachability,");
        assertThat(out.resolve("tails.svg")).content().startsWith("<svg").doesNotContain("NaN");
        assertThat(bench.lines().getLast()).matches("\\d+");
    }

    @Test
    void anotherWorkloadIsCheckedAndTimedBesideDuckDb() {
        Finished bench = run("bench kernels --workload shop --rows 20000 --memory 1g --warm-up 1 --repeats 1");
        assertThat(bench.output()).contains("never_ordered", "kind: join", "First runs over later ones");
        assertThat(bench.lines().getLast()).matches("\\d+\\.\\d\\d");
    }

    @Test
    void theShopsAnswersAreRightWithANodeSlowAndTasksFailing() {
        Finished bench = run(
                "bench --workload shop --rows 20000 --memory 1g --per-kind 10 --warm-up 0 --conditions slow+failing");
        assertThat(bench.output()).contains("kind: join", " 0 wrong answers");
    }

    @Test
    void theLargeSetUpChecksEveryHeavyQueryAndSumsUpLast(@TempDir Path out) {
        Finished bench = run("bench large duckdb,gateway,sealed,crowd --only heavy --scale 0.0005 --repeats 1"
                + " --warm-up 0 --nodes 5 --pin -1 --megabytes 1024 --out " + out);
        assertThat(bench.output().substring(bench.output().length() - 2000))
                .containsPattern("duckdb \\w+: geomean .* 38/38 right")
                .containsPattern("crowd \\w+: together .* 16/16 right");
        assertThat(bench.lines().getLast()).endsWith("of 4 rows met, 0 wrong answers");
        assertThat(out.resolve("large.md")).content().contains("reach_with_origin", "sealed_totals first");
    }

    /** The stream is light and no node is slowed, so that nothing here depends on speed. */
    @Test
    void theWorkingDayChecksAnswersBesideCommitsAndADeath(@TempDir Path out) throws IOException {
        Finished day =
                run("bench day --rows 200000 --nodes 5 --cores 1 --memory 768m --analysts 20 --seconds 2 --rate 5"
                        + " --events 20 --commits 2 --patience 60 --phases settled,events,leader_dies --out " + out);
        assertThat(day.output()).contains("### leader_dies", "ad_hoc ");
        assertThat(day.lines().getLast()).as(day.output()).matches("requests=\\d+ wrong=0 failed=0 cut_off=0 met=.*");

        Path record = out.resolve("record.tsv");
        Files.writeString(record, Files.readString(record).replaceFirst("(?m)^events[^\\t]*\\tCOMMIT.*\\n", ""));
        Finished forged = Finished.tideline("bench", "day", "--check", record.toString(), "--out", out.toString());
        assertThat(forged.exitCode()).isOne();
        assertThat(forged.lines().getLast()).containsPattern(" wrong=[1-9]");
    }

    /** No disk is capped, so it needs no root. Speed decides which scans run on busy disks, but not which run alone. */
    @Test
    void theDayOnDiskChecksLongScansBesideCommits(@TempDir Path out) throws IOException {
        Finished day = run("bench day --on-disk --disk-rate 0 --rows 150000 --nodes 5 --cores 1 --memory 768m"
                + " --analysts 20 --scanners 2 --seconds 2 --rate 5 --events 20 --commits 2"
                + " --phases lone_scans,like_scans,idle_disks,busy_disks --seed 1799571642922 --out " + out);
        assertThat(day.lines().getLast())
                .as(day.output())
                .matches(
                        "requests=\\d+ wrong=0 failed=0 cut_off=0 met=.* like_scans_reads=.* busy_disks_reads=.* lone_scans_first_row_ms=.*");

        Path record = out.resolve("record.tsv");
        Files.writeString(record, Files.readString(record).replaceFirst("(\\tLONG_SCAN\\t.*\\tDONE\\t)", "$11"));
        Finished forged = Finished.tideline("bench", "day", "--check", record.toString(), "--out", out.toString());
        assertThat(forged.exitCode()).isOne();
        assertThat(forged.lines().getLast()).contains(" wrong=1 ");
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
