package dev.tideline.cli.files;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.function.DoubleSupplier;

/** How much of one file has been read. For the thread that is given its batches. */
public final class FileProgress {
    private volatile DoubleSupplier share = () -> 0;

    /** From 0 to 1. */
    public double share() {
        return Math.clamp(share.getAsDouble(), 0, 1);
    }

    void follow(DoubleSupplier shareRead) {
        share = shareRead;
    }

    /** A file may be opened several times, and the last is the one that is read to its end. */
    FileChannel open(Path file) throws IOException {
        FileChannel channel = FileChannel.open(file);
        follow(() -> {
            try {
                return (double) channel.position() / Math.max(1, channel.size());
            } catch (IOException closed) {
                return 1;
            }
        });
        return channel;
    }
}
