package dev.tideline.server.spill;

import dev.tideline.columns.DiskWatch;
import dev.tideline.columns.SpillFile;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/** A real spill file. On Unix it loses its name as soon as it is open, so not even a crash leaves it behind. */
final class TemporaryFile implements SpillFile {
    /** The disk also holds saved data and the catalog's log, which matter more than any query. */
    private static final long LEAST_FREE_BYTES = 1L << 30;

    private static final long CHECK_SPACE_EVERY = 32 << 20;

    /** Generous, since a busy disk holds writers back for seconds, and a refused write may cost a query its life. */
    private static final DiskWatch DISK = new DiskWatch(Duration.ofSeconds(15));

    /**
     * Tests lower this, through a property, to have small disks that fill quickly. Leave it unset elsewhere, since it
     * refuses spills for which the disk has room. It has no gain to measure. journal/gateway-needs-its-own-disk.md
     * names tests that use it.
     */
    private static final long MOST_BYTES = Long.getLong("tideline.mostSpillBytes", Long.MAX_VALUE);

    private static final AtomicLong BYTES_OF_ALL = new AtomicLong();

    private final AtomicLong countedBytes = new AtomicLong();
    private final Path folder;
    private final FileChannel channel;
    private long size;
    private long checkSpaceAt;
    private volatile long roomBytes;

    TemporaryFile(Path folder) throws IOException {
        this.folder = folder;
        this.channel = DISK.call(
                folder,
                () -> FileChannel.open(
                        Files.createTempFile(Files.createDirectories(folder), "query", ".spill"),
                        StandardOpenOption.READ,
                        StandardOpenOption.WRITE,
                        StandardOpenOption.DELETE_ON_CLOSE));
    }

    @Override
    public long append(byte[] bytes) throws IOException {
        return DISK.call(this, () -> appendNow(bytes));
    }

    @Override
    public byte[] read(long position, int length) throws IOException {
        return DISK.call(this, () -> readNow(position, length));
    }

    @Override
    public long roomBytes() {
        return Math.clamp(MOST_BYTES - BYTES_OF_ALL.get(), 0, roomBytes);
    }

    @Override
    public void delete() {
        DiskWatch.start(() -> {
            channel.close();
            BYTES_OF_ALL.addAndGet(-countedBytes.getAndSet(0));
            return null;
        });
    }

    private long appendNow(byte[] bytes) throws IOException {
        if (size >= checkSpaceAt) {
            roomBytes = Math.max(0, folder.toFile().getUsableSpace() - LEAST_FREE_BYTES);
            checkSpaceAt = roomBytes == 0 ? size : size + CHECK_SPACE_EVERY;
        }
        if (roomBytes() == 0) {
            throw new IOException("the disk is nearly full");
        }
        long position = size;
        for (ByteBuffer buffer = ByteBuffer.wrap(bytes); buffer.hasRemaining(); ) {
            size += channel.write(buffer, size);
        }
        countedBytes.addAndGet(bytes.length);
        BYTES_OF_ALL.addAndGet(bytes.length);
        if (!channel.isOpen()) {
            delete();
        }
        return position;
    }

    private byte[] readNow(long position, int length) throws IOException {
        ByteBuffer buffer = ByteBuffer.allocate(length);
        while (buffer.hasRemaining()) {
            if (channel.read(buffer, position + buffer.position()) < 0) {
                throw new EOFException("the file is cut short");
            }
        }
        return buffer.array();
    }
}
