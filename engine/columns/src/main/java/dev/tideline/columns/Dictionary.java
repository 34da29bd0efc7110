package dev.tideline.columns;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * UTF-8 strings laid end to end; entry {@code i} spans {@code offsets[i]} to {@code offsets[i + 1]}.
 * Entries may repeat, may be unused, and are in no order. Consecutive vectors often share one
 * dictionary, so work done for each entry is worth remembering by the dictionary's identity.
 */
public record Dictionary(byte[] bytes, int[] offsets, int size) {
    private static final int CACHE_LINE = 64;

    public int length(int code) {
        return offsets[code + 1] - offsets[code];
    }

    /** The memory that the entries take. */
    public long usedBytes() {
        return offsets[size] + (long) size * Integer.BYTES;
    }

    public String string(int code) {
        return new String(bytes, offsets[code], length(code), StandardCharsets.UTF_8);
    }

    public int compare(int code, Dictionary other, int otherCode) {
        return Arrays.compareUnsigned(
                bytes,
                offsets[code],
                offsets[code + 1],
                other.bytes,
                other.offsets[otherCode],
                other.offsets[otherCode + 1]);
    }

    /** A copy of the given entries, in that order. */
    public Dictionary gather(int[] codes, int count) {
        int[] starts = new int[count + 1];
        for (int i = 0; i < count; i++) {
            starts[i + 1] = Math.addExact(starts[i], length(codes[i]));
        }
        byte[] copied = Headroom.copyOf(new byte[0], starts[count]);
        for (int i = 0; i < count; i++) {
            ShortStrings.append(bytes, offsets[codes[i]], copied, starts[i], starts[i + 1] - starts[i]);
        }
        return new Dictionary(copied, starts, count);
    }

    /** Reads it from end to end, which brings it into the processor's cache far sooner than reading here and there does. */
    public int warmUp() {
        int touched = 0;
        for (int at = offsets[0]; at < offsets[size]; at += CACHE_LINE) {
            touched += bytes[at];
        }
        for (int code = 0; code < size; code += CACHE_LINE / Integer.BYTES) {
            touched += offsets[code];
        }
        return touched;
    }
}
