package dev.tideline.catalog;

import static dev.tideline.catalog.CatalogCluster.await;
import static dev.tideline.catalog.CatalogCluster.files;
import static dev.tideline.catalog.CatalogCluster.votersBut;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.catalog.raft.Scrubs;
import dev.tideline.catalog.state.Command;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Voters whose files are flipped, torn or cannot be written. */
class DamagedDiskTest {
    @TempDir
    Path directory;

    @Test
    void aFlippedByteInAnyOfAVotersFilesCostsNothing() throws Exception {
        try (var cluster = new CatalogCluster(directory, 5)) {
            cluster.snapshotEvery = 16;
            cluster.startAll();
            for (int i = 0; i < 12; i++) {
                cluster.create(0, "t" + i);
            }
            int tables = 12;
            for (String kind : List.of("log_.*", "snapshot-\\d+", "raft-meta", "raft-meta.conf")) {
                for (double place : new double[] {0, 0.5, 0.97}) {
                    int victim = votersBut(cluster.leader(0), 0)[0];
                    await(() -> filesOfKind(cluster, victim, kind).findAny().isPresent() || pad(cluster));
                    cluster.stop(victim);
                    for (Path file : filesOfKind(cluster, victim, kind).toList()) {
                        flip(file, place);
                    }
                    cluster.start(victim);
                    cluster.awaitReady(victim);
                    cluster.create(victim, "t" + tables++);
                    assertThat(cluster.tables(victim)).hasSize(tables);
                }
            }
            cluster.stopAll();
            cluster.startAll();
            assertThat(cluster.tables(0)).hasSize(tables);
        }
    }

    @Test
    void bytesThatFlipOnEveryRunningVoterAreMendedBeforeTheNextRestart() throws Exception {
        try (var cluster = new CatalogCluster(directory, 5).startAll()) {
            for (String kind : List.of("log_.*", "snapshot-\\d+")) {
                cluster.create(0, kind);
                Map<Path, byte[]> snapshots = new HashMap<>();
                for (int node = 0; node < 5; node++) {
                    for (Path file :
                            filesOfKind(cluster, node, kind + "|raft-meta.*").toList()) {
                        flip(file, 0.5);
                    }
                    for (Path file : filesOfKind(cluster, node, "snapshot-\\d+").toList()) {
                        snapshots.put(file, Files.readAllBytes(file));
                    }
                }
                await(() -> IntStream.range(0, 5)
                        .allMatch(node ->
                                filesOfKind(cluster, node, "snapshot-\\d+").anyMatch(file -> isNew(file, snapshots))));
                cluster.stopAll();
                cluster.startAll();
            }
            assertThat(cluster.tables(0)).hasSize(2);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"log_0-\\d+", "snapshot-\\d+"})
    void aFileThatIsDeletedOnEveryRunningVoterIsMendedToo(String kind) throws Exception {
        try (var cluster = new CatalogCluster(directory, 5)) {
            cluster.snapshotEvery = kind.startsWith("snapshot") ? 64 : 8192;
            cluster.startAll().create(0, "t");
            cluster.stopAll();
            cluster.startAll(); // A new term closes the log's file.
            await(() -> allHave(cluster, kind) || pad(cluster));
            for (int node = 0; node < 5; node++) {
                for (Path file : filesOfKind(cluster, node, kind).toList()) {
                    Files.deleteIfExists(file);
                }
            }

            await(() -> allHave(cluster, "snapshot-\\d+"));
            cluster.stopAll();
            cluster.startAll();
            assertThat(cluster.tables(0)).containsExactly("t");
        }
    }

    private static boolean allHave(CatalogCluster cluster, String kind) {
        return IntStream.range(0, 5)
                .allMatch(node -> filesOfKind(cluster, node, kind).findAny().isPresent());
    }

    /** As when a backup is put back under a running node. Ratis goes on writing to a file that no longer has a name. */
    @Test
    @Timeout(300) // On a busy machine the scrub rests for up to two minutes.
    void aVoterWhoseOpenLogIsReplacedByACopyComesToWriteItsEntriesToDiskAgain() throws Exception {
        try (var cluster = new CatalogCluster(directory, 5).startAll()) {
            int victim = votersBut(cluster.leader(0), 0)[0];
            Path open = LogFiles.of(cluster.disk(victim)).getLast();
            Files.move(Files.copy(open, directory.resolve("copy")), open, StandardCopyOption.REPLACE_EXISTING);

            long giveUp = System.nanoTime() + Duration.ofSeconds(240).toNanos();
            while (!LogFiles.hold(cluster.disk(victim), "afterwards") && System.nanoTime() - giveUp < 0) {
                cluster.node(0).submit(new Command.DropTable("afterwards"));
                Thread.sleep(200);
            }
            assertThat(LogFiles.hold(cluster.disk(victim), "afterwards")).isTrue();
        }
    }

