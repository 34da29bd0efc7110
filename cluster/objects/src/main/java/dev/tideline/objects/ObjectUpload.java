package dev.tideline.objects;

import java.io.IOException;
import java.io.OutputStream;

/** A file being written. Nobody sees it before {@link #finish}, and closing it before then discards it. */
public abstract class ObjectUpload extends OutputStream {
    /** Makes the whole file durable and visible at once, in place of any other with its key. */
    public abstract void finish() throws IOException;

    /** In place of {@link #finish}: makes it durable, and returns a token with which any node can {@linkplain ObjectStore#publish publish} it. */
    public abstract String leaveUnpublished() throws IOException;

    /** How much of what was written waits in memory, to be sent at once by a later write. */
    public int heldBytes() {
        return 0;
    }

    @Override
    public abstract void write(byte[] bytes, int offset, int length) throws IOException;

    @Override
    public final void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
    }
}
