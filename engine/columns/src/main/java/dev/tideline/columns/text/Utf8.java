package dev.tideline.columns.text;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;

/** Text from outside, which may be anything. */
public final class Utf8 {
    private Utf8() {}

    /** Refuses what PostgreSQL refuses: malformed UTF-8 and the zero byte. */
    public static void check(byte[] bytes, int from, int to) {
        boolean ascii = true;
        for (int at = from; at < to; at++) {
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
}
