package dev.tideline.columns;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Some bytes of an array that never changes, and which are a value that is held as text. It spares making a string. */
public final class Utf8Span implements Comparable<Utf8Span> {
    private final byte[] bytes;
    private final int from;
    private final int to;

    public Utf8Span(byte[] bytes, int from, int to) {
        this.bytes = bytes;
        this.from = from;
        this.to = to;
    }

    public static Utf8Span of(String text) {
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        return new Utf8Span(bytes, 0, bytes.length);
    }

    public static Utf8Span of(Vector values, int row) {
        TextVector text = (TextVector) values;
        int[] offsets = text.dictionary().offsets();
        int code = text.codes()[row];
        return new Utf8Span(text.dictionary().bytes(), offsets[code], offsets[code + 1]);
    }

    /** A view of all the rows, which keeps no object for each. */
    public static List<@Nullable Utf8Span> allOf(Vector values) {
        return new ComputedList<@Nullable Utf8Span>(values.size(), row -> values.isNull(row) ? null : of(values, row));
    }

    public byte[] bytes() {
        return bytes;
    }

    public int from() {
        return from;
    }

    public int to() {
        return to;
    }

    public int length() {
        return to - from;
    }

    public byte first() {
        return bytes[from];
    }

    /** The places count within the whole array. */
    public Utf8Span part(int start, int end) {
        return new Utf8Span(bytes, start, end);
    }

    public void writeTo(BinarySink out) {
        out.value(bytes, from, to - from);
    }

    @Override
    public int compareTo(Utf8Span other) {
        return Arrays.compareUnsigned(bytes, from, to, other.bytes, other.from, other.to);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Utf8Span span && Arrays.equals(bytes, from, to, span.bytes, span.from, span.to);
    }

    @Override
    public int hashCode() {
        int hash = 0;
        for (int at = from; at < to; at++) {
            hash = 31 * hash + bytes[at];
        }
        return hash;
    }

    @Override
    public String toString() {
        return Utf8.string(bytes, from, to);
    }
}
