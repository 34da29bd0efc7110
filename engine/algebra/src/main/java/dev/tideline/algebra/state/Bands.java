package dev.tideline.algebra.state;

import dev.tideline.algebra.fold.Sums;
import dev.tideline.columns.Batch;
import dev.tideline.columns.FixedPointMath;
import dev.tideline.columns.FixedPoints;
import dev.tideline.columns.LittleEndian;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.Scratchpad;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.TextWriter;
import dev.tideline.columns.Vector;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * Exact sums of numbers of any size. Exponents are cut into bands of 64, and a group has a slot only
 * for the bands that it has met, so this is a map of sums. It costs nothing until it is used.
 */
final class Bands {
    // NaNs and infinities are counted in bands that no exponent reaches.
    private static final int NAN = 100;
    private static final int POSITIVE_INFINITY = 101;
    private static final int NEGATIVE_INFINITY = 102;

    private static final int DECIMAL_DIGITS = FixedPoints.DIGITS;
    private static final BigInteger DECIMAL_BAND = BigInteger.TEN.pow(DECIMAL_DIGITS);

    private static final int NO_SLOT = 0;
    private static final int LIKELY_PER_GROUP = 4;
    private static final int DIGITS = 2;
    private static final int PLACES = 1 + FixedPoints.MOST_SCALE / DECIMAL_DIGITS;

    /** In an exported number, a character from here on has six of its bits, and a lesser one the last five. */
    private static final int CONTINUES = 0x40;

    private static final int ENDS = 0x20;
    private static final long ONES = 0x0101010101010101L;
    private static final long DIGIT_BITS = (CONTINUES - 1) * ONES;

    private final Words sums = new Words(Sums.SHIFTED);
    private int[] firstSlots = {};
    /** For each group, a slot for each remainder of a band. Which band a value needs cannot be predicted, nor so a walk of the list. */
    private int[] likelySlots = {};

    private int[] nextSlots = new int[1];
    private int[] bands = new int[1];
    private int slots = 1;

    private int[] pendingSlots = {};
    private long[] pendingValues = {};
    private long[] pendingShifts = {};
    private int pending;

    /** Adds {@code value * 2^exponent}, which counts from the next {@link #flush}. */
    void add(int group, long value, int exponent) {
        if (pending == Batch.USUAL_ROWS) {
            flush();
        } else if (pending == pendingSlots.length) {
            int length = Math.max(16, 2 * pending);
            pendingSlots = Arrays.copyOf(pendingSlots, length);
            pendingValues = Arrays.copyOf(pendingValues, length);
            pendingShifts = Arrays.copyOf(pendingShifts, length);
        }
        pendingSlots[pending] = slot(group, exponent >> 6);
        pendingValues[pending] = value;
        pendingShifts[pending++] = exponent;
    }

    void add(int group, double value) {
        if (Double.isFinite(value)) {
            add(group, significand(value), exponent(value));
        } else {
            add(group, 1, 64 * (Double.isNaN(value) ? NAN : value > 0 ? POSITIVE_INFINITY : NEGATIVE_INFINITY));
        }
    }

    /** Here a band is 18 decimal digits, so only {@link #decimal} can read the total. Every part has the value's sign. */
    void add(int group, BigDecimal value) {

        int band = Math.floorDiv(-value.scale(), DECIMAL_DIGITS);
        BigInteger rest = value.setScale(-band * DECIMAL_DIGITS).unscaledValue();
        for (; rest.bitLength() >= Long.SIZE; band++) {
            BigInteger[] division = rest.divideAndRemainder(DECIMAL_BAND);
            add(group, division[1].longValue(), 64 * band);
            rest = division[0];
        }
        add(group, rest.longValue(), 64 * band);
    }

    /** Adds a number to each group, a digit at a time, since each digit is one of those bands. They count at once. */
    void add(int[] groups, FixedPoints numbers) {
        int count = numbers.size();
        int[] itsSlots = new int[count];
        for (int place = 0; place < PLACES; place++) {
            LongVector digits = numbers.digits(place);
            if (!digits.isAllZero()) {
                findSlots(groups, count, -place, itsSlots);
                sums.add(itsSlots, count, List.of(digits, LongVector.repeated(0, count)));
            }
        }
    }

