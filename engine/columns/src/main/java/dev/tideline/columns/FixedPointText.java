package dev.tideline.columns;

import static dev.tideline.columns.FixedPoints.DIGITS;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Between {@link FixedPoints} and the texts that {@link Numerics} packs, with no object for a number. */
final class FixedPointText {
    private static final int ALL_DIGITS = 3 * DIGITS;
    private static final long ZEROS = 0x3030303030303030L;
    private static final long EIGHT_DIGITS = 100_000_000;

    private FixedPointText() {}

    static Dictionary write(FixedPoints numbers) {
        int[] offsets = new int[numbers.size() + 1];
        byte[] bytes = new byte[Numerics.USUAL_PACKED_BYTES * numbers.size() + 2 * ALL_DIGITS];
        byte[] digits = new byte[ALL_DIGITS];
        for (int row = 0; row < numbers.size(); row++) {
            if (bytes.length - offsets[row] < 2 * ALL_DIGITS) {
                bytes = Arrays.copyOf(bytes, 2 * bytes.length);
            }
            offsets[row + 1] = write(numbers, row, digits, bytes, offsets[row]);
        }
        return new Dictionary(bytes, offsets, numbers.size());
    }

    /** Returns where the text ends. */
    private static int write(FixedPoints numbers, int row, byte[] digits, byte[] out, int start) {
        int firstPlace = numbers.whole[row] != 0 ? 0 : numbers.upper[row] != 0 ? 1 : 2;
        int lastPlace = numbers.lower[row] != 0 ? 2 : numbers.upper[row] != 0 ? 1 : 0;
        if (firstPlace > lastPlace) {
            out[start] = Numerics.ZERO_LETTER;
            return start + 1;
        }
        boolean negative = numbers.sign(row) < 0;
        for (int place = firstPlace; place <= lastPlace; place++) {
            spell(Math.abs(numbers.digit(row, place)), digits, place * DIGITS);
        }
        int from = (firstPlace + 1) * DIGITS - digitsIn(Math.abs(numbers.digit(row, firstPlace)));
        int to = (lastPlace + 1) * DIGITS;
        while (digits[to - 1] == '0') {
            to--;
        }
        int magnitude = DIGITS - 1 - from;
        int exponent = Numerics.EXPONENT_BIAS + (negative ? -magnitude : magnitude);
        out[start] = (byte) (negative ? Numerics.NEGATIVE : Numerics.POSITIVE);
        for (int at = 1; at < Numerics.FIRST_DIGIT; at++) {
            out[start + at] = (byte) ('0' + (exponent >> (6 * (Numerics.FIRST_DIGIT - 1 - at)) & 63));
        }
        int end = start + Numerics.FIRST_DIGIT + to - from;
        System.arraycopy(digits, from, out, start + Numerics.FIRST_DIGIT, to - from);
        if (!negative) {
            return end;
        }
        for (int at = start + Numerics.FIRST_DIGIT; at < end; at++) {
            out[at] = (byte) ('0' + '9' - out[at]);
        }
        out[end] = Numerics.END;
        return end + 1;
    }

    static int digitsIn(long value) {
        int guess = ((Long.SIZE - Long.numberOfLeadingZeros(value)) * 1233) >> 12;
        return value >= FixedPoints.powerOfTen(guess) ? guess + 1 : guess;
    }

    /** Writes all eighteen digits. */
    private static void spell(long value, byte[] out, int at) {
        long leading = value / EIGHT_DIGITS;
        int top = (int) (leading / EIGHT_DIGITS);
        out[at] = (byte) ('0' + top / 10);
        out[at + 1] = (byte) ('0' + top % 10);
        LittleEndian.putLong(out, at + 2, eightDigits(leading - top * EIGHT_DIGITS));
        LittleEndian.putLong(out, at + 10, eightDigits(value - leading * EIGHT_DIGITS));
    }

    /** Halves the number three times over, with all the pieces side by side in one word. */
    private static long eightDigits(long value) {
        long fours = value / 10_000 | value % 10_000 << 32;
        long hundreds = (fours * 10_486) >>> 20 & 0x7F_0000_007FL;
        long twos = hundreds | (fours - 100 * hundreds) << 16;
        long tens = (twos * 103) >>> 10 & 0x000F_000F_000F_000FL;
        return tens | (twos - 10 * tens) << 8 | ZEROS;
    }

    /** Null if a number has digits outside the range. */
    static @Nullable FixedPoints read(TextVector packed) {
        FixedPoints numbers = new FixedPoints(packed.size());
        byte[] bytes = packed.dictionary().bytes();
        int[] offsets = packed.dictionary().offsets();
        for (int row = 0; row < packed.size(); row++) {
            int code = packed.codes()[row];
            if (!packed.isNull(row) && !read(bytes, offsets[code], offsets[code + 1], numbers, row)) {
                return null;
            }
        }
        return numbers;
    }

    private static boolean read(byte[] bytes, int from, int to, FixedPoints numbers, int row) {
        if (bytes[from] == Numerics.ZERO_LETTER) {
            return true;
        }
        boolean negative = bytes[from] == Numerics.NEGATIVE;
        int exponent = 0;
        for (int at = 1; at < Numerics.FIRST_DIGIT; at++) {
            exponent = exponent << 6 | bytes[from + at] - '0';
        }
        int at = from + Numerics.FIRST_DIGIT;
        int end = negative ? to - 1 : to;
        // Counting from the first of all the digits that a number can have.
        int position = DIGITS - 1 - (negative ? Numerics.EXPONENT_BIAS - exponent : exponent - Numerics.EXPONENT_BIAS);
        if (position < 0 || position + end - at > ALL_DIGITS) {
            return false;
        }
        while (at < end) {
            int place = position / DIGITS;
            int room = (place + 1) * DIGITS - position;
            int count = Math.min(room, end - at);
            long value = 0;
            for (int stop = at + count; at < stop; at++) {
                value = 10 * value + (negative ? bytes[at] - '9' : bytes[at] - '0');
            }
            (place == 0 ? numbers.whole : place == 1 ? numbers.upper : numbers.lower)[row] =
                    value * FixedPoints.powerOfTen(room - count);
            position += count;
        }
        return true;
    }
}
