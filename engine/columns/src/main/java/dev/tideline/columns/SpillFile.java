package dev.tideline.columns;

import java.io.IOException;

/** A file that lasts no longer than its query. Nothing in it is synced, or trusted. One thread at a time may append, while any read. */
public interface SpillFile {
    /** Returns where the bytes begin. */
    long append(byte[] bytes) throws IOException;

    byte[] read(long position, int length) throws IOException;

    /** What its disk had free for spilling at a recent write, or 0 if that is not known. Never blocks. */
    default long roomBytes() {
        return 0;
    }

    /** Never blocks, and may be called from any thread. A read or write that is under way may then fail. */
    void delete();
}
