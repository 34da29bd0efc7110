package dev.tideline.lake;

import dev.tideline.files.parquet.ByteRanges;
import dev.tideline.objects.StoredObject;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** One version of a stored file. Each range is fetched a window at a time, one window ahead of its reader. */
final class ObjectRanges implements ByteRanges {
    static final int LARGEST_WINDOW = 4 << 20;

    private final LakeFiles store;
    private final StoredObject object;
    private final int window;
    private final Map<List<Long>, Windows> prefetched = new HashMap<>();

    ObjectRanges(LakeFiles store, StoredObject object, int window) {
        this.store = store;
        this.object = object;
        this.window = window;
    }

    @Override
    public long size() {
        return object.size();
    }

    /** Begins to fetch a range that will be opened. */
    CompletableFuture<?> prefetch(long start, long end) {
        return prefetched.computeIfAbsent(List.of(start, end), _ -> new Windows(start, end)).next;
    }

    @Override
    public InputStream open(long start, long end) {
        return Objects.requireNonNullElseGet(prefetched.remove(List.of(start, end)), () -> new Windows(start, end));
    }

    private final class Windows extends InputStream {
        private final long end;
        private long position;
        private ByteBuffer current = ByteBuffer.allocate(0);
        private CompletableFuture<byte[]> next;

        Windows(long start, long end) {
            this.position = start;
            this.end = end;
            this.next = fetch(start);
        }

        private CompletableFuture<byte[]> fetch(long start) {
            return start == end
                    ? CompletableFuture.completedFuture(new byte[0])
                    : StoreCalls.later(() -> store.read(object, start, (int) Math.min(window, end - start)));
        }

        private boolean hasMore() {
            if (!current.hasRemaining() && position < end) {
                current = ByteBuffer.wrap(StoreCalls.await(next));
                next = fetch(position + current.remaining());
            }
            return current.hasRemaining();
        }

        @Override
        public int available() {
            return (int) Math.min(end - position, Integer.MAX_VALUE);
        }

        @Override
        public int read() {
            if (!hasMore()) {
                return -1;
            }
            position++;
            return current.get() & 0xFF;
        }

        @Override
        public int read(byte[] target, int offset, int length) {
            if (length > 0 && !hasMore()) {
                return -1;
            }
            int count = Math.min(length, current.remaining());
            current.get(target, offset, count);
            position += count;
            return count;
        }
    }
}
