package dev.tideline.files.parquet;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;

/** A file of which several parts can be read side by side. */
public interface ByteRanges {
    long size() throws IOException;

    /** The stream's {@code available()} is all that is left of the range. */
    InputStream open(long start, long end) throws IOException;

    /** The caller closes the channel. */
    static ByteRanges of(FileChannel channel) {
        return new ByteRanges() {
            @Override
            public long size() throws IOException {
                return channel.size();
            }

            @Override
            public InputStream open(long start, long end) {
                return new BufferedInputStream(new ChannelRange(channel, start, end));
            }
        };
    }
}
