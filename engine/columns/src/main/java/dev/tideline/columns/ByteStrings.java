package dev.tideline.columns;

import java.util.HexFormat;

/**
 * The values of a BYTEA. Each byte is held as the character that is one greater, so a value is UTF-8 with no zero in it,
 * sorts as its bytes do, and is as long in characters as it is in bytes.
 */
public final class ByteStrings {
    static final int LAST_CHARACTER = 256;

    private ByteStrings() {}

    public static String pack(byte[] bytes) {
        return pack(bytes, 0, bytes.length);
    }

    public static String pack(byte[] bytes, int from, int to) {
        char[] characters = new char[to - from];
        for (int at = from; at < to; at++) {
            characters[at - from] = (char) (Byte.toUnsignedInt(bytes[at]) + 1);
        }
        return new String(characters);
    }

    public static byte[] unpack(String packed) {
        byte[] bytes = new byte[packed.length()];
        for (int at = 0; at < bytes.length; at++) {
            bytes[at] = (byte) (packed.charAt(at) - 1);
        }
        return bytes;
    }

    /** Pairs of digits, with any spaces between the pairs. */
    public static String fromHex(byte[] text, int from, int to) {
        StringBuilder packed = new StringBuilder((to - from) / 2);
        for (int at = from; at < to; at++) {
            if (text[at] != ' ' && text[at] != '\n' && text[at] != '\t' && text[at] != '\r') {
                if (at + 1 == to || !HexFormat.isHexDigit(text[at]) || !HexFormat.isHexDigit(text[at + 1])) {
                    throw new SqlException(
                            SqlState.INVALID_PARAMETER,
                            "invalid hexadecimal data: it must be pairs of the digits 0 to f");
                }
                packed.append((char) (HexFormat.fromHexDigit(text[at]) * 16 + HexFormat.fromHexDigit(text[++at]) + 1));
            }
        }
        return packed.toString();
    }

    /** Bytes as they are, but for a backslash before another or before three octal digits. */
    public static String fromEscapes(byte[] text, int from, int to) {
        StringBuilder packed = new StringBuilder(to - from);
        for (int at = from; at < to; at++) {
            int value = Byte.toUnsignedInt(text[at]);
            if (value == '\\' && at + 1 < to && text[at + 1] == '\\') {
                at++;
            } else if (value == '\\') {
                if (at + 3 >= to
                        || !isDigit(text[at + 1], '3')
                        || !isDigit(text[at + 2], '7')
                        || !isDigit(text[at + 3], '7')) {
                    throw Utf8.invalid(SqlState.INVALID_TEXT, "bytea", Utf8.excerpt(text, from, to));
                }
                value = (text[at + 1] - '0') * 64 + (text[at + 2] - '0') * 8 + text[at + 3] - '0';
                at += 3;
            }
            packed.append((char) (value + 1));
        }
        return packed.toString();
    }

    private static boolean isDigit(byte character, char greatest) {
        return character >= '0' && character <= greatest;
    }
}