    /** Adds {@code value * 2^exponent} for each row that is not NULL. They count at once. */
    void add(int[] groups, LongVector values, long[] exponents) {
        int count = values.size();
        try (Scratchpad scratchpad = Scratchpad.open()) {
            int[] itsSlots = scratchpad.ints(count);
            for (int row = 0; row < count; row++) {
                itsSlots[row] = values.isNull(row) ? NO_SLOT : likelySlot(groups[row], (int) exponents[row] >> 6);
            }
            sums.ensureGroups(slots);
            sums.add(itsSlots, count, List.of(values, new LongVector(exponents, null, count)));
        }
    }

    private int likelySlot(int group, int band) {
        int at = Math.multiplyExact(group, LIKELY_PER_GROUP) + (band & LIKELY_PER_GROUP - 1);
        if (at >= likelySlots.length) {
            likelySlots = Arrays.copyOf(likelySlots, Math.max(at + 1, 2 * likelySlots.length));
        }
        int slot = likelySlots[at];
        return slot != NO_SLOT && bands[slot] == band ? slot : (likelySlots[at] = slot(group, band));
    }

    private void findSlots(int[] groups, int count, int band, int[] found) {
        for (int row = 0; row < count; row++) {
            found[row] = row > 0 && groups[row] == groups[row - 1] ? found[row - 1] : slot(groups[row], band);
        }
    }

    BigDecimal decimal(int group) {
        BigDecimal total = BigDecimal.ZERO;
        for (int slot = firstSlot(group); slot != NO_SLOT; slot = nextSlots[slot]) {
            total = total.add(new BigDecimal(Total.integer(sums, slot, DIGITS), -bands[slot] * DECIMAL_DIGITS));
        }
        return total;
    }

    /** The same as {@link #decimal} for many groups. Null if a total has too many digits. */
    FixedPoints decimals(int[] groups, int count) {
        long[][] high = new long[PLACES][count];
        long[][] low = new long[PLACES][count];
        for (int i = 0; i < count; i++) {
            for (int slot = firstSlot(groups[i]); slot != NO_SLOT; slot = nextSlots[slot]) {
                int place = -bands[slot];
                if (place < 0 || place >= PLACES || sums.get(slot, DIGITS) >> 1 != 0) {
                    return null;
                }
                low[place][i] = sums.get(slot, 0);
                high[place][i] = sums.get(slot, 1);
            }
        }
        FixedPoints totals = new FixedPoints(count);
        for (int place = 0; place < PLACES && totals != null; place++) {
            FixedPoints part = FixedPointMath.ofTotals(high[place], low[place], place);
            totals = part == null ? null : FixedPointMath.add(totals, part, false);
        }
        return totals;
    }

    void flush() {
        if (pending == 0) {
            return;
        }
        sums.add(
                pendingSlots,
                pending,
                List.of(new LongVector(pendingValues, null, pending), new LongVector(pendingShifts, null, pending)));
        pending = 0;
    }

    /** A finite double is its signed significand times two to its exponent. */
    static long significand(double value) {
        return (long) Math.scalb(value, -exponent(value));
    }

    static int exponent(double value) {
        return Math.max(Math.getExponent(value), Double.MIN_EXPONENT) - 52;
    }

    boolean isEmpty(int group) {
        return firstSlot(group) == NO_SLOT;
    }

    Dyadic exact(int group) {
        Dyadic total = Dyadic.ZERO;
        for (int slot = firstSlot(group); slot != NO_SLOT; slot = nextSlots[slot]) {
            if (bands[slot] < NAN) {
                total = total.plus(new Dyadic(Total.integer(sums, slot, DIGITS), 64 * bands[slot]));
            }
        }
        return total;
    }

    double nonFinite(int group) {
        double total = 0;
        for (int slot = firstSlot(group); slot != NO_SLOT; slot = nextSlots[slot]) {
            total += switch (bands[slot]) {
                case NAN -> Double.NaN;
                case POSITIVE_INFINITY -> Double.POSITIVE_INFINITY;
                case NEGATIVE_INFINITY -> Double.NEGATIVE_INFINITY;
                default -> 0;
            };
        }
        return Double.isNaN(total) ? Double.NaN : total; // The sign of a computed NaN depends on the order.
    }

