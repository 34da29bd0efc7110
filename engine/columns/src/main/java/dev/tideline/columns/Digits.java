package dev.tideline.columns;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Writes digits eight at a time. Each method returns where its text ends, and may spoil the eight bytes after that. */
public final class Digits {
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private static final long EIGHT_DIGITS = 100_000_000;

    /** "00000000", "00:00:00", "-00-0000" and ".0000000". */
    private static final long ZEROS = 0x3030_3030_3030_3030L;

    private static final long CLOCK_ZEROS = 0x3030_3A30_303A_3030L;
    private static final long MONTH_AND_DAY_ZEROS = 0x2D30_302D_3030_3030L;
    private static final long POINT_AND_ZEROS = 0x2E30_3030_3030_3030L;

    private Digits() {}

    /** A number that is not negative, padded with zeros to the width. */
    public static int number(byte[] out, int at, long number, int width) {
        return number >= EIGHT_DIGITS || width > Long.BYTES
                ? longNumber(out, at, number, width)
                : shortNumber(out, at, number, width);
    }

    /** A minus, if the number is negative. */
    public static int sign(byte[] out, int at, long number) {
        out[at] = '-';
        return at + (int) (number >>> 63);
    }

    /** A point and the digits after it, without trailing zeros. Nothing for zero. */
    public static int millionths(byte[] out, int at, long fraction) {
        long digits = spread(fraction * 10);
        LONG.set(out, at, digits | POINT_AND_ZEROS);
        return at + Long.BYTES - Long.numberOfTrailingZeros(digits) / Byte.SIZE;
    }

    /** YYYY-MM-DD. */
    public static int date(byte[] out, int at, int year, int month, int day) {
        long digits = spread(year * 10_000L + month * 100L + day);
        INT.set(out, at, (int) ((digits | ZEROS) >>> Integer.SIZE));
        LONG.set(out, at + 4, ((digits & 0xFFFF_0000L) << 24) | ((digits & 0xFFFF) << 16) | MONTH_AND_DAY_ZEROS);
        return at + 10;
    }

    /** HH:MM:SS. */
    public static int clock(byte[] out, int at, int second) {
        LONG.set(out, at, spread(second / 3600 * 1_000_000L + second / 60 % 60 * 1000L + second % 60) | CLOCK_ZEROS);
        return at + Long.BYTES;
    }

    public static int uuid(byte[] out, int at, long high, long low) {
        LONG.set(out, at, hexadecimal((int) (high >>> Integer.SIZE)));
        int end = twoGroups(out, twoGroups(out, at + Long.BYTES, (int) high), (int) (low >>> Integer.SIZE));
        LONG.set(out, end, hexadecimal((int) low));
        return end + Long.BYTES;
    }

    private static int twoGroups(byte[] out, int at, int number) {
        long digits = hexadecimal(number);
        out[at] = '-';
        INT.set(out, at + 1, (int) (digits >>> Integer.SIZE));
        out[at + 5] = '-';
        INT.set(out, at + 6, (int) digits);
        return at + 10;
    }

    private static int longNumber(byte[] out, int at, long number, int width) {
        int end = number(out, at, number / EIGHT_DIGITS, Math.max(1, width - Long.BYTES));
        LONG.set(out, end, spread(number % EIGHT_DIGITS) | ZEROS);
        return end + Long.BYTES;
    }

    private static int shortNumber(byte[] out, int at, long number, int width) {
        long digits = spread(number);
        int unwanted = Math.min(Long.numberOfLeadingZeros(digits) / Byte.SIZE, Long.BYTES - width);
        LONG.set(out, at, (digits | ZEROS) << (unwanted * Byte.SIZE));
        return at + Long.BYTES - unwanted;
    }

    private static long hexadecimal(int number) {
        long digits = Long.expand(number, 0x0F0F_0F0F_0F0F_0F0FL);
        long letters = ((digits + 0x0606_0606_0606_0606L) >>> 4) & 0x0101_0101_0101_0101L;
        return digits + ZEROS + letters * ('a' - '9' - 1);
    }

    /**
     * One decimal digit in each byte. It halves the number, then both halves at once, then all four
     * quarters, dividing by multiplying. A loop over the digits would mispredict on their count.
     */
    private static long spread(long number) {
        long halves = ((number / 10_000) << 32) | (number % 10_000);
        long hundreds = ((halves * 10_486) >>> 20) & 0x0000_007F_0000_007FL;
        long quarters = (hundreds << 16) | (halves - hundreds * 100);
        long tens = ((quarters * 103) >>> 10) & 0x000F_000F_000F_000FL;
        return (tens << 8) | (quarters - tens * 10);
    }
}
