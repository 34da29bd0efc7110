package dev.tideline.files.parquet;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;

/** Part of a file. It keeps its own position, so columns can be read side by side. */
final class ChannelRange extends InputStream {
    private final FileChannel file;
    private final long end;
    private long position;

    ChannelRange(FileChannel file, long start, long end) {
        this.file = file;
        this.position = start;
        this.end = end;
    }

    @Override
    public int available() {
        return (int) Math.min(end - position, Integer.MAX_VALUE);
    }

    @Override
    public int read() throws IOException {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : one[0] & 0xFF;
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
        if (position == end) {
            return -1;
        }
        int count = file.read(ByteBuffer.wrap(target, offset, Math.min(length, available())), position);
        position += Math.max(count, 0);
        return count;
    }
}
