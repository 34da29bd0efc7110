package dev.tideline.catalog;

import static dev.tideline.catalog.CatalogCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.catalog.raft.Voter;
import dev.tideline.catalog.state.Command;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nothing that was never synced makes a voter distrust what was, and a hole in a log costs only what lies beyond it. */
class PowerCutTest {
    private static final int[] VOTERS = {0, 1, 2, 3, 4};
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    @TempDir
    Path directory;

    @Test
    void aBatchThatIsTornOnEveryVoterCostsNothing() throws Exception {
        try (var cluster = new CatalogCluster(directory, 5).startAll()) {
            cluster.create(0, "t");
            cluster.stopAll();
            for (int voter : VOTERS) {
                LogFiles.tear(cluster.disk(voter));
                // The zeros alone must tell, as they must on a follower whose bookmark is ahead of its log.
                Files.delete(cluster.disk(voter).resolve("bookmark"));
            }
            cluster.start(VOTERS);
            assertThat(tables(cluster)).containsExactly("t");
            IntStream.of(VOTERS)
                    .forEach(voter -> assertThat(cluster.disk(voter).resolve("raft-damaged"))
                            .doesNotExist());
        }
    }

    @Test
    void norDoesTheLossOfTheRenamingThatClosedAFile() throws Exception {
        try (var cluster = new CatalogCluster(directory, 5).startAll()) {
            while (IntStream.of(VOTERS)
                    .anyMatch(voter -> LogFiles.of(cluster.disk(voter)).size() < 2)) {
                cluster.node(0)
                        .submit(new Command.DropTable(List.of("x".repeat(100_000)), true, false))
                        .orThrow();
            }
            cluster.create(0, "t");
            cluster.stopAll();
            for (int voter : VOTERS) {
                Files.move(
                        LogFiles.of(cluster.disk(voter)).getFirst(),
                        LogFiles.of(cluster.disk(voter)).getFirst().resolveSibling("log_inprogress_0"));
            }
            cluster.start(VOTERS);
            assertThat(tables(cluster)).containsExactly("t");
        }
    }

    @Test
    void logsThatHaveRottedAreNotBelievedButTheOverrideUsesWhatIsLeft() throws Exception {
        try (var cluster = new CatalogCluster(directory, 5).startAll()) {
            for (String table : List.of("before", "rotten", "after", "last")) {
                cluster.create(0, table);
            }
            cluster.awaitReady(VOTERS); // Saves the bookmarks now, rather than within two seconds.
            await(() -> IntStream.of(VOTERS).allMatch(voter -> LogFiles.hold(cluster.disk(voter), "last")));
            cluster.stopAll();
            for (int voter : VOTERS) {
                LogFiles.spoil(cluster.disk(voter), "rotten");
            }
            cluster.start(VOTERS);
            await(() -> cluster.node(0).whyNotReady().contains("is waiting for a voter's disk to be put back"));
            assertThat(cluster.disk(0).resolve("raft-damaged")).isNotEmptyDirectory();

            cluster.stopAll();
            IntStream.of(VOTERS).forEach(voter -> cluster.start(voter, true));
            assertThat(tables(cluster)).containsExactly("before");
        }
    }

    /** A killed process leaves in the page cache what it had not synced, and the next one reads it from there. */
    @Test
    void aStartingVoterSyncsItsLogBeforeItReportsIt() throws Exception {
        try (var cluster = new CatalogCluster(directory, 5).startAll();
                var recording = new Recording()) {
            cluster.stopAll();
            Path log = LogFiles.of(cluster.disk(0)).getLast().getParent();
            recording.enable("jdk.FileForce").withoutThreshold().withoutStackTrace();
            recording.start();
            cluster.start(0);
            await(() -> cluster.node(0).whyNotReady().contains("is waiting for voters"));
            recording.dump(directory.resolve("syncs.jfr"));
            assertThat(RecordingFile.readAllEvents(directory.resolve("syncs.jfr")))
                    .extracting(sync -> Path.of(String.valueOf(sync.getString("path"))))
                    .as("a log file, or the draft of one whose last entry was half written")
                    .anyMatch(path -> log.equals(path.getParent())
                            && path.getFileName().toString().matches("log_.*|draft"));
        }
    }

    /** A power cut would take those entries away again, from a disk that no longer counted as bad. */
    @Test
    void aVoterHasNotCaughtUpWhileWhatItLackedIsOnlyInThePageCache() throws Exception {
        var disk = new CompletableFuture<Void>();
        try (var cluster = new CatalogCluster(directory, 5).startAll()) {
            try {
                cluster.stop(4);
                cluster.create(0, "missed");
                cluster.isolate(4);
                cluster.start(4);
                var voter = (Voter) Internals.get(cluster.node(4), "voter");
                await(() -> voter.waiting().isPresent());
                StalledLeaderTest.stallSyncs(cluster.node(4), disk);
                RaftLog log = ((RaftServer.Division) Internals.get(voter, "run", "division")).getRaftLog();
                long before = log.getNextIndex();

                cluster.heal();
                await(() -> log.getNextIndex() > before);
                Thread.sleep(1000);
                assertThat(voter.hasCaughtUp()).isFalse();

                disk.complete(null);
                await(voter::hasCaughtUp);
            } finally {
                disk.complete(null);
            }
        }
    }

    private static Iterable<String> tables(CatalogCluster cluster) {
        return cluster.node(0).read(PATIENCE).snapshot().tables().keySet();
    }
}
