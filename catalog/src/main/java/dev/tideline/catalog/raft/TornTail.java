package dev.tideline.catalog.raft;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.zip.CRC32C;

/**
 * Cuts a half-written entry off the end of Ratis's open log file. Ratis would refuse the whole log,
 * and a power cut or a full disk can leave such an end on every voter at once.
 */
final class TornTail {
    private static final int HEADER_BYTES = "RaftLog1".length();
    private static final int MAX_LENGTH_BYTES = 4;

    /** How a protocol buffer starts when its first field, the term, is set. */
    private static final byte TERM_TAG = 0x08;

    private TornTail() {}

    /** A bad entry with a good one after it is damage rather than a tear, and is left for Ratis to find. */
    static void trim(Path file) throws IOException {
        byte[] log = Files.readAllBytes(file);
        int good = HEADER_BYTES;
        for (int end = entryEnd(log, good); end > 0; end = entryEnd(log, good)) {
            good = end;
        }
        boolean onlyPadding = true;
        for (int at = good; at < log.length; at++) {
            onlyPadding &= log[at] == 0;
            if (entryEnd(log, at) > 0) {
                return;
            }
        }
        if (!onlyPadding) {
            try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
                channel.truncate(good).force(true);
            }
        }
    }

    /** An entry is a varint length, that many bytes, and a checksum of both. Gives -1 if none starts here. */
    private static int entryEnd(byte[] log, int start) {
        int at = start;
        int length = 0;
        do {
            if (at >= log.length || at - start == MAX_LENGTH_BYTES) {
                return -1;
            }
            length |= (log[at] & 0x7F) << 7 * (at - start);
        } while (log[at++] < 0);
        if (length == 0 || length > log.length - at - Integer.BYTES || log[at] != TERM_TAG) {
            return -1;
        }
        var crc = new CRC32C();
        crc.update(log, start, at + length - start);
        return (int) crc.getValue() == ByteBuffer.wrap(log).getInt(at + length) ? at + length + Integer.BYTES : -1;
    }
}
