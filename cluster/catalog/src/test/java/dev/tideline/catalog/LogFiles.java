package dev.tideline.catalog;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;

/** Does to a stopped voter's log what a power cut or a bad disk may. */
final class LogFiles {
    private static final int PAGE = 4096;
    private static final int BATCH = 24;

    private LogFiles() {}

    /** Oldest first. */
    static List<Path> of(Path disk) {
        return CatalogCluster.files(disk.resolve("raft"))
                .filter(file -> file.getFileName().toString().startsWith("log_"))
                .sorted(Comparator.comparingLong(LogFiles::firstIndex))
                .toList();
    }

    /** Adds a batch that was never synced, whose first page did not reach the disk. */
    static void tear(Path disk) throws IOException {
        List<Path> files = of(disk);
        if (files.isEmpty() || !files.getLast().getFileName().toString().contains("inprogress")) {
            return;
        }
        byte[] synced = Files.readAllBytes(files.getLast());
        int end = "RaftLog1".length();
        LogEntryProto last = null;
        while (end < synced.length && synced[end] != 0) {
            var in = CodedInputStream.newInstance(synced, end, synced.length - end);
            last = LogEntryProto.parseFrom(in.readByteArray());
            end += in.getTotalBytesRead() + Integer.BYTES;
        }
        if (last == null) {
            return;
        }
        ByteBuffer log = ByteBuffer.allocate(end + 16 * PAGE).put(synced, 0, end);
        for (int entry = 1; entry <= BATCH; entry++) {
            log.put(frame(last.getTerm(), last.getIndex() + entry));
        }
        Arrays.fill(log.array(), end, (end / PAGE + 1) * PAGE, (byte) 0);
        Files.write(files.getLast(), log.array());
    }

    /** As after so many elections. */
    static void raiseTerm(Path disk, long term) throws IOException {
        Path meta = CatalogCluster.files(disk.resolve("raft"))
                .filter(file -> file.endsWith("raft-meta"))
                .findFirst()
                .orElseThrow();
        Files.writeString(meta, "term=" + term + "\nvotedFor=\n");
    }

    static boolean startAfter(Path disk, long index) {
        return of(disk).stream().allMatch(file -> firstIndex(file) > index);
    }

    private static long firstIndex(Path file) {
        return Long.parseLong(file.getFileName().toString().replaceAll("^\\D+|-.*", ""));
    }

    static boolean hold(Path disk, String text) {
        return of(disk).stream().anyMatch(file -> asText(file).contains(text));
    }

    /** Changes a byte of the entries that hold some text. */
    static void spoil(Path disk, String text) throws IOException {
        for (Path file : of(disk)) {
            Files.writeString(file, asText(file).replace(text, "?" + text.substring(1)), StandardCharsets.ISO_8859_1);
        }
    }

    private static String asText(Path file) {
        try {
            return Files.readString(file, StandardCharsets.ISO_8859_1);
        } catch (IOException renamed) {
            return "";
        }
    }

    private static byte[] frame(long term, long index) throws IOException {
        byte[] body = LogEntryProto.newBuilder()
                .setTerm(term)
                .setIndex(index)
                .setStateMachineLogEntry(
                        StateMachineLogEntryProto.newBuilder().setLogData(ByteString.copyFromUtf8("x".repeat(1000))))
                .build()
                .toByteArray();
        int length = CodedOutputStream.computeByteArraySizeNoTag(body);
        byte[] frame = new byte[length + Integer.BYTES];
        CodedOutputStream.newInstance(frame).writeByteArrayNoTag(body);
        var crc = new CRC32C();
        crc.update(frame, 0, length);
        return ByteBuffer.wrap(frame).putInt(length, (int) crc.getValue()).array();
    }
}