    @Test
    void aVoterWhoseOpenLogEndsBeforeItsSnapshotVotesAgain() throws Exception {
        try (var cluster = new CatalogCluster(directory, 5)) {
            cluster.snapshotEvery = 64;
            cluster.startAll().create(0, "before");
            await(() -> allHave(cluster, "snapshot-\\d+") || pad(cluster));
            int victim = votersBut(cluster.leader(0), 0, 1, 2)[0];
            cluster.stop(victim);
            for (Path file : LogFiles.of(cluster.disk(victim))) {
                try (var log = FileChannel.open(file, StandardOpenOption.WRITE)) {
                    log.truncate(1000);
                }
            }
            cluster.start(victim);
            cluster.awaitReady(victim);

            cluster.stop(1, 2);
            cluster.create(victim, "with its vote");
            assertThat(cluster.tables(victim)).containsExactlyInAnyOrder("before", "with its vote");
        }
    }

    /** With two voters down, a third that started again would wait behind the fence for both. */
    @Test
    void aFileThatTheScrubberCannotReadDoesNotTakeItsVoterAway() throws Exception {
        try (var cluster = new CatalogCluster(directory, 5).startAll()) {
            cluster.stop(3, 4);
            cluster.create(0, "before");
            Path unreadable = LogFiles.of(cluster.disk(2)).getLast().resolveSibling("log_900-999");
            Files.createDirectory(unreadable);
            await(() -> filesOfKind(cluster, 2, "snapshot-\\d+").findAny().isPresent() || !Files.exists(unreadable));
            cluster.create(0, "after");
        }
    }

    @Test
    void aLogThatALeadersSnapshotIsReplacingDoesNotTakeItsVoterAway() throws Exception {
        try (var cluster = new CatalogCluster(directory, 5).startAll()) {
            int victim = votersBut(cluster.leader(0))[0];
            var scrubs = new Scrubs(cluster.node(victim), cluster.disk(victim));
            Path unreadable = LogFiles.of(cluster.disk(victim)).getLast().resolveSibling("log_900-999");
            Files.createDirectory(unreadable);
            scrubs.look();
            Files.delete(unreadable);

            cluster.create(victim, "after the scrub's snapshot");
            await(scrubs::hasAppliedItsLog);
            cluster.stop(votersBut(victim));
            scrubs.dropLog();
            assertThat(scrubs.look()).isNull();
        }
    }

    private static boolean isNew(Path file, Map<Path, byte[]> earlier) {
        try {
            return !Arrays.equals(Files.readAllBytes(file), earlier.get(file));
        } catch (IOException replaced) {
            return false;
        }
    }

    @Test
    void anEntryHalfWrittenOnEveryVoterAtOnceIsNotDamage() throws Exception {
        try (var cluster = new CatalogCluster(directory, 5).startAll()) {
            cluster.create(0, "t");
            cluster.stopAll();
            for (int node = 0; node < 5; node++) {
                Path open = filesOfKind(cluster, node, "log_inprogress_.*")
                        .findAny()
                        .orElseThrow();
                byte[] torn = new byte[4096];
                System.arraycopy(Files.readAllBytes(open), "RaftLog1".length(), torn, 0, 10 + node);
                Files.write(open, torn, StandardOpenOption.APPEND);
            }
            cluster.startAll();
            assertThat(cluster.tables(0)).containsExactly("t");
        }
    }

    /** Moves the log on, so that a voter that has lost its files makes every kind again. */
    private static boolean pad(CatalogCluster cluster) {
        cluster.node(0).submit(new Command.Nothing()).orThrow();
        return false;
    }

    private static Stream<Path> filesOfKind(CatalogCluster cluster, int node, String kind) {
        return files(cluster.disk(node).resolve("raft"))
                .filter(file -> file.getFileName().toString().matches(kind));
    }

    /** The place is a share of the part in use, since log files end in padding. */
    private static void flip(Path file, double place) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        int used = bytes.length;
        while (used > 1 && bytes[used - 1] == 0) {
            used--;
        }
        bytes[(int) (used * place)] ^= 0x04;
        Files.write(file, bytes);
    }

    @Test
    void aVoterWhoseDiskTakesNoWritesServesQueriesAndVotesAgainWhenItDoes() throws Exception {
        try (var cluster = new CatalogCluster(directory, 5).startAll()) {
            cluster.stop(4);
            cluster.wipe(4);
            Files.createFile(cluster.disk(4));
            cluster.start(4);
            cluster.awaitReady(4);
            cluster.create(4, "through a node with no disk");

            Files.delete(cluster.disk(4));
            await(() -> filesOfKind(cluster, 4, "has-caught-up").findAny().isPresent());
            cluster.stop(0, 1);
            cluster.create(4, "with its vote");
        }
    }
}
