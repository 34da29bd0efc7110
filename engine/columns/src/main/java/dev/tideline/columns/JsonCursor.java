package dev.tideline.columns;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Goes through the members of a JSON object, or the elements of an array. The text was checked when it became a value, so
 * this only looks for where things end, and builds nothing.
 */
public final class JsonCursor {
    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long ONES = 0x0101_0101_0101_0101L;
    private static final long HIGH_BITS = 0x8080_8080_8080_8080L;

    private final byte[] bytes;
    private final boolean hasKeys;
    private int keyFrom;
    private int keyTo;
    private boolean keyHasEscapes;
    private boolean sawEscape;
    private int valueFrom;
    private int valueTo;

    /** @param container an object or an array, with no spaces before it */
    public JsonCursor(Utf8Span container) {
        bytes = container.bytes();
        hasKeys = container.first() == '{';
        valueTo = container.from() + 1;
    }

    /** A whole JSON may have spaces around it. */
    public static Utf8Span trimmed(Utf8Span json) {
        int from = Utf8.start(json.bytes(), json.from(), json.to());
        return json.part(from, Utf8.end(json.bytes(), from, json.to()));
    }

    /** Each is found when it is read, so none is kept. */
    public static Stream<Utf8Span> values(Utf8Span container) {
        JsonCursor cursor = new JsonCursor(container);
        return Stream.iterate(cursor, JsonCursor::next, same -> same).map(JsonCursor::value);
    }

    public static int count(Utf8Span container) {
        int count = 0;
        for (JsonCursor cursor = new JsonCursor(container); cursor.next(); ) {
            count++;
        }
        return count;
    }

    /** The value under a key of an object. If keys may repeat, as they may in a JSON, the last one counts. */
    public static @Nullable Utf8Span member(Utf8Span object, Utf8Span key, boolean keysMayRepeat) {
        Utf8Span found = null;
        for (JsonCursor cursor = new JsonCursor(object); (found == null || keysMayRepeat) && cursor.next(); ) {
            if (cursor.keyIs(key)) {
                found = cursor.value();
            }
        }
        return found;
    }

    /** Moves to the next value, if there is one. */
    public boolean next() {
        int at = afterSpaces(valueTo);
        if (bytes[at] == '}' || bytes[at] == ']') {
            return false;
        }
        at = bytes[at] == ',' ? afterSpaces(at + 1) : at;
        if (hasKeys) {
            sawEscape = false;
            keyFrom = at;
            keyTo = afterString(at);
            keyHasEscapes = sawEscape;
            at = afterSpaces(afterSpaces(keyTo) + 1);
        }
        valueFrom = at;
        valueTo = afterValue(at);
        return true;
    }

    public Utf8Span value() {
        return new Utf8Span(bytes, valueFrom, valueTo);
    }

    /** The value that starts there, at any depth. */
    Utf8Span valueAt(int from) {
        return new Utf8Span(bytes, from, afterValue(from));
    }

    /** As it is written, with its quotes. */
    public Utf8Span quotedKey() {
        return new Utf8Span(bytes, keyFrom, keyTo);
    }

    public Utf8Span key() {
        return keyHasEscapes ? JsonStrings.unquoted(quotedKey()) : new Utf8Span(bytes, keyFrom + 1, keyTo - 1);
    }

    public boolean keyIs(Utf8Span wanted) {
        return keyHasEscapes
                ? JsonStrings.spells(quotedKey(), wanted)
                : keyTo - keyFrom - 2 == wanted.length()
                        && Arrays.equals(bytes, keyFrom + 1, keyTo - 1, wanted.bytes(), wanted.from(), wanted.to());
    }

    private int afterSpaces(int from) {
        int at = from;
        while (bytes[at] <= ' ') {
            at++;
        }
        return at;
    }

    private int afterValue(int from) {
        byte first = bytes[from];
        if (first == '"') {
            return afterString(from);
        }
        int at = from + 1;
        if (first != '{' && first != '[') {
            // It is inside a container, so something ends it.
            while ((bytes[at] > ',' && bytes[at] != '}' && bytes[at] != ']') || bytes[at] == '+') {
                at++;
            }
            return at;
        }
        for (int depth = 1; depth > 0; ) {
            byte next = bytes[at];
            if (next == '"') {
                at = afterString(at);
            } else {
                // A bracket differs from its brace in one bit.
                depth += (next | 0x20) == '{' ? 1 : (next | 0x20) == '}' ? -1 : 0;
                at++;
            }
        }
        return at;
    }

    /** Looks at eight bytes at a time for a quote or a backslash. */
    private int afterString(int quote) {
        int at = quote + 1;
        while (true) {
            if (at <= bytes.length - Long.BYTES) {
                long word = (long) WORD.get(bytes, at);
                long found = zeroBytes(word ^ (ONES * '"')) | zeroBytes(word ^ (ONES * '\\'));
                at += Long.numberOfTrailingZeros(found) >>> 3;
                if (found == 0) {
                    continue;
                }
            }
            if (bytes[at] == '"') {
                return at + 1;
            }
            sawEscape |= bytes[at] == '\\';
            at += bytes[at] == '\\' ? 2 : 1;
        }
    }

    /** Its lowest set bit is in the first byte that is zero. */
    private static long zeroBytes(long word) {
        return (word - ONES) & ~word & HIGH_BITS;
    }
}
