package dev.tideline.drill.faults;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import java.util.zip.CRC32C;

/**
 * What a power cut leaves of a batch of entries that a voter had written and not yet synced. {@code kill -9} never leaves
 * that, since the page cache outlives the process. So the batch is made up, in the form of Ratis's log.
 */
final class TornLog {
    private static final int HEADER_BYTES = "RaftLog1".length();
    private static final int PAGE_BYTES = 4096;
    private static final int ENTRIES = 24;
    private static final int ENTRY_BYTES = 1000;
    private static final int TERM_TAG = 0x08;
    private static final int INDEX_TAG = 0x10;
    private static final int ENTRY_TAG = 0x1A;
    private static final int DATA_TAG = 0x0A;

    private TornLog() {}

    /** The node must be stopped. False if it has no open log. */
    static boolean tear(Path folder, Random random) throws IOException {
        boolean torn = false;
        for (Path file : Disks.files(folder.resolve("catalog").resolve("raft"))) {
            if (file.getFileName().toString().matches("log_inprogress_\\d+")) {
                torn |= tearFile(file, random);
            }
        }
        return torn;
    }

    private static boolean tearFile(Path file, Random random) throws IOException {
        ByteBuffer log = ByteBuffer.wrap(Files.readAllBytes(file));
        int end = HEADER_BYTES;
        long term = -1;
        long index = 0;
        while (end < log.limit() && log.get(end) != 0) {
            long length = readNumber(log.position(end));
            int sum = (int) (log.position() + length);
            if (sum + Integer.BYTES > log.limit() || log.getInt(sum) != checksum(log.array(), end, sum)) {
                break;
            }
            term = log.get() == TERM_TAG ? readNumber(log) : 0;
            index = log.get() == INDEX_TAG ? readNumber(log) : 0;
            end = sum + Integer.BYTES;
        }
        if (term < 0) {
            return false;
        }
        var written = new ByteArrayOutputStream();
        written.write(log.array(), 0, end);
        for (int entry = 1; entry <= ENTRIES; entry++) {
            written.writeBytes(frame(term, index + entry));
        }
        byte[] left = written.toByteArray();
        if (random.nextInt(4) == 0) {
            left = Arrays.copyOf(left, end + random.nextInt(1, ENTRY_BYTES));
        } else {
            // Pages reach the disk in any order.
            Arrays.fill(left, end, (end / PAGE_BYTES + 1) * PAGE_BYTES, (byte) 0);
        }
        Files.write(file, left);
        return true;
    }

    private static byte[] frame(long term, long index) {
        var data = new ByteArrayOutputStream();
        data.write(DATA_TAG);
        writeWithLength(data, "x".repeat(ENTRY_BYTES).getBytes());
        var entry = new ByteArrayOutputStream();
        entry.write(TERM_TAG);
        writeNumber(entry, term);
        entry.write(INDEX_TAG);
        writeNumber(entry, index);
        entry.write(ENTRY_TAG);
        writeWithLength(entry, data.toByteArray());
        var frame = new ByteArrayOutputStream();
        writeWithLength(frame, entry.toByteArray());
        return ByteBuffer.allocate(frame.size() + Integer.BYTES)
                .put(frame.toByteArray())
                .putInt(checksum(frame.toByteArray(), 0, frame.size()))
                .array();
    }

    private static void writeWithLength(ByteArrayOutputStream out, byte[] bytes) {
        writeNumber(out, bytes.length);
        out.writeBytes(bytes);
    }

    private static void writeNumber(ByteArrayOutputStream out, long number) {
        long rest = number;
        for (; rest >= 0x80; rest >>>= 7) {
            out.write((int) rest | 0x80);
        }
        out.write((int) rest);
    }

    private static long readNumber(ByteBuffer in) {
        long number = 0;
        byte next = -1;
        for (int shift = 0; next < 0 && in.hasRemaining(); shift += 7) {
            next = in.get();
            number |= (next & 0x7FL) << shift;
        }
        return number;
    }

    private static int checksum(byte[] bytes, int from, int to) {
        var crc = new CRC32C();
        crc.update(bytes, from, to - from);
        return (int) crc.getValue();
    }
}
