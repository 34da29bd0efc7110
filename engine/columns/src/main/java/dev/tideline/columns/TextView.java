package dev.tideline.columns;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** One UTF-8 text where it lies, moved from row to row. Places in it are places in its array. For one thread. */
public final class TextView {
    /** The top bit of each byte, which ASCII has clear. */
    static final long TOPS = 0x8080808080808080L;

    private byte[] bytes = {};
    private int from;
    private int to;
    private boolean isAscii;

    /** Promises that all the texts that it will be moved to are ASCII, so that it need not read them to count. */
    public void expectAscii() {
        isAscii = true;
    }

    static boolean isAscii(byte[] bytes, int from, int to) {
        long seen = 0;
        int at = from;
        for (; at <= to - Long.BYTES && (seen & TOPS) == 0; at += Long.BYTES) {
            seen |= LittleEndian.getLong(bytes, at);
        }
        for (; at < to && (seen & TOPS) == 0; at++) {
            seen |= bytes[at];
        }
        return (seen & TOPS) == 0;
    }

    public void moveTo(Dictionary dictionary, int code) {
        bytes = dictionary.bytes();
        from = dictionary.offsets()[code];
        to = dictionary.offsets()[code + 1];
    }

    /** To an empty text in this array. */
    public void moveTo(byte[] array) {
        bytes = array;
        moveTo(0, 0);
    }

    /** Within the same array. */
    public void moveTo(int start, int end) {
        from = start;
        to = end;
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

    public int byteLength() {
        return to - from;
    }

    public int characters() {
        return charactersBefore(to);
    }

    public int charactersBefore(int place) {
        if (isAscii) {
            return place - from;
        }
        int continuations = 0;
        int at = from;
        // In this form the compiler does not unroll it, which for a few words would cost more than it saves.
        for (; place - at >= Long.BYTES; at += Long.BYTES) {
            long word = LittleEndian.getLong(bytes, at);
            continuations += Long.bitCount(word & ~(word << 1) & TOPS);
        }
        if (at <= bytes.length - Long.BYTES) {
            // How many bytes are left cannot be predicted, so they are masked and not looped over.
            long word = LittleEndian.getLong(bytes, at) & ~(-1L << ((place - at) * Byte.SIZE));
            return place - from - continuations - Long.bitCount(word & ~(word << 1) & TOPS);
        }
        for (; at < place; at++) {
            continuations += isContinuation(bytes[at]) ? 1 : 0;
        }
        return place - from - continuations;
    }

    /** The place so many characters further on, or the end. */
    public int skip(int place, long characters) {
        if (isAscii || characters >= to - place) {
            return place + (int) Math.min(characters, to - place);
        }
        int at = place;
        long left = characters;
        for (; left >= Long.BYTES && at <= to - Long.BYTES && (LittleEndian.getLong(bytes, at) & TOPS) == 0; ) {
            at += Long.BYTES;
            left -= Long.BYTES;
        }
        for (; left > 0 && at < to; left--) {
            at = next(at);
        }
        return at;
    }

    /** Where the character at this place ends. */
    public int next(int place) {
        byte first = bytes[place];
        return place + (first >= 0 ? 1 : Integer.numberOfLeadingZeros(~first << 24));
    }

    /** Where the character before this place begins. */
    public int previous(int place) {
        int at = place - 1;
        while (isContinuation(bytes[at])) {
            at--;
        }
        return at;
    }

    public int codePointAt(int place) {
        int length = next(place) - place;
        int point = length == 1 ? bytes[place] : bytes[place] & 0x7F >> length;
        for (int at = place + 1; at < place + length; at++) {
            point = point << 6 | (bytes[at] & 0x3F);
        }
        return point;
    }

    /** Where a text that is not empty first occurs from this place on, or -1. */
    public int indexOf(TextView sought, int place) {
        return ByteSearch.indexOf(bytes, place, to, sought.bytes, sought.from, sought.to);
    }

    /** Whether it has the character that is at a place in another text. */
    public boolean hasCharacter(TextView other, int place) {
        return ByteSearch.indexOf(bytes, from, to, other.bytes, place, other.next(place)) >= 0;
    }

    public boolean startsWith(TextView start) {
        return start.byteLength() <= byteLength()
                && Arrays.equals(bytes, from, from + start.byteLength(), start.bytes, start.from, start.to);
    }

    public boolean is(byte[] other) {
        return Arrays.equals(bytes, from, to, other, 0, other.length);
    }

    public byte[] copy() {
        return Arrays.copyOfRange(bytes, from, to);
    }

    @Override
    public String toString() {
        return new String(bytes, from, to - from, StandardCharsets.UTF_8);
    }

    private static boolean isContinuation(byte unit) {
        return (unit & 0xC0) == 0x80;
    }
}
