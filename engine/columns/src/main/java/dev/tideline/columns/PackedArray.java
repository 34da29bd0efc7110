package dev.tideline.columns;

import java.math.BigInteger;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The values of arrays. An array is its elements laid end to end, each in a form that shows where it ends and that sorts as
 * the element does, with NULL last. So arrays sort as their bytes do, and joining two is joining their bytes.
 *
 * <pre>
 * NULL     0x7F
 * a long   'N' plus its number of digits, or if it is negative 'M' minus that; then six bits to a digit, from '0' up
 * a double the long that sorts as it does
 * wide     '#', then the high and the low word as longs
 * a text   '"', its bytes with 1 and 2 written as 2 2 and 2 3, and then 1
 * </pre>
 */
public final class PackedArray {
    public static final Utf8Span EMPTY = Utf8Span.of("");

    private static final byte NULL = 0x7F;
    private static final byte TEXT = '"';
    private static final byte WIDE = '#';
    private static final byte NEGATIVE = 'M';
    private static final byte POSITIVE = 'N';
    private static final byte END = 1;
    private static final byte ESCAPE = 2;
    private static final int DIGIT_BITS = 6;

    private static final long ONES = 0x0101010101010101L;

    /** By an element's first byte, its length, or zero if that does not show it. */
    private static final byte[] LENGTHS = new byte[256];

    static {
        LENGTHS[NULL] = 1;
        for (int digits = 0; digits <= Math.ceilDiv(Long.SIZE, DIGIT_BITS); digits++) {
            LENGTHS[NEGATIVE - digits] = (byte) (1 + digits);
            LENGTHS[POSITIVE + digits] = (byte) (1 + digits);
        }
    }

    private PackedArray() {}

    public static Utf8Span of(Iterable<? extends @Nullable Object> values) {
        ByteBuilder out = new ByteBuilder();
        for (Object value : values) {
            add(out, value);
        }
        return out.span();
    }

    /** The array of some rows of a vector. */
    public static Utf8Span of(Vector values, int from, int to) {
        ByteBuilder out = new ByteBuilder();
        for (int row = from; row < to; row++) {
            add(out, values instanceof TextVector && !values.isNull(row) ? Utf8Span.of(values, row) : values.get(row));
        }
        return out.span();
    }

    /** The array of one element. */
    public static Utf8Span just(@Nullable Object value) {
        ByteBuilder out = new ByteBuilder();
        add(out, value);
        return out.span();
    }

    /** Takes what {@link VectorBuilder#add(Object)} takes. */
    public static void add(ByteBuilder out, @Nullable Object value) {
        switch (value) {
            case null -> out.int8(NULL);
            case Long number -> addLong(out, number);
            case Double number -> addLong(out, ordered(Double.doubleToLongBits(number)));
            case BigInteger number -> {
                addLong(out.int8(WIDE), number.shiftRight(Long.SIZE).longValue());
                addLong(out, number.longValue() ^ Long.MIN_VALUE);
            }
            case Utf8Span text -> addText(out, text);
            default -> addText(out, Utf8Span.of((String) value));
        }
    }

    /** Each element, as an array of just that. */
    public static List<Utf8Span> split(Utf8Span array) {
        int count = count(array);
        int[] starts = Headroom.allocate((long) Integer.BYTES * count, () -> new int[count + 1]);
        starts[0] = array.from();
        for (int index = 0; index < count; index++) {
            starts[index + 1] = next(array.bytes(), starts[index]);
        }
        return new ComputedList<>(count, index -> array.part(starts[index], starts[index + 1]));
    }

    public static Utf8Span join(List<Utf8Span> arrays) {
        ByteBuilder out = new ByteBuilder();
        arrays.forEach(out::add);
        return out.span();
    }

    public static Vector elements(Utf8Span array, Type element) {
        VectorBuilder out = new VectorBuilder(element);
        for (int at = array.from(); at < array.to(); ) {
            at = read(array.bytes(), at, element.layout(), out);
        }
        return out.build();
    }

