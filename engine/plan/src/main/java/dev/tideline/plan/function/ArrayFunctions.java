package dev.tideline.plan.function;

import dev.tideline.columns.ByteBuilder;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.PackedArray;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.TextView;
import dev.tideline.columns.Type;
import dev.tideline.columns.Utf8Span;
import dev.tideline.columns.ValueTooLargeException;
import dev.tideline.columns.Vector;
import dev.tideline.columns.Zone;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Functions of arrays. Most work on the bytes of a {@link PackedArray}, whatever the type of its elements. */
public final class ArrayFunctions {
    private static final Utf8Span NULL = PackedArray.just(null);

    /** Up to so many pairs, comparing them all is quicker than hashing. */
    private static final int FEW_PAIRS = 256;

    private ArrayFunctions() {}

    /** Every argument is an element. */
    public static Utf8Span of(Arguments in) {
        if (in.size() == 1) {
            return in.asArray(0);
        }
        ByteBuilder out = new ByteBuilder();
        for (int index = 0; index < in.size(); index++) {
            out.add(in.asArray(index));
        }
        return out.span();
    }

    public static Utf8Span slice(Utf8Span array, long low, long high) {
        int from = PackedArray.skip(array, Math.max(low, 1) - 1);
        return array.part(from, Math.max(from, PackedArray.skip(array, high)));
    }

    /** An empty array has no dimension, and the others have only a first. */
    public static @Nullable Object ifItHas(long dimension, Utf8Span array, LongFunction<Object> ofLength) {
        return dimension == 1 && array.length() > 0 ? ofLength.apply(PackedArray.count(array)) : null;
    }

    /** Joins arrays and elements, in any order. A NULL array counts as empty, unless both arguments are that. */
    public static @Nullable Utf8Span join(Arguments in) {
        ByteBuilder out = new ByteBuilder();
        boolean any = false;
        for (int index = 0; index < in.size(); index++) {
            boolean isArray = in.type(index).isArray();
            if (!isArray || !in.isNull(index)) {
                any = true;
                out.add(isArray ? in.bytes(index) : in.asArray(index));
            }
        }
        return any ? out.span() : null;
    }

    /** The places of an element, which may be NULL, from some place on. */
    private static LongStream positions(Arguments in, long first) {
        Utf8Span wanted = PackedArray.keys(in.asArray(1), in.type(1));
        List<Utf8Span> keys = keys(in, 0);
        return LongStream.rangeClosed(Math.max(first, 1), keys.size())
                .filter(place -> keys.get((int) place - 1).equals(wanted));
    }

    public static Utf8Span positions(Arguments in) {
        ByteBuilder out = new ByteBuilder();
        positions(in, 1).forEach(place -> PackedArray.add(out, place));
        return out.span();
    }

    public static @Nullable Long position(Arguments in) {
        if (!in.isNull(0) && in.isNull(2)) {
            throw new SqlException(SqlState.NULL_NOT_ALLOWED, "initial position must not be null");
        }
        return in.isNull(0)
                ? null
                : positions(in, in.integer(2)).boxed().findFirst().orElse(null);
    }

    /** Puts the third argument in the place of the second, or if there is none, nothing. */
    public static @Nullable Utf8Span replace(Arguments in) {
        if (in.isNull(0)) {
            return null;
        }
        List<Utf8Span> elements = PackedArray.split(in.bytes(0));
        Utf8Span replacement = in.size() > 2 ? in.asArray(2) : PackedArray.EMPTY;
        Utf8Span wanted = PackedArray.keys(in.asArray(1), in.type(1));
        List<Utf8Span> keys = keys(in, 0);
        ByteBuilder out = new ByteBuilder();
        for (int index = 0; index < keys.size(); index++) {
            out.add(keys.get(index).equals(wanted) ? replacement : elements.get(index));
        }
        return out.span();
    }

    public static long contains(Arguments in) {
        List<Utf8Span> wanted = keys(in, 1);
        return Arguments.truth(
                !wanted.contains(NULL) && searchable(keys(in, 0), wanted).containsAll(wanted));
    }

    public static long overlaps(Arguments in) {
        List<Utf8Span> wanted = keys(in, 1);
        Collection<Utf8Span> held = searchable(keys(in, 0), wanted);
        return Arguments.truth(wanted.stream().anyMatch(key -> !key.equals(NULL) && held.contains(key)));
    }

    /**
     * {@code value operator ANY (array)}, in three-valued logic. The third argument has a bit for each outcome that the
     * operator accepts: 1 if the value is less, 2 if it is equal, and 4 if it is greater.
     */
    public static @Nullable Long any(Arguments in) {
        if (in.isNull(1)) {
            return null;
        }
        Utf8Span value = PackedArray.keys(in.asArray(0), in.type(0));
        Utf8Span array = PackedArray.keys(in.bytes(1), in.type(0));
        boolean unknown = false;
        for (int at = array.from(), next; at < array.to(); at = next) {
            next = PackedArray.next(array.bytes(), at);
            if (in.isNull(0) || PackedArray.isNull(array.bytes(), at)) {
                unknown = true;
            } else if ((in.integer(2) >> (Integer.signum(value.compareTo(array.part(at, next))) + 1) & 1) != 0) {
                return 1L;
            }
        }
        return unknown ? null : 0L;
    }

