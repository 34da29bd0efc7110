package dev.tideline.catalog;

import static dev.tideline.catalog.CatalogCluster.await;
import static dev.tideline.catalog.CatalogCluster.files;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.catalog.copy.Bookmark;
import dev.tideline.catalog.copy.Fork;
import dev.tideline.catalog.copy.LocalCatalog;
import dev.tideline.catalog.fence.Position;
import dev.tideline.catalog.raft.Voter;
import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Entry;
import dev.tideline.columns.SqlException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.statemachine.StateMachine;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** When no voter can read what was committed, the cluster stays down. It never comes up with less. */
class UnreadableCatalogTest {
    private static final int[] VOTERS = {0, 1, 2, 3, 4};

    @TempDir
    Path directory;

    @Test
    void aCommittedCommandThatThisBuildCannotReadIsNeverSkipped() throws Exception {
        try (var cluster = new CatalogCluster(directory, 5).startAll()) {
            cluster.create(0, "precious");
            await(() ->
                    IntStream.of(VOTERS).allMatch(node -> cluster.tables(node).contains("precious")));
            awaitCommitOnDisk(cluster.node(0), cluster.node(0).local().version());
            cluster.stopAll();
            byte[] command =
                    Entry.of(CatalogCluster.table("precious"), 0).getFirst().bytes();
            for (Path log : filesNamed("log_.*")) {
                garbleKeepingChecksums(log, command);
            }
            assertRefusedAndUntouched(cluster);
        }
    }

    /** Ratis applies what is committed before it closes. It is held up here, so that it meets the entry only then. */
    @Test
    void aVoterThatCannotApplyAnEntryWhileItIsClosingStillCloses() throws Exception {
        try (var cluster = new CatalogCluster(directory, 5).startAll()) {
            int leader = cluster.leader(0);
            var voter = (Voter) Internals.get(cluster.node((leader + 1) % 5), "voter");
            Object run = Internals.get(voter, "run");
            var machine = (StateMachine) Internals.get(run, "machine");
            var division = (RaftServer.Division) Internals.get(run, "division");
            var refusing = new LocalCatalog(Bookmark.NONE);
            refusing.met(new Fork(Position.EMPTY, Position.EMPTY, true));
            long entry;
            synchronized (machine) {
                RaftLog log = division.getRaftLog();
                cluster.node(leader).submit(new Command.Nothing());
                await(() -> lastCommand(log) > machine.getLastAppliedTermIndex().getIndex());
                entry = lastCommand(log);
                Internals.set(machine, "target", refusing);
                ((LocalCatalog) Internals.get(run, "copy")).met(refusing.fork());
                await(() -> !division.getInfo().isAlive());
                Thread.sleep(500);
            }

            await(() -> !voter.hasCaughtUp());
            assertThat(machine.getLastAppliedTermIndex().getIndex()).isLessThan(entry);
        }
    }

    @Test
    void norDoesAnErrorInApplyingOneKeepItFromClosing() throws Exception {
        try (var cluster = new CatalogCluster(directory, 5).startAll()) {
            int leader = cluster.leader(0);
            Object voter = Internals.get(cluster.node((leader + 1) % 5), "voter");
            Object run = Internals.get(voter, "run");
            var machine = (StateMachine) Internals.get(run, "machine");
            var division = (RaftServer.Division) Internals.get(run, "division");
            var failing = new LocalCatalog(Bookmark.NONE);
            failing.onChange(() -> {
                throw new StackOverflowError();
            });
            synchronized (machine) {
                cluster.node(leader).submit(new Command.Nothing());
                await(() -> lastCommand(division.getRaftLog())
                        > machine.getLastAppliedTermIndex().getIndex());
                Internals.set(machine, "target", failing);
                ((LocalCatalog) Internals.get(run, "copy")).met(new Fork(Position.EMPTY, Position.EMPTY, true));
                await(() -> !division.getInfo().isAlive());
                Thread.sleep(500);
            }

            await(() -> !((Voter) voter).hasCaughtUp());
        }
    }