    public static int count(Utf8Span array) {
        int count = 0;
        for (int at = array.from(); at < array.to(); at = next(array.bytes(), at)) {
            count++;
        }
        return count;
    }

    /** Where the element after so many starts, or else the end. */
    public static int skip(Utf8Span array, long count) {
        int at = array.from();
        for (long left = count; left > 0 && at < array.to(); left--) {
            at = next(array.bytes(), at);
        }
        return at;
    }

    public static boolean isNull(byte[] bytes, int at) {
        return bytes[at] == NULL;
    }

    /** Where the element that starts here ends. */
    public static int next(byte[] bytes, int at) {
        int length = LENGTHS[bytes[at] & 0xFF];
        if (length > 0) {
            return at + length;
        }
        if (bytes[at] == WIDE) {
            return afterLong(bytes, afterLong(bytes, at + 1));
        }
        int end = endOrEscape(bytes, at + 1);
        while (bytes[end] != END) {
            end = endOrEscape(bytes, end + 2);
        }
        return end + 1;
    }

    private static int endOrEscape(byte[] bytes, int from) {
        int at = from;
        for (; at <= bytes.length - Long.BYTES; at += Long.BYTES) {
            long word = LittleEndian.getLong(bytes, at);
            long small = smallBytes(word);
            if (small != 0) {
                at += Long.numberOfTrailingZeros(small) >>> 3;
                break;
            }
        }
        while (bytes[at] != END && bytes[at] != ESCAPE) {
            at++;
        }
        return at;
    }

    /** The element that starts here, boxed, but a text as its bytes. */
    public static @Nullable Object get(byte[] bytes, int at, Type.Layout layout) {
        if (isNull(bytes, at)) {
            return null;
        }
        return switch (layout) {
            case LONG -> readLong(bytes, at);
            case DOUBLE -> Double.longBitsToDouble(ordered(readLong(bytes, at)));
            case WIDE ->
                WideVector.join(readLong(bytes, at + 1), readLong(bytes, afterLong(bytes, at + 1)) ^ Long.MIN_VALUE);
            case TEXT -> readText(bytes, at + 1);
        };
    }

    /** Adds the element that starts here, and gives where it ends. */
    public static int read(byte[] bytes, int at, Type.Layout layout, VectorBuilder out) {
        if (layout == Type.Layout.LONG && !isNull(bytes, at)) {
            out.addLong(readLong(bytes, at));
        } else {
            out.add(get(bytes, at, layout));
        }
        return next(bytes, at);
    }

    /** The array of its elements' keys, whose bytes are equal just when SQL holds the elements equal. */
    public static Utf8Span keys(Utf8Span array, Type element) {
        if (hasOwnKeys(element)) {
            return array;
        }
        Vector elements = elements(array, element);
        ByteBuilder out = new ByteBuilder();
        for (int index = 0; index < elements.size(); index++) {
            Object value = elements.get(index);
            add(
                    out,
                    value == null
                            ? null
                            : switch (element.key()) {
                                case OrderedKey.Itself _ -> (double) value + 0.0;
                                case OrderedKey.Derived derived ->
                                    derived.function().apply(value);
                                case OrderedKey.None _ -> throw element.noEquality();
                            });
        }
        return out.span();
    }

    /** Vectors of doubles know that the two zeros are equal, but bytes do not. */
    public static boolean hasOwnKeys(Type element) {
        return element.isItsOwnKey() && element.layout() != Type.Layout.DOUBLE;
    }

