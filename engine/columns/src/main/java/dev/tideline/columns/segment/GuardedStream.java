package dev.tideline.columns.segment;

import dev.tideline.columns.DiskWatch;
import dev.tideline.columns.chunk.Parts;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * A file from start to end, in short reads that each take their turn at the disk, and go through a guard. It throws {@link NotReadException} unless the
 * file is to blame. It is not read through a channel, where an interrupt would look like damage.
 */
final class GuardedStream extends InputStream {
    private static final int MOST_BYTES_AT_ONCE = 1 << 20;

    /** Linux's own reading ahead would keep queries waiting for megabytes. While there are none, this asks ahead for so long. */
    private static final long NANOS_AHEAD = 30_000_000;

    private static final long MOST_BYTES_AHEAD = 8 << 20;

    private record Piece(int bytes, long diskBytes) {}

    private final Path file;
    private final DiskQueue queue;
    private final List<QueryReads> reader;
    private final ReadGuard guard;
    private final long length;
    private final InputStream source;
    private long position;
    private long end;
    private long announced;
    private long readBytes;
    private long readingNanos;

    private GuardedStream(Path file, ReadGuard guard, DiskQueue queue, QueryReads reader) throws IOException {
        this.queue = queue;
        this.reader = List.of(reader);
        this.file = file;
        this.guard = guard;
        this.length = Files.size(file);
        this.end = length;
        this.source = new FileInputStream(file.toFile());
    }

    static GuardedStream open(Path file, ReadGuard guard, DiskQueue queue, QueryReads reader) throws IOException {
        return guarded(file, guard, () -> new GuardedStream(file, guard, queue, reader));
    }

    long length() {
        return length;
    }

    @Override
    public int read() throws IOException {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
    }

    @Override
    public int read(byte[] bytes, int from, int count) throws IOException {
        try (DiskQueue.Read turns = queue.begin(reader, Math.min(count, MOST_BYTES_AT_ONCE))) {
            int filled = 0;
            Piece piece;
            do {
                piece = readPiece(turns, bytes, from + filled);
                filled += piece.bytes();
            } while (turns.next(piece.diskBytes()) && piece.bytes() > 0);
            return filled == 0 && count > 0 ? -1 : filled;
        }
    }

    /** So many bytes from an offset, without asking for any beyond. */
    byte[] readPart(long offset, int count) throws IOException {
        Content.checkRange(offset, count, length);
        position = guarded(file, guard, () -> source.skip(offset));
        end = offset + count;
        byte[] bytes = new byte[count];
        Content.checkRange(0, count, readNBytes(bytes, 0, count));
        return bytes;
    }

    private Piece readPiece(DiskQueue.Read turns, byte[] bytes, int from) throws IOException {
        long turn = DiskQueue.WAIT;
        while (turn == DiskQueue.WAIT) {
            turn = turns.awaitTurn();
        }
        int count = (int) turn;
        List<Parts.Run> runs = toAnnounce(count);
        long startedAt = System.nanoTime();
        Piece piece = guarded(file, guard, () -> {
            long before = ExactReads.diskBytesOfThread();
            if (!runs.isEmpty()) {
                ExactReads.announce(file, 0, runs);
            }
            return new Piece(source.readNBytes(bytes, from, count), ExactReads.diskBytesOfThread() - before);
        });
        position += piece.bytes();
        readBytes += piece.bytes();
        readingNanos += System.nanoTime() - startedAt;
        return piece;
    }

    private List<Parts.Run> toAnnounce(int count) {
        List<Parts.Run> runs = new ArrayList<>();
        long byRate = (long) ((double) readBytes * NANOS_AHEAD / Math.max(1, readingNanos));
        long ahead = queue.isInUse() ? 0 : Math.min(Math.min(byRate, readBytes), MOST_BYTES_AHEAD);
        long wanted = Math.min(end, position + count + ahead);
        for (announced = Math.max(announced, position);
                announced < wanted;
                announced += runs.getLast().length()) {
            runs.add(new Parts.Run(announced, Math.min(wanted - announced, MOST_BYTES_AT_ONCE)));
        }
        return runs;
    }

    @Override
    public void close() throws IOException {
        source.close();
    }

    private static <T> T guarded(Path file, ReadGuard guard, DiskWatch.Call<T> read) throws IOException {
        try {
            return guard.call(() -> {
                try {
                    return read.run();
                } catch (IOException failure) {
                    throw NotReadException.unlessDamage(file, failure);
                }
            });
        } catch (DiskWatch.HungException hung) {
            throw new NotReadException(hung);
        }
    }
}