    /** The index of the last that is committed. */
    private static long lastCommand(RaftLog log) {
        try {
            long index = log.getLastCommittedIndex();
            while (index > 0 && !log.get(index).hasStateMachineLogEntry()) {
                index--;
            }
            return index;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Test
    void aSnapshotThatThisBuildCannotReadIsNotDamage() throws Exception {
        try (var cluster = new CatalogCluster(directory, 5)) {
            runUntilEveryVoterHasASnapshot(cluster);
            for (Path snapshot : filesNamed("snapshot-\\d+")) {
                byte[] bytes = Files.readAllBytes(snapshot);
                bytes[Integer.BYTES + 1] ^= 1;
                writeChecksum(bytes, 0, bytes.length - Integer.BYTES);
                Files.write(snapshot, bytes);
            }
            assertRefusedAndUntouched(cluster);
        }
    }

    @Test
    void notEvenTheOverrideFoundsACatalogBesideData() throws Exception {
        try (var cluster = new CatalogCluster(directory, 6)) {
            runUntilEveryVoterHasASnapshot(cluster);
            for (Path snapshot : filesNamed("snapshot-\\d+")) {
                Files.writeString(snapshot, "damaged");
            }
            cluster.holdingData.add(5);
            cluster.start(5);
            IntStream.of(VOTERS).forEach(node -> cluster.start(node, true));
            assertThatThrownBy(() -> cluster.node(0).read(Duration.ofSeconds(7)))
                    .isInstanceOf(SqlException.class);
        }
    }

    /**
     * A copy may hear of a commit before the voter's log does. A voter whose log did not say so could not know what the others
     * had stopped at, and would only wait for them. Ratis logs how far it has committed in entries of their own.
     */
    private static void awaitCommitOnDisk(ReplicatedCatalog node, long version) throws Exception {
        RaftLog log = ((RaftServer.Division) Internals.get(node, "voter", "run", "division")).getRaftLog();
        while (commandsRecordedAsCommitted(log) < version) {
            node.submit(new Command.Nothing());
            Thread.sleep(50);
        }
    }

    private static long commandsRecordedAsCommitted(RaftLog log) throws IOException {
        List<LogEntryProto> synced = new ArrayList<>();
        for (long index = 0; index <= Math.min(log.getFlushIndex(), log.getLastCommittedIndex()); index++) {
            synced.add(log.get(index));
        }
        long committed = synced.stream()
                .mapToLong(entry -> entry.getMetadataEntry().getCommitIndex())
                .max()
                .orElse(0);
        return synced.stream()
                .filter(entry -> entry.hasStateMachineLogEntry() && entry.getIndex() <= committed)
                .count();
    }

    private void runUntilEveryVoterHasASnapshot(CatalogCluster cluster) throws InterruptedException {
        cluster.snapshotEvery = 16;
        cluster.startAll();
        while (filesNamed("snapshot-\\d+").stream()
                        .map(Path::getParent)
                        .distinct()
                        .count()
                < VOTERS.length) {
            cluster.node(0).submit(new Command.Nothing()).orThrow();
        }
        cluster.stopAll();
    }

    private void assertRefusedAndUntouched(CatalogCluster cluster) {
        cluster.start(VOTERS);
        assertThatThrownBy(() -> cluster.awaitReady(0))
                .hasMessageContaining("cannot read what its catalog has committed");
        IntStream.of(VOTERS)
                .forEach(node ->
                        assertThat(cluster.disk(node).resolve("raft-damaged")).doesNotExist());
    }

    private List<Path> filesNamed(String pattern) {
        return files(directory)
                .filter(file -> file.getFileName().toString().matches(pattern))
                .toList();
    }

    /** After its header, a log is entries of a length, a body and a checksum, and then zeros. */
    private static void garbleKeepingChecksums(Path log, byte[] command) throws IOException {
        byte[] bytes = Files.readAllBytes(log);
        int found = new String(bytes, StandardCharsets.ISO_8859_1)
                .indexOf(new String(command, StandardCharsets.ISO_8859_1));
        if (found >= 0) {
            Arrays.fill(bytes, found, found + command.length, (byte) 0x7f);
        }
        for (int start = "RaftLog1".length(); start < bytes.length && bytes[start] != 0; ) {
            var in = CodedInputStream.newInstance(bytes, start, bytes.length - start);
            int end = start + in.readRawVarint32() + in.getTotalBytesRead();
            writeChecksum(bytes, start, end);
            start = end + Integer.BYTES;
        }
        Files.write(log, bytes);
    }

    private static void writeChecksum(byte[] bytes, int from, int to) {
        var crc = new CRC32C();
        crc.update(bytes, from, to - from);
        ByteBuffer.wrap(bytes).putInt(to, (int) crc.getValue());
    }
}