    static void addLong(ByteBuilder out, long value) {
        int digits = Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(value < 0 ? ~value : value), DIGIT_BITS);
        int first = value < 0 ? NEGATIVE - digits : POSITIVE + digits;
        if (digits < Long.BYTES) {
            long spread = (Long.expand(value, 63 * ONES) + '0' * ONES) << (56 - Byte.SIZE * digits);
            out.lowBytes((Long.reverseBytes(spread) & ~0xFFL) | first, 1 + digits);
            return;
        }
        out.int8(first);
        for (int shift = (digits - 1) * DIGIT_BITS; shift >= 0; shift -= DIGIT_BITS) {
            out.int8('0' + (int) (value >> shift & 63));
        }
    }

    /** The element that starts here, which is a long and not NULL. */
    public static long readLong(byte[] bytes, int at) {
        int digits = LENGTHS[bytes[at] & 0xFF] - 1;
        return digits < Long.BYTES && at <= bytes.length - Long.BYTES
                ? decoded(Long.reverseBytes(LittleEndian.getLong(bytes, at)), digits)
                : readByDigit(bytes, at);
    }

    /** Takes all digits at once, since a branch on their number is hard to foresee. */
    private static long decoded(long word, int digits) {
        long sign = ((word >> 56) - POSITIVE) >> 63;
        long bits = Long.compress((word >>> (56 - Byte.SIZE * digits)) - '0' * ONES, 63 * ONES);
        return sign ^ ((sign ^ bits) & ((1L << (DIGIT_BITS * digits)) - 1));
    }

    private static long readByDigit(byte[] bytes, int at) {
        long value = bytes[at] < POSITIVE ? -1 : 0;
        for (int digit = at + 1, end = afterLong(bytes, at); digit < end; digit++) {
            value = value << DIGIT_BITS | (bytes[digit] - '0');
        }
        return value;
    }

    static int afterLong(byte[] bytes, int at) {
        return at + LENGTHS[bytes[at] & 0xFF];
    }

    private static void addText(ByteBuilder out, Utf8Span text) {
        byte[] bytes = text.bytes();
        int copied = text.from();
        out.int8(TEXT);
        for (int at = copied; at < text.to(); at++) {
            if (bytes[at] == END || bytes[at] == ESCAPE) {
                out.add(bytes, copied, at).int8(ESCAPE).int8(bytes[at] + 1);
                copied = at + 1;
            }
        }
        out.add(bytes, copied, text.to()).int8(END);
    }

    /** Writes the element that starts here, which is a text and not NULL, as a row. Gives where it ends. */
    static int copyText(byte[] bytes, int at, TextWriter out) {
        if (at < bytes.length - Long.BYTES) {
            long word = LittleEndian.getLong(bytes, at + 1);
            int length = Long.numberOfTrailingZeros(smallBytes(word)) >>> 3;
            if (bytes[at + 1 + length] == END) {
                out.appendLowBytes(word, length);
                out.endRow();
                return at + length + 2;
            }
        }
        return copyLongText(bytes, at, out);
    }

    /** The lowest bit that it sets is in the first byte that is at most an escape. */
    private static long smallBytes(long word) {
        return (word - (ESCAPE + 1) * ONES) & ~word & TextView.TOPS;
    }

    private static int copyLongText(byte[] bytes, int at, TextWriter out) {
        int end = endOrEscape(bytes, at + 1);
        out.append(bytes, at + 1, end);
        while (bytes[end] != END) {
            out.appendCodePoint(bytes[end + 1] - 1);
            int from = end + 2;
            end = endOrEscape(bytes, from);
            out.append(bytes, from, end);
        }
        out.endRow();
        return end + 1;
    }

    private static Utf8Span readText(byte[] bytes, int from) {
        int at = endOrEscape(bytes, from);
        if (bytes[at] == END) {
            return new Utf8Span(bytes, from, at);
        }
        ByteBuilder out = new ByteBuilder().add(bytes, from, at);
        for (; bytes[at] != END; at++) {
            out.int8(bytes[at] == ESCAPE ? bytes[++at] - 1 : bytes[at]);
        }
        return out.span();
    }

    /** Its own inverse. */
    private static long ordered(long bits) {
        return bits ^ (bits >> 63 >>> 1);
    }
}
