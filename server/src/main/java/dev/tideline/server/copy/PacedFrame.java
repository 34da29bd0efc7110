package dev.tideline.server.copy;

import dev.tideline.columns.Headroom;
import dev.tideline.columns.SpillFile;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * Receives the bytes of one batch under a grant of {@link CopyMemory}. If its client falls silent, it gives up its turn
 * until the whole batch has come. The bytes wait in the memory for paused COPYs, or on disk if that is full.
 */
final class PacedFrame {
    private static final int CHUNK_BYTES = 64 << 10;
    private static final byte[] NOTHING = {};

    private final InputStream in;
    private final int length;
    private final CopyMemory.Grant grant;
    private byte[] body = NOTHING;
    private int received;

    PacedFrame(InputStream in, int length, CopyMemory.Grant grant) {
        this.in = in;
        this.length = length;
        this.grant = grant;
    }

    /** Returns with a turn, which the caller ends. */
    byte[] receive() throws IOException {
        awaitTurn();
        body = Headroom.call(length, () -> new byte[length]);
        while (received < length && in.available() > 0) {
            received += read(body, received, length - received);
        }
        if (received < length && !grant.pause(length)) {
            receiveThroughDisk();
        }
        while (received < length) {
            received += read(body, received, length - received);
        }
        awaitTurn();
        return body;
    }

    /** If no disk takes the bytes so far, nothing changes, and the COPY keeps its turn. */
    private void receiveThroughDisk() throws IOException {
        SpillFile file;
        try {
            file = grant.newSpillFile();
        } catch (IOException _) {
            return;
        }
        try {
            CRC32C checksum = new CRC32C();
            if (!spilled(body, received, file, checksum)) {
                return;
            }
            body = NOTHING;
            grant.close();
            byte[] chunk = new byte[CHUNK_BYTES];
            while (received < length) {
                int count = read(chunk, 0, Math.min(chunk.length, length - received));
                if (!spilled(chunk, count, file, checksum)) {
                    throw diskFailed();
                }
                received += count;
            }
            awaitTurn();
            body = readBack(file, checksum.getValue());
        } finally {
            file.delete();
        }
    }

    private static boolean spilled(byte[] bytes, int count, SpillFile file, CRC32C checksum) {
        try {
            file.append(Arrays.copyOf(bytes, count));
            checksum.update(bytes, 0, count);
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    private byte[] readBack(SpillFile file, long expected) {
        try {
            return Headroom.call(
                    length,
                    () -> file.readIntact(0, length, bytes -> {
                        CRC32C checksum = new CRC32C();
                        checksum.update(bytes);
                        return checksum.getValue() == expected;
                    }));
        } catch (IOException _) {
            throw diskFailed();
        }
    }

    private int read(byte[] target, int offset, int count) throws IOException {
        int read = in.read(target, offset, count);
        if (read < 0) {
            throw BatchFrames.malformed("it is cut short");
        }
        return read;
    }

    private void awaitTurn() {
        grant.await(Math.max(length, CopyMemory.BATCH_BYTES));
    }

    private static SqlException diskFailed() {
        return new SqlException(
                SqlState.RESOURCE_LIMIT,
                "This node's disk could not keep the rows of a paused load. Nothing was saved.");
    }
}