    /** An element, and the array of the one length. */
    public static Utf8Span fill(Arguments in) {
        Vector lengths = in.isNull(1) ? null : PackedArray.elements(in.bytes(1), Type.INTEGER);
        if (lengths != null && lengths.size() > 1) {
            throw SqlException.notSupported("An array of more than one dimension");
        }
        if (lengths == null || (lengths.size() == 1 && lengths.isNull(0))) {
            throw new SqlException(SqlState.NULL_NOT_ALLOWED, "the length of an array cannot be null");
        }
        long length = lengths.size() == 0 ? 0 : ((LongVector) lengths).values()[0];
        if (length < 0) {
            throw new SqlException(SqlState.ARRAY_SUBSCRIPT_ERROR, "the length of an array cannot be negative");
        }
        Utf8Span element = in.asArray(0);
        CallLimits.checkGrowth(length * element.length());
        return PackedArray.join(Collections.nCopies((int) length, element));
    }

    /** How many of some ascending bounds a value has reached. */
    public static long bucket(Arguments in) {
        Utf8Span value = PackedArray.keys(in.asArray(0), in.type(0));
        List<Utf8Span> bounds = keys(in, 1);
        if (bounds.contains(NULL)) {
            throw new SqlException(SqlState.NULL_NOT_ALLOWED, "thresholds array must not contain NULLs");
        }
        int low = 0;
        for (int high = bounds.size(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (value.compareTo(bounds.get(middle)) < 0) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    public static Utf8Span trim(Utf8Span array, long count) {
        int length = PackedArray.count(array);
        if (count < 0 || count > length) {
            throw new SqlException(
                    SqlState.ARRAY_SUBSCRIPT_ERROR, "number of elements to trim must be between 0 and " + length);
        }
        return slice(array, 1, length - count);
    }

    /** An array, a delimiter, perhaps the text of a NULL, and a zone. */
    public static @Nullable Utf8Span toText(Arguments in) {
        if (in.isNull(0) || in.isNull(1)) {
            return null;
        }
        Type type = in.type(0).element();
        Zone zone = in.zone();
        Vector elements = PackedArray.elements(in.bytes(0), type);
        String ofNull = in.size() > 3 ? (String) in.orNull(2) : null;
        ByteBuilder out = new ByteBuilder();
        Utf8Span delimiter = PackedArray.EMPTY;
        for (int index = 0; index < elements.size(); index++) {
            String text = elements.isNull(index) ? ofNull : type.format(elements.get(index), zone);
            if (text != null) {
                out.add(delimiter).add(text);
                delimiter = in.bytes(1);
            }
        }
        return out.span();
    }

    /** A text, a delimiter, which is NULL for single characters, and perhaps the text that stands for NULL. */
    public static @Nullable Utf8Span ofText(Arguments in) {
        if (in.isNull(0)) {
            return null;
        }
        TextView text = in.view(0);
        TextView delimiter = in.isNull(1) ? null : in.view(1);
        Utf8Span ofNull = in.size() > 2 && !in.isNull(2) ? in.bytes(2) : null;
        ByteBuilder out = new ByteBuilder();
        for (int from = text.from(), end = from;
                end < text.to();
                from = end + (delimiter == null ? 0 : delimiter.byteLength())) {
            end = delimiter == null
                    ? text.next(from)
                    : delimiter.byteLength() == 0 ? -1 : text.indexOf(delimiter, from);
            end = end < 0 ? text.to() : end;
            Utf8Span part = new Utf8Span(text.bytes(), from, end);
            PackedArray.add(out, part.equals(ofNull) ? null : part);
        }
        return out.span();
    }

    public static Utf8Span subscripts(Utf8Span array, long dimension, boolean reversed) {
        int count = dimension == 1 ? PackedArray.count(array) : 0;
        return reversed ? series(count, 1, -1) : series(1, count, 1);
    }

    public static Utf8Span seriesBounds(long start, long stop, long step) {
        requireStep(step);
        ByteBuilder out = new ByteBuilder();
        PackedArray.add(out, start);
        PackedArray.add(out, stop);
        PackedArray.add(out, step);
        return out.span();
    }

    private static void requireStep(long step) {
        if (step == 0) {
            throw new SqlException(SqlState.INVALID_PARAMETER, "step size cannot equal zero");
        }
    }

    public static Utf8Span series(long start, long stop, long step) {
        requireStep(step);
        ByteBuilder out = new ByteBuilder();
        for (long value = start; step > 0 ? value <= stop : value >= stop; value += step) {
            PackedArray.add(out, value);
            if (CallLimits.isTooMuchGrowth(out.size())) {
                throw new ValueTooLargeException(
                        "This series has too many values for one row, where %,d always fit. Use generate_series."
                                .formatted(CallLimits.MAX_SERIES_IN_ARRAY));
            }
            if (step > 0 ? value > Long.MAX_VALUE - step : value < Long.MIN_VALUE - step) {
                break;
            }
        }
        return out.span();
    }

    private static List<Utf8Span> keys(Arguments in, int index) {
        return PackedArray.split(
                PackedArray.keys(in.bytes(index), in.type(index).element()));
    }

    /** Has at least those of the held keys that are wanted. Only the shorter list is hashed. */
    private static Collection<Utf8Span> searchable(List<Utf8Span> held, List<Utf8Span> wanted) {
        if ((long) held.size() * wanted.size() <= FEW_PAIRS) {
            return held;
        }
        return setOf(
                held.size() <= wanted.size() ? held.stream() : held.stream().filter(setOf(wanted.stream())::contains));
    }

    /** A set takes many times the bytes of its texts, so this stops if it fills the heap. */
    static Set<Utf8Span> setOf(Stream<Utf8Span> texts) {
        Set<Utf8Span> set = new HashSet<>();
        texts.forEach(text -> {
            Cancellation.checkBeforeAllocating();
            set.add(text);
        });
        return set;
    }
}
