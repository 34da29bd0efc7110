package dev.tideline.columns;

import java.io.IOException;
import java.util.function.Predicate;

/** A file that lasts no longer than its query. Nothing in it is synced, or trusted. One thread at a time may append, while any read. */
public interface SpillFile {
    /** Returns where the bytes begin. */
    long append(byte[] bytes) throws IOException;

    byte[] read(long position, int length) throws IOException;

    /** Likewise, from any copy whose bytes pass the test. */
    default byte[] readIntact(long position, int length, Predicate<byte[]> isIntact) throws IOException {
        byte[] bytes = read(position, length);
        if (!isIntact.test(bytes)) {
            throw new IOException("a block is damaged");
        }
        return bytes;
    }

    /** What its disk had free for spilling at a recent write, or 0 if that is not known. Never blocks. */
    default long roomBytes() {
        return 0;
    }

    /** Never blocks, and may be called from any thread. A read or write that is under way may then fail. */
    void delete();
}
