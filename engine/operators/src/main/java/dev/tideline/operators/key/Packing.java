package dev.tideline.operators.key;

import dev.tideline.columns.LongVector;
import java.util.Arrays;

/**
 * Packs keys whose words lie in known ranges into one unsigned int, as the digits of a number. Each
 * word's digit is its distance from the start of its range, with one more digit for NULL if needed.
 */
record Packing(Range[] ranges) {
    static final long MAX_CODES = 1L << 32;

    /** The {@code span} values from {@code start} on. */
    record Range(long start, long span, boolean nullable) {
        /** The range of two vectors together. Its span is capped just above what can be packed. */
        static Range of(LongVector first, LongVector second, int secondCount) {
            long[] bounds = {Long.MAX_VALUE, Long.MIN_VALUE};
            boolean nullable = widen(bounds, first, first.size()) | widen(bounds, second, secondCount);
            if (bounds[0] > bounds[1]) {
                return new Range(0, 1, nullable);
            }
            long distance = bounds[1] - bounds[0];
            return new Range(bounds[0], 1 + (distance < 0 ? MAX_CODES : Math.min(distance, MAX_CODES)), nullable);
        }

        long digits() {
            return nullable ? span + 1 : span;
        }

        /** Longer by this many eighths at each end, though keys that are not negative are expected to stay so. */
        Range withSlack(int eighths) {
            long above = (span * eighths + 7) / 8;
            long below = start >= 0 ? Math.min(start, above) : above;
            return new Range(start - below, below + span + above, nullable);
        }

        private static boolean widen(long[] bounds, LongVector vector, int count) {
            long[] values = vector.values();
            boolean[] nulls = vector.nulls();
            long least = bounds[0];
            long greatest = bounds[1];
            for (int row = 0; row < count; row++) {
                if (nulls == null || !nulls[row]) {
                    least = Math.min(least, values[row]);
                    greatest = Math.max(greatest, values[row]);
                }
            }
            bounds[0] = least;
            bounds[1] = greatest;
            return nulls != null;
        }
    }

    Packing withSlack(int eighths) {
        Range[] longer = new Range[ranges.length];
        for (int word = 0; word < ranges.length; word++) {
            longer[word] = ranges[word].withSlack(eighths);
        }
        return new Packing(longer);
    }

    /** How many different codes there can be. */
    double codes() {
        double product = 1;
        for (Range range : ranges) {
            product *= range.digits();
        }
        return product;
    }

    /** Returns whether every row fits. The code of a row that does not is arbitrary. */
    boolean pack(LongVector[] words, int count, int[] codes) {
        Arrays.fill(codes, 0, count, 0);
        long signs = 0;
        for (int word = 0; word < ranges.length; word++) {
            signs |= words[word].nulls() == null
                    ? addDigits(ranges[word], words[word].values(), count, codes)
                    : addDigits(ranges[word], words[word].values(), words[word].nulls(), count, codes);
        }
        return signs >= 0;
    }

    /** Writes ABSENT for each row that does not fit. */
    void rejectMisfits(LongVector[] words, int count, int[] groups) {
        for (int word = 0; word < ranges.length; word++) {
            long[] values = words[word].values();
            boolean[] nulls = words[word].nulls();
            long start = ranges[word].start;
            long last = ranges[word].span - 1;
            long nullSign = ranges[word].nullable ? 0 : -1;
            for (int row = 0; row < count; row++) {
                long digit = values[row] - start;
                long sign = nulls != null && nulls[row] ? nullSign : digit | (last - digit);
                groups[row] |= (int) (sign >> 63);
            }
        }
    }

    /** Returns a negative number if a value is out of range. */
    private static long addDigits(Range range, long[] values, int count, int[] codes) {
        long start = range.start;
        long last = range.span - 1;
        int radix = (int) range.digits();
        long signs = 0;
        for (int row = 0; row < count; row++) {
            long digit = values[row] - start;
            signs |= digit | (last - digit);
            codes[row] = codes[row] * radix + (int) digit;
        }
        return signs;
    }

    private static long addDigits(Range range, long[] values, boolean[] nulls, int count, int[] codes) {
        long start = range.start;
        long last = range.span - 1;
        long nullSign = range.nullable ? 0 : -1;
        int radix = (int) range.digits();
        long signs = 0;
        for (int row = 0; row < count; row++) {
            long digit = nulls[row] ? range.span : values[row] - start;
            signs |= nulls[row] ? nullSign : digit | (last - digit);
            codes[row] = codes[row] * radix + (int) digit;
        }
        return signs;
    }
}
