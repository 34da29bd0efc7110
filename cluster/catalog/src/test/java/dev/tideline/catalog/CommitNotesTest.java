package dev.tideline.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.catalog.raft.Requests;
import dev.tideline.catalog.state.Command;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class CommitNotesTest {
    @Test
    @Timeout(200)
    void aRunOfCommitsGetsFewNotesAndTheLastIsNoted(@TempDir Path directory) throws Exception {
        long startNanos = System.nanoTime();
        try (var cluster = new CatalogCluster(directory, 5).startAll()) {
            for (int commit = 0; commit < 200; commit++) {
                cluster.node(0).submit(new Command.Nothing()).orThrow();
            }
            RaftLog log =
                    ((RaftServer.Division) Internals.get(cluster.node(0), "voter", "run", "division")).getRaftLog();
            long version = cluster.node(0).local().version();
            while (commandsNoted(entriesOf(log)) < version) {
                Thread.sleep(50);
            }

            List<LogEntryProto> entries = entriesOf(log);
            long leaders =
                    entries.stream().map(LogEntryProto::getTerm).distinct().count();
            long halfSeconds = Duration.ofNanos(System.nanoTime() - startNanos).toMillis() / 500;
            assertThat(entries.stream().filter(LogEntryProto::hasMetadataEntry).count())
                    .isLessThanOrEqualTo(leaders * (17 + halfSeconds));
        }
    }

    /** A voter that got such a note would refuse an heir that stood without it. */
    @Test
    @Timeout(200)
    void noNoteIsLoggedWhileTheLeadIsHandedOverAndOneFollowsIfThatFails(@TempDir Path directory) throws Exception {
        try (var cluster = new CatalogCluster(directory, 5).startAll()) {
            int leader = cluster.leader(0);
            int heir = CatalogCluster.votersBut(leader)[0];
            var requests = new Requests(cluster.node(leader));
            RaftServer.Division division = requests.ratis();
            RaftLog log = division.getRaftLog();
            var notes = (ExecutorService) Internals.get(cluster.node(leader), "voter", "run", "notes", "thread");
            var pending = (AtomicReference<?>) Internals.get(division, "transferLeadership", "pending");
            var mayNote = new CompletableFuture<Void>();
            notes.execute(mayNote::join);
            cluster.stop(heir);
            cluster.node(leader).submit(new Command.Nothing()).orThrow();
            long version = cluster.node(leader).local().version();

            var handover = CompletableFuture.runAsync(() -> requests.handLeadTo(heir));
            CatalogCluster.await(() -> pending.get() != null || handover.isDone());
            Object attempt = pending.get();
            long length = log.getNextIndex();
            mayNote.complete(null);
            while (!handover.isDone()) {
                long now = log.getNextIndex();
                if (attempt != null && attempt.equals(pending.get())) {
                    assertThat(now).isEqualTo(length);
                }
                Thread.sleep(10);
            }

            while (commandsNoted(entriesOf(log)) < version) {
                Thread.sleep(50);
            }
        }
    }

    /** After an override, its log would otherwise lose the last write as uncommitted, and not be set aside with it. */
    @Test
    @Timeout(200)
    void aLeaderThatStopsLogsTheNoteThatIsDue(@TempDir Path directory) throws Exception {
        var mayNote = new CompletableFuture<Void>();
        try (var cluster = new CatalogCluster(directory, 5).startAll()) {
            int leader = cluster.leader(0);
            var notes = (ExecutorService) Internals.get(cluster.node(leader), "voter", "run", "notes", "thread");
            notes.execute(mayNote::join);
            cluster.node(leader).submit(new Command.Nothing()).orThrow();
            RaftServer.Division division = new Requests(cluster.node(leader)).ratis();
            cluster.isolate(leader);
            // On a busy machine the lead may have moved.
            long owed = division.getInfo().isLeader() ? commandsIn(division.getRaftLog()) : 0;
            cluster.stop(leader);
            cluster.stopAll();

            cluster.start(leader);
            while (Internals.get(cluster.node(leader), "voter", "run") == null) {
                Thread.sleep(10);
            }
            assertThat(commandsIn(new Requests(cluster.node(leader)).ratis().getRaftLog()))
                    .isGreaterThanOrEqualTo(owed);
        } finally {
            mayNote.complete(null);
        }
    }

    /** Those that it knows to be committed. */
    private static long commandsIn(RaftLog log) throws IOException {
        return entriesOf(log).stream()
                .filter(LogEntryProto::hasStateMachineLogEntry)
                .count();
    }

    private static List<LogEntryProto> entriesOf(RaftLog log) throws IOException {
        List<LogEntryProto> entries = new ArrayList<>();
        for (long index = 0; index <= log.getLastCommittedIndex(); index++) {
            entries.add(log.get(index));
        }
        return entries;
    }

    private static long commandsNoted(List<LogEntryProto> entries) {
        long noted = entries.stream()
                .mapToLong(entry -> entry.getMetadataEntry().getCommitIndex())
                .max()
                .orElse(0);
        return entries.stream()
                .filter(entry -> entry.hasStateMachineLogEntry() && entry.getIndex() <= noted)
                .count();
    }
}
