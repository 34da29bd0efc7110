package dev.tideline.server.resume;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/** Zeroed memory of any size. A little is in the heap, and the rest in mapped files that have no names. */
final class ScratchMemory implements AutoCloseable {
    private static final long MOST_HEAP_BYTES = 512 << 10;
    private static final long LEAST_FREE_DISK_BYTES = 1L << 30;
    private static final int ZEROS_BYTES = 1 << 18;

    private final Path folder;
    private long heapBytes;
    private @Nullable Arena mappings;

    ScratchMemory(Path folder) {
        this.folder = folder;
    }

    @SuppressWarnings("MustBeClosedChecker") // The arena is closed with this.
    MemorySegment allocate(long bytes) throws IOException {
        if (heapBytes + bytes <= MOST_HEAP_BYTES) {
            heapBytes += bytes;
            return MemorySegment.ofArray(new long[(int) Math.ceilDiv(bytes, Long.BYTES)]);
        }
        if (Files.getFileStore(Files.createDirectories(folder)).getUsableSpace() < LEAST_FREE_DISK_BYTES + bytes) {
            throw new IOException("the disk of " + folder + " is nearly full");
        }
        try (FileChannel file = FileChannel.open(
                Files.createTempFile(folder, "delivered", ".spill"),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE)) {
            // In a sparse file, a full disk would show only as a fault in some later store.
            ByteBuffer zeros = ByteBuffer.allocate(ZEROS_BYTES);
            for (long written = 0; written < bytes; ) {
                written += file.write(zeros.clear());
            }
            mappings = mappings == null ? Arena.ofShared() : mappings;
            return file.map(FileChannel.MapMode.READ_WRITE, 0, bytes, mappings);
        }
    }

    @Override
    public void close() {
        if (mappings != null) {
            mappings.close();
            mappings = null;
        }
    }
}
