package dev.tideline.server.wire;

import dev.tideline.columns.SpillFile;
import dev.tideline.columns.SpillSpace;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.zip.CRC32C;

/** Bytes that are written now and read once, later. The first stay in memory, and the rest go to disk under checksums. */
final class Spool extends OutputStream {
    private static final int PAGE_BYTES = 1 << 16;
    private static final int STORED_PAGE_BYTES = PAGE_BYTES + Integer.BYTES;
    private static final int MOST_PAGES_IN_MEMORY = 16;

    private final SpillSpace disk;
    private final LongPredicate mayKeep;
    private final List<byte[]> inMemory = new ArrayList<>();
    private final ByteArrayOutputStream last = new ByteArrayOutputStream();
    private SpillFile file;
    private long pagesOnDisk;
    private boolean ending;
    private boolean broken;

    /** @param mayKeep whether it may have so many bytes in memory, in all */
    Spool(SpillSpace disk, LongPredicate mayKeep) {
        this.disk = disk;
        this.mayKeep = mayKeep;
    }

    @Override
    public void write(int value) {
        write(new byte[] {(byte) value}, 0, 1);
    }

    /** Fails with 53200 if the disk does, and ignores all that is written after that. */
    @Override
    public void write(byte[] bytes, int from, int length) {
        for (int done = 0, count; done < length && !broken; done += count) {
            count = ending ? length - done : Math.min(length - done, PAGE_BYTES - last.size());
            last.write(bytes, from + done, count);
            if (!ending && last.size() == PAGE_BYTES) {
                store(last.toByteArray());
                last.reset();
            }
        }
    }

    /** Little more will be written. It stays in memory, so writing it cannot fail. */
    void prepareToEnd() {
        ending = true;
    }

    boolean isBroken() {
        return broken;
    }

    InputStream contents() {
        return new InputStream() {
            private InputStream page = InputStream.nullInputStream();
            private long next;

            @Override
            public int read() throws IOException {
                return page().read();
            }

            @Override
            public int read(byte[] target, int from, int length) throws IOException {
                return page().read(target, from, length);
            }

            private InputStream page() throws IOException {
                if (page.available() == 0 && next <= inMemory.size() + pagesOnDisk) {
                    page = load(next++);
                }
                return page;
            }
        };
    }

    @Override
    public void close() {
        if (file != null) {
            file.delete();
        }
    }

    private void store(byte[] page) {
        if (file == null
                && inMemory.size() < MOST_PAGES_IN_MEMORY
                && mayKeep.test((inMemory.size() + 1L) * PAGE_BYTES)) {
            inMemory.add(page);
            return;
        }
        try {
            broken = true;
            file = file == null ? disk.newFile() : file;
            file.append(ByteBuffer.wrap(Arrays.copyOf(page, STORED_PAGE_BYTES))
                    .putInt(PAGE_BYTES, checksum(page))
                    .array());
            pagesOnDisk++;
            broken = false;
        } catch (IOException e) {
            throw new SqlException(
                    SqlState.RESOURCE_LIMIT,
                    "Replies wait on this node's disk until the writes before them are saved, and it refused them (%s). Put the statements between BEGIN and COMMIT."
                            .formatted(e.getMessage()));
        }
    }

    private InputStream load(long index) throws IOException {
        if (index < inMemory.size()) {
            return new ByteArrayInputStream(inMemory.get((int) index));
        }
        if (index == inMemory.size() + pagesOnDisk) {
            return new ByteArrayInputStream(last.toByteArray());
        }
        byte[] stored = file.read((index - inMemory.size()) * STORED_PAGE_BYTES, STORED_PAGE_BYTES);
        if (ByteBuffer.wrap(stored).getInt(PAGE_BYTES) != checksum(stored)) {
            throw new IOException("a spill file is damaged");
        }
        return new ByteArrayInputStream(stored, 0, PAGE_BYTES);
    }

    private static int checksum(byte[] page) {
        CRC32C crc = new CRC32C();
        crc.update(page, 0, PAGE_BYTES);
        return (int) crc.getValue();
    }
}
