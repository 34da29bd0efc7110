package dev.tideline.algebra.state;

import dev.tideline.columns.TextWriter;
import dev.tideline.columns.Utf8Span;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.LongStream;

/** One group's part of a {@link Sketch}: a positive number for each of some small keys. */
final class SketchCells {
    interface Visitor {
        void visit(int key, long value);
    }

    /** A slot is free while its value is zero. Keys are well spread or consecutive, so each is its own hash. */
    private int[] keys = new int[2];

    private long[] values = new long[2];
    private int size;

    /** @param keyCount how many keys there can be, which is a power of two */
    int slotOf(int key, int keyCount) {
        int mask = keys.length - 1;
        int slot = key & mask;
        for (; values[slot] != 0; slot = (slot + 1) & mask) {
            if (keys[slot] == key) {
                return slot;
            }
        }
        if (2 * size >= keys.length && keys.length < keyCount) {
            grow(keyCount);
            return slotOf(key, keyCount);
        }
        size++;
        keys[slot] = key;
        return slot;
    }

    /** Whether the key's first slot shows that it has at least this value. */
    boolean plainlyHas(int key, long value) {
        int slot = key & (keys.length - 1);
        return values[slot] >= value && keys[slot] == key;
    }

    void add(int slot, long value) {
        values[slot] += value;
    }

    void raise(int slot, long value) {
        if (value > values[slot]) {
            values[slot] = value;
        }
    }

    long retainedBytes() {
        return 64 + (long) (Integer.BYTES + Long.BYTES) * keys.length;
    }

    /** In the order of the keys, each as its distance from the last. */
    void write(TextWriter out) {
        long[] order = new long[size];
        for (int slot = 0, found = 0; found < size; slot++) {
            if (values[slot] != 0) {
                order[found++] = (long) keys[slot] << 32 | slot;
            }
        }
        Arrays.sort(order);
        int last = 0;
        for (long entry : order) {
            Bands.write((long) keys[(int) entry] - last, out);
            Bands.write(values[(int) entry], out);
            last = keys[(int) entry];
        }
    }

    static void read(Utf8Span written, Visitor visitor) {
        ByteBuffer text = ByteBuffer.wrap(written.bytes(), written.from(), written.length());
        for (int key = 0; text.hasRemaining(); ) {
            key += (int) Bands.read(text);
            visitor.visit(key, Bands.read(text));
        }
    }

    LongStream values() {
        return LongStream.of(values).filter(value -> value != 0);
    }

    private void grow(int keyCount) {
        int[] oldKeys = keys;
        long[] oldValues = values;
        keys = new int[Math.min(4 * oldKeys.length, keyCount)];
        values = new long[keys.length];
        size = 0;
        for (int slot = 0; slot < oldKeys.length; slot++) {
            if (oldValues[slot] != 0) {
                add(slotOf(oldKeys[slot], keyCount), oldValues[slot]);
            }
        }
    }
}
