package dev.tideline.drill;

import static dev.tideline.drill.faults.FaultKind.AMBUSH;
import static dev.tideline.drill.faults.FaultKind.BLACKOUT;
import static dev.tideline.drill.faults.FaultKind.FLIPPED_BYTES;
import static dev.tideline.drill.faults.FaultKind.PAUSE;
import static dev.tideline.drill.faults.FaultKind.RESTART_ALL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.tideline.cli.LocalCluster;
import dev.tideline.drill.check.Findings;
import dev.tideline.drill.clients.DrillWorkload;
import dev.tideline.drill.faults.FaultKind;
import dev.tideline.drill.history.ClientHistory;
import dev.tideline.drill.resume.ResumeDrill;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class DrillTest {
    private static final int NODES = 7;

    /** Each reshaping adds one. */
    private static final int MOST_NODES = 20;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void promisesHoldThroughAShortDrill() throws Exception {
        drill(List.of(PAUSE, BLACKOUT, AMBUSH, FLIPPED_BYTES, RESTART_ALL), Duration.ZERO, false);
    }

    @Test
    void readsOutliveEachOfTheirNodesAfterEachBatch() {
        var settings = new LocalCluster.Settings(LocalCluster.VOTERS, freePorts(), "1g", 2, LocalCluster.NOT_PINNED);
        assertThatNoException().isThrownBy(new ResumeDrill(LocalCluster.create(directory, settings), 2)::run);
    }

    @Test
    @Tag("long")
    void promisesHoldThroughTornWritesForeignDisksAndAPausedCommitter() throws Exception {
        drill(
                List.of(FaultKind.TORN_WRITES, FaultKind.FOREIGN_DISKS, FaultKind.PAUSED_COMMITTER),
                Duration.ZERO,
                false);
    }

    @Test
    @Tag("long")
    void promisesHoldWhileLinksAndVotersHalfWork() throws Exception {
        drill(List.of(FaultKind.CUT_LINKS, FaultKind.LOST_PACKETS, FaultKind.HICCUPS), Duration.ZERO, false);
    }

    @Test
    @Tag("long")
    void promisesHoldBesideASlowLeaderAHalfCutOneAndANodeThatIsCutOff() throws Exception {
        drill(List.of(FaultKind.SLOW_LEADER, FaultKind.HALF_CUT_LEADER, FaultKind.CUT_OFF), Duration.ZERO, false);
    }

    @Test
    @Tag("long")
    void promisesHoldWhenTheNodesThatKnowMostStartLast() throws Exception {
        drill(List.of(FaultKind.LATE_HOLDER, FaultKind.FORMER_VOTERS), Duration.ZERO, false);
    }

    @Test
    @Tag("long")
    void promisesHoldThroughEveryFault() throws Exception {
        // Later kinds have runs of their own, so that this seed deals what it always has.
        drill(List.copyOf(EnumSet.range(FaultKind.CRASH, FaultKind.FORMER_VOTERS)), Duration.ofMinutes(15), true);
    }

    @Test
    @Tag("long")
    void aSourceAndUpsertsAreExactThroughEveryFault() throws Exception {
        drill(List.of(FaultKind.values()), Duration.ZERO, new DrillWorkload.Crowd(2, false, false, true));
    }

    private void drill(List<FaultKind> faults, Duration duration, boolean heavy) throws Exception {
        drill(faults, duration, new DrillWorkload.Crowd(NODES, heavy));
    }

    private void drill(List<FaultKind> faults, Duration duration, DrillWorkload.Crowd crowd) throws Exception {
        Drill drill = new Drill(directory.resolve("history.jsonl"), duration, crowd, 1);
        drill.runOn(
                LocalCluster.create(
                        directory, new LocalCluster.Settings(NODES, freePorts(), "1g", 2, LocalCluster.NOT_PINNED)),
                faults);

        Findings verdict = Findings.on(ClientHistory.read(List.of(drill.historyFile())));
        assertThat(verdict.violations().size())
                .withFailMessage("%s%nThe history and the logs are in %s.", verdict.report(), directory)
                .isZero();
    }

    /** From a range that no other test draws from. */
    static int freePorts() {
        return new Random()
                .ints(17_000, 19_800)
                .filter(first -> IntStream.range(first, first + MOST_NODES * LocalCluster.PORTS_PER_NODE)
                        .allMatch(LocalCluster::isFree))
                .findFirst()
                .orElseThrow();
    }
}
