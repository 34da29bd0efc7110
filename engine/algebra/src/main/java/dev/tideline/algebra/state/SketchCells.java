package dev.tideline.algebra.state;

import dev.tideline.columns.TextWriter;
import dev.tideline.columns.Utf8Span;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One group's part of a {@link Sketch}: a positive number for each of some small keys. */
final class SketchCells {
    interface Visitor {
        void visit(int key, long value);
    }

    /** With no more possible keys than this for each that is used, a byte for each takes about the room that slots would. */
    private static final int KEYS_FOR_EACH_USED = 64;

    /** A slot is free while its value is zero. Keys are well spread or consecutive, so each is its own hash. */
    private int[] keys = new int[2];

    private long[] values = new long[2];
    private int size;

    /** By their keys, small values of many keys take a twelfth of the room, and so stay in the cache. Then there are no slots. */
    private byte @Nullable [] dense;

    /** @param keyCount how many keys there can be, which is a power of two */
    void add(int key, long value, int keyCount) {
        int slot = slotOf(key, keyCount);
        values[slot] += value;
    }

    /** The value must fit in a byte. */
    void raise(int key, long value, int keyCount) {
        if (dense == null && KEYS_FOR_EACH_USED * size >= keyCount) {
            byte[] all = new byte[keyCount];
            forEach((known, its) -> all[known] = (byte) its);
            dense = all;
            keys = new int[0];
            values = new long[0];
        }
        if (dense == null) {
            int slot = slotOf(key, keyCount);
            values[slot] = Math.max(values[slot], value);
        } else {
            size += dense[key] == 0 ? 1 : 0;
            dense[key] = (byte) Math.max(dense[key], value);
        }
    }

    private int slotOf(int key, int keyCount) {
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
        if (dense != null) {
            return dense[key] >= value;
        }
        int slot = key & (keys.length - 1);
        return values[slot] >= value && keys[slot] == key;
    }

    long retainedBytes() {
        return 64 + (long) (Integer.BYTES + Long.BYTES) * keys.length + (dense == null ? 0 : dense.length);
    }

    /** In the order of the keys, each as its distance from the last. */
    void write(TextWriter out) {
        if (dense != null) {
            int[] last = {0};
            forEach((key, value) -> {
                Bands.write((long) key - last[0], out);
                Bands.write(value, out);
                last[0] = key;
            });
            return;
        }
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

    int size() {
        return size;
    }

    /** In no order, unless they are dense. */
    void forEach(Visitor visitor) {
        for (int key = 0; dense != null && key < dense.length; key++) {
            if (dense[key] != 0) {
                visitor.visit(key, dense[key]);
            }
        }
        for (int slot = 0; slot < keys.length; slot++) {
            if (values[slot] != 0) {
                visitor.visit(keys[slot], values[slot]);
            }
        }
    }

    private void grow(int keyCount) {
        int[] oldKeys = keys;
        long[] oldValues = values;
        keys = new int[Math.min(4 * oldKeys.length, keyCount)];
        values = new long[keys.length];
        size = 0;
        for (int slot = 0; slot < oldKeys.length; slot++) {
            if (oldValues[slot] != 0) {
                add(oldKeys[slot], oldValues[slot], keyCount);
            }
        }
    }
}
