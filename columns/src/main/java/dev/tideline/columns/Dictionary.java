package dev.tideline.columns;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * UTF-8 strings laid end to end; entry {@code i} spans {@code offsets[i]} to {@code offsets[i + 1]}.
 * Entries may repeat, may be unused, and are in no order. Consecutive vectors often share one
 * dictionary, so work done for each entry is worth remembering by the dictionary's identity.
 */
public record Dictionary(byte[] bytes, int[] offsets, int size) {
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
}
