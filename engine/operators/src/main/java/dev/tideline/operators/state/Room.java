package dev.tideline.operators.state;

import dev.tideline.columns.Cancellation;
import dev.tideline.columns.Headroom;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import java.util.Arrays;

/** Arrays that start empty, so that an operator costs nothing until rows come, and double as needed. */
public final class Room {
    public static final int[] NO_INTS = {};
    public static final long[] NO_LONGS = {};
    public static final boolean[] NO_BOOLEANS = {};
    public static final byte[] NO_BYTES = {};
    public static final double[] NO_DOUBLES = {};

    private static final int MAX_LENGTH = Integer.MAX_VALUE - 16;

    private Room() {}

    public static int[] ensure(int[] array, long length) {
        return length <= array.length ? array : Arrays.copyOf(array, grown(array.length, length));
    }

    public static long[] ensure(long[] array, long length) {
        return length <= array.length ? array : Arrays.copyOf(array, grown(array.length, length));
    }

    public static boolean[] ensure(boolean[] array, long length) {
        return length <= array.length ? array : Arrays.copyOf(array, grown(array.length, length));
    }

    public static byte[] ensure(byte[] array, long length) {
        return length <= array.length ? array : Headroom.grow(array, checked(length));
    }

    public static double[] ensure(double[] array, long length) {
        return length <= array.length ? array : Arrays.copyOf(array, grown(array.length, length));
    }

    /** The numbers {@code from, from + 1, ...}. */
    public static int[] sequence(int from, int count) {
        int[] numbers = new int[count];
        for (int i = 0; i < count; i++) {
            numbers[i] = from + i;
        }
        return numbers;
    }

    public static SqlException exhausted() {
        return new SqlException(
                SqlState.RESOURCE_LIMIT,
                "One step of the query holds more than a single node can index. Filter earlier.");
    }

    private static int grown(int length, long needed) {
        return Math.clamp(2L * length, checked(needed), MAX_LENGTH);
    }

    private static int checked(long needed) {
        if (needed > MAX_LENGTH) {
            throw exhausted();
        }
        Cancellation.checkBeforeAllocating();
        return (int) needed;
    }
}
