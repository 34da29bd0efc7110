package dev.tideline.server.resume;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;

/** Byte strings in the order of their coming, in {@link ScratchMemory}. */
final class ScratchQueue {
    private static final long FIRST_CHUNK_BYTES = 16 << 10;
    private static final long LARGEST_CHUNK_BYTES = 16 << 20;

    private static final class Chunk {
        final MemorySegment bytes;
        long used;

        Chunk(MemorySegment bytes) {
            this.bytes = bytes;
        }
    }

    /** Goes through the strings once, including those that are added meanwhile. */
    final class Reader {
        private int chunk;
        private long position;
        private long taken;

        long left() {
            return count - taken;
        }

        byte[] take() {
            if (position == chunks.get(chunk).used) {
                chunk++;
                position = 0;
            }
            MemorySegment from = chunks.get(chunk).bytes;
            byte[] bytes = new byte[from.get(JAVA_INT_UNALIGNED, position)];
            MemorySegment.copy(from, JAVA_BYTE, position + Integer.BYTES, bytes, 0, bytes.length);
            position += Integer.BYTES + bytes.length;
            taken++;
            return bytes;
        }
    }

    private final ScratchMemory memory;
    private final List<Chunk> chunks = new ArrayList<>();
    private long nextChunkBytes = FIRST_CHUNK_BYTES;
    private long count;

    ScratchQueue(ScratchMemory memory) {
        this.memory = memory;
    }

    void add(byte[] bytes, int from, int length) throws IOException {
        long needed = (long) Integer.BYTES + length;
        if (chunks.isEmpty()
                || chunks.getLast().used + needed > chunks.getLast().bytes.byteSize()) {
            chunks.add(new Chunk(memory.allocate(Math.max(needed, nextChunkBytes))));
            nextChunkBytes = Math.min(2 * nextChunkBytes, LARGEST_CHUNK_BYTES);
        }
        Chunk last = chunks.getLast();
        last.bytes.set(JAVA_INT_UNALIGNED, last.used, length);
        MemorySegment.copy(bytes, from, last.bytes, JAVA_BYTE, last.used + Integer.BYTES, length);
        last.used += needed;
        count++;
    }

    Reader reader() {
        return new Reader();
    }
}
