package dev.tideline.plan.function;

import dev.tideline.columns.ByteStrings;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Utf8;
import dev.tideline.columns.Utf8Span;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Locale;

/** Functions of BYTEA, whose values are packed as {@link ByteStrings} says. */
public final class ByteFunctions {
    private static final int BASE64_LINE = 76;

    private ByteFunctions() {}

    public static byte[] digest(String algorithm, byte[] bytes) {
        try {
            return MessageDigest.getInstance(algorithm).digest(bytes);
        } catch (NoSuchAlgorithmException missing) {
            throw new IllegalStateException(missing);
        }
    }

    public static String hash(String algorithm, String packed) {
        return ByteStrings.pack(digest(algorithm, ByteStrings.unpack(packed)));
    }

    public static String encode(String packed, String format) {
        byte[] bytes = ByteStrings.unpack(packed);
        return switch (format.toLowerCase(Locale.ROOT)) {
            case "hex" -> HexFormat.of().formatHex(bytes);
            // As in PostgreSQL, each line that whole groups of three bytes fill is ended.
            case "base64" ->
                Base64.getMimeEncoder(BASE64_LINE, new byte[] {'\n'}).encodeToString(bytes)
                        + (bytes.length > 0 && bytes.length % (BASE64_LINE / 4 * 3) == 0 ? "\n" : "");
            case "escape" -> escaped(bytes);
            default -> throw unknownFormat(format);
        };
    }

    public static String decode(Utf8Span text, String format) {
        return switch (format.toLowerCase(Locale.ROOT)) {
            case "hex" -> ByteStrings.fromHex(text.bytes(), text.from(), text.to());
            case "base64" -> fromBase64(text.toString().replaceAll("[ \\t\\r\\n]", ""));
            case "escape" -> ByteStrings.fromEscapes(text.bytes(), text.from(), text.to());
            default -> throw unknownFormat(format);
        };
    }

    public static long byteAt(String packed, long index) {
        if (index < 0 || index >= packed.length()) {
            throw new SqlException(
                    SqlState.ARRAY_SUBSCRIPT_ERROR,
                    "index %d out of valid range, 0..%d".formatted(index, packed.length() - 1));
        }
        return Byte.toUnsignedInt(ByteStrings.unpack(packed.substring((int) index, (int) index + 1))[0]);
    }

    public static String ofText(String text, String encoding) {
        requireUtf8(encoding);
        return ByteStrings.pack(text.getBytes(StandardCharsets.UTF_8));
    }

    public static Utf8Span toText(String packed, String encoding) {
        requireUtf8(encoding);
        byte[] bytes = ByteStrings.unpack(packed);
        Utf8.check(bytes, 0, bytes.length);
        return new Utf8Span(bytes, 0, bytes.length);
    }

    private static void requireUtf8(String encoding) {
        if (!encoding.equalsIgnoreCase("UTF8") && !encoding.equalsIgnoreCase("UTF-8")) {
            throw SqlException.notSupported("Converting to or from any encoding but UTF8");
        }
    }

    private static String escaped(byte[] bytes) {
        StringBuilder text = new StringBuilder();
        for (byte next : bytes) {
            if (next <= 0) {
                text.append("\\%03o".formatted(Byte.toUnsignedInt(next)));
            } else {
                text.append(next == '\\' ? "\\\\" : Character.toString(next));
            }
        }
        return text.toString();
    }

    private static String fromBase64(String text) {
        try {
            if (text.length() % 4 == 0) {
                return ByteStrings.pack(Base64.getDecoder().decode(text));
            }
        } catch (IllegalArgumentException malformed) {
            throw new SqlException(SqlState.INVALID_PARAMETER, "invalid symbol in a base64 sequence", malformed);
        }
        throw new SqlException(SqlState.INVALID_PARAMETER, "invalid base64 end sequence");
    }

    private static SqlException unknownFormat(String format) {
        return new SqlException(SqlState.INVALID_PARAMETER, "unrecognized encoding: \"" + format + "\"");
    }
}
