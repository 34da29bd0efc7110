package dev.tideline.columns;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;

/** Text from outside, which may be anything. */
public final class Utf8 {
    private static final int EXCERPT_BYTES = 200;

    private static final long ONES = 0x0101010101010101L;

    private Utf8() {}

    /** Refuses what PostgreSQL refuses: malformed UTF-8 and the zero byte. */
    public static void check(byte[] bytes, int from, int to) {
        int at = from;
        // Subtracting sets the high bit of a zero byte.
        for (long word;
                to - at >= Long.BYTES
                        && (((word = LittleEndian.getLong(bytes, at)) | word - ONES) & ONES << 7) == 0; ) {
            at += Long.BYTES;
        }
        boolean ascii = true;
        for (; at < to; at++) {
            if (bytes[at] == 0) {
                throw new SqlException(SqlState.INVALID_ENCODING, "invalid byte sequence for encoding \"UTF8\": 0x00");
            }
            ascii &= bytes[at] > 0;
        }
        try {
            if (!ascii) {
                StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes, from, to - from));
            }
        } catch (CharacterCodingException malformed) {
            throw new SqlException(SqlState.INVALID_ENCODING, "invalid byte sequence for encoding \"UTF8\"", malformed);
        }
    }

    public static String string(byte[] bytes, int from, int to) {
        return new String(bytes, from, to - from, StandardCharsets.UTF_8);
    }

    public static SqlException invalid(SqlState state, String type, String text) {
        return new SqlException(state, "invalid input syntax for type " + type + ": \"" + text + "\"");
    }

    static boolean isDigit(byte character) {
        return character >= '0' && character <= '9';
    }

    static boolean isSpace(int character) {
        return character == ' ' || (character >= '\t' && character <= '\r');
    }

    /** Where the text starts, once spaces are skipped. */
    static int start(byte[] bytes, int from, int to) {
        while (from < to && isSpace(bytes[from])) {
            from++;
        }
        return from;
    }

    /** Where it ends, without its last spaces. */
    static int end(byte[] bytes, int from, int to) {
        while (from < to && isSpace(bytes[to - 1])) {
            to--;
        }
        return to;
    }

    static String trimmed(byte[] bytes, int from, int to) {
        int start = start(bytes, from, to);
        return string(bytes, start, end(bytes, start, to));
    }

    /** What remains of the buffer, which must be sound. */
    static String read(ByteBuffer in) {
        int from = in.arrayOffset() + in.position();
        check(in.array(), from, from + in.remaining());
        return string(in.array(), from, from + in.remaining());
    }

    /** For an error about a value that may be long. */
    static String excerpt(byte[] bytes, int from, int to) {
        return to - from <= EXCERPT_BYTES ? string(bytes, from, to) : string(bytes, from, from + EXCERPT_BYTES) + "...";
    }
}
