package dev.tideline.columns.segment;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;

/**
 * A segment's bytes, each read from its source only once, in order, through a window that stays in the processor's
 * cache. For one thread.
 */
final class StreamedContent implements Content {
    private static final int WINDOW_BYTES = 256 << 10;

    private final InputStream source;
    private final long length;
    private final ByteSink copy;
    private byte[] window;
    private long windowStart;
    private int filled;
    private long passed;

    /** @param copy gets every byte as it is read */
    StreamedContent(InputStream source, long length, ByteSink copy) {
        this.source = source;
        this.length = length;
        this.copy = copy;
        this.window = new byte[(int) Math.min(length, WINDOW_BYTES)];
    }

    @Override
    public long length() {
        return length;
    }

    /** Any that come after all that were {@linkplain #pass passed}. */
    @Override
    public byte[] read(long offset, long count) throws IOException {
        Content.checkRange(offset, count, length);
        if (offset + count > windowStart + filled) {
            dropPassed();
        }
        int from = Math.toIntExact(offset - windowStart);
        int to = Math.toIntExact(from + count);
        if (to > window.length) {
            window = Arrays.copyOf(window, Math.toIntExact(Math.min(length - windowStart, (long) to + WINDOW_BYTES)));
        }
        while (filled < to) {
            fill();
        }
        return Arrays.copyOfRange(window, from, to);
    }

    /** Shows the next bytes to a reader. They, and all before them, cannot be read again. */
    void pass(long offset, long count, ByteSink reader) throws IOException {
        Content.checkRange(offset, count, length);
        for (passed = offset; passed < offset + count; ) {
            if (passed == windowStart + filled) {
                dropPassed();
                fill();
            }
            int shown = (int) (Math.min(offset + count, windowStart + filled) - passed);
            reader.accept(window, (int) (passed - windowStart), shown);
            passed += shown;
        }
    }

    private void dropPassed() {
        int dropped = (int) (passed - windowStart);
        filled -= dropped;
        System.arraycopy(window, dropped, window, 0, filled);
        windowStart = passed;
    }

    private void fill() throws IOException {
        int count = (int) Math.min(Math.min(window.length - filled, WINDOW_BYTES), length - windowStart - filled);
        if (source.readNBytes(window, filled, count) < count) {
            throw new EOFException("it ends too soon");
        }
        copy.accept(window, filled, count);
        filled += count;
    }
}
