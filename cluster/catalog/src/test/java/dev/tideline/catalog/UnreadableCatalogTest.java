package dev.tideline.catalog;

import static dev.tideline.catalog.CatalogCluster.await;
import static dev.tideline.catalog.CatalogCluster.files;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Entry;
import dev.tideline.columns.SqlException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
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
            cluster.stopAll();
            byte[] command =
                    Entry.of(CatalogCluster.table("precious"), 0).getFirst().bytes();
            for (Path log : filesNamed("log_.*")) {
                garbleKeepingChecksums(log, command);
            }
            assertRefusedAndUntouched(cluster);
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
