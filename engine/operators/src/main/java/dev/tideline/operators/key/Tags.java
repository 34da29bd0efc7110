package dev.tideline.operators.key;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Hashing for key tables. It has nothing in common with RowHash, because the keys that reach one
 * reducer or lie in one partition were chosen for having similar RowHashes.
 */
final class Tags {
    private static final long GOLDEN = 0x9E3779B97F4A7C15L;
    private static final long SALT = 0x5851F42D4C957F2DL;
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private Tags() {}

    /** Mixes without losing anything: different numbers get different tags. */
    static void scramble(int[] numbers, int count) {
        for (int i = 0; i < count; i++) {
            int mixed = numbers[i] * 0x9E3779B1;
            numbers[i] = (mixed ^ mixed >>> 15) * 0x2C1B3C6D;
        }
    }

    static int combine(int tag, long word) {
        return finish(fold(word ^ tag * SALT));
    }

    static int of(byte[] bytes, int from, int to) {
        long hash = (to - from) * SALT;
        if (to - from < Long.BYTES) {
            return finish(fold(hash ^ shortWord(bytes, from, to)));
        }
        for (int at = from; at < to - Long.BYTES; at += Long.BYTES) {
            hash = fold(hash ^ (long) LONGS.get(bytes, at));
        }
        return finish(fold(hash ^ (long) LONGS.get(bytes, to - Long.BYTES)));
    }

    private static long shortWord(byte[] bytes, int from, int to) {
        if (from <= bytes.length - Long.BYTES) {
            return (long) LONGS.get(bytes, from) & ((1L << 8 * (to - from)) - 1);
        }
        long word = 0;
        for (int at = to - 1; at >= from; at--) {
            word = word << 8 | (bytes[at] & 0xFF);
        }
        return word;
    }

    private static long fold(long word) {
        return word * GOLDEN ^ Math.multiplyHigh(word, GOLDEN);
    }

    private static int finish(long hash) {
        return (int) (hash * SALT >>> 32);
    }
}