    /** For each group, NULL or a text that lists each band and its words. */
    Vector export(int[] groups, int count) {
        if (slots == 1) {
            return TextVector.allNull(count);
        }
        TextWriter texts = new TextWriter(count, 4 * Long.BYTES * Math.min(count, slots));
        boolean[] nulls = new boolean[count];
        for (int i = 0; i < count; i++) {
            nulls[i] = isEmpty(groups[i]);
            for (int slot = firstSlot(groups[i]); slot != NO_SLOT; slot = nextSlots[slot]) {
                write(bands[slot], texts);
                for (int word = 0; word < sums.width(); word++) {
                    write(sums.get(slot, word), texts);
                }
            }
            texts.endRow();
        }
        return TextVector.oneForEachRow(texts.build(), nulls);
    }

    /** In ASCII, from the lowest bits up, with the sign as the lowest of all. */
    static void write(long number, TextWriter out) {
        long rest = number << 1 ^ number >> 63;

        int continuing = (Long.SIZE - Long.numberOfLeadingZeros(rest)) / 6;
        if (continuing >= Long.BYTES) {
            out.appendLowBytes(Long.expand(rest, DIGIT_BITS) | CONTINUES * ONES, Long.BYTES);
            rest >>>= 6 * Long.BYTES;
            continuing -= Long.BYTES;
        }
        long last = 1L << Byte.SIZE * continuing;
        out.appendLowBytes(Long.expand(rest, DIGIT_BITS) | CONTINUES * ONES & last - 1 | ENDS * last, continuing + 1);
    }

    void merge(int[] groups, int count, Vector exported) {
        TextVector texts = (TextVector) exported;
        if (texts.isSharedNulls()) {
            return;
        }
        int[] itsSlots = new int[count];
        long[][] words = new long[sums.width()][count];
        int read = 0;
        for (int row = 0; row < count; row++) {
            int code = texts.codes()[row];
            ByteBuffer text = ByteBuffer.wrap(
                    texts.dictionary().bytes(),
                    texts.dictionary().offsets()[code],
                    texts.isNull(row) ? 0 : texts.dictionary().length(code));
            while (text.hasRemaining()) {
                if (read == count) {
                    mergeStates(itsSlots, read, words);
                    read = 0;
                }
                itsSlots[read] = slot(groups[row], (int) read(text));
                for (long[] word : words) {
                    word[read] = read(text);
                }
                read++;
            }
        }
        mergeStates(itsSlots, read, words);
    }

    private void mergeStates(int[] itsSlots, int count, long[][] words) {
        sums.merge(
                itsSlots,
                count,
                Stream.of(words)
                        .<Vector>map(word -> new LongVector(word, null, count))
                        .toList());
    }

    static long read(ByteBuffer text) {
        long bits = 0;
        int shift = 0;
        for (byte[] bytes = text.array(); text.position() <= bytes.length - Long.BYTES; shift += 6 * Long.BYTES) {
            long word = LittleEndian.getLong(bytes, text.position());
            int continuing = Long.numberOfTrailingZeros(~word & CONTINUES * ONES) / Byte.SIZE;
            bits |= (Long.compress(word, DIGIT_BITS) & ((long) ENDS << 6 * continuing) - 1) << shift;
            text.position(text.position() + Math.min(continuing + 1, Long.BYTES));
            if (continuing < Long.BYTES) {
                return bits >>> 1 ^ -(bits & 1);
            }
        }
        for (; ; shift += 6) {
            int character = text.get();
            bits |= (long) (character & (character < CONTINUES ? ENDS : CONTINUES) - 1) << shift;
            if (character < CONTINUES) {
                return bits >>> 1 ^ -(bits & 1);
            }
        }
    }

    long retainedBytes() {
        return sums.retainedBytes()
                + 4L * (firstSlots.length + likelySlots.length)
                + 8L * bands.length
                + 20L * pendingSlots.length;
    }

    private int firstSlot(int group) {
        return group < firstSlots.length ? firstSlots[group] : NO_SLOT;
    }

    private int slot(int group, int band) {
        for (int slot = firstSlot(group); slot != NO_SLOT; slot = nextSlots[slot]) {
            if (bands[slot] == band) {
                return slot;
            }
        }
        if (group >= firstSlots.length) {
            firstSlots = Arrays.copyOf(firstSlots, Math.max(group + 1, 2 * firstSlots.length));
        }
        if (slots == bands.length) {
            bands = Arrays.copyOf(bands, 2 * slots);
            nextSlots = Arrays.copyOf(nextSlots, 2 * slots);
            sums.ensureGroups(2 * slots);
        }
        bands[slots] = band;
        nextSlots[slots] = firstSlots[group];
        firstSlots[group] = slots;
        return slots++;
    }
}
