package dev.tideline.plan.function;

import dev.tideline.columns.Cancellation;
import dev.tideline.columns.PaddedTextType;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.ValueTooLargeException;
import dev.tideline.columns.Values;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** The functions of text that are rare enough to work on strings. Positions start at one and count code points. */
public final class TextFunctions {
    /** Padding and repetition could otherwise fill a node's memory from one small value. */
    private static final int LONGEST_GENERATED = 1 << 16;

    private TextFunctions() {}

    public static long firstCodePoint(String text) {
        return text.isEmpty() ? 0 : text.codePointAt(0);
    }

    /** A character of {@code from} that has no partner is removed. */
    public static String translate(String text, String from, String to) {
        int[] partners = to.codePoints().toArray();
        StringBuilder result = new StringBuilder();
        text.codePoints().forEach(point -> {
            int at = find(from, point);
            if (at < 0) {
                result.appendCodePoint(point);
            } else if (from.codePointCount(0, at) < partners.length) {
                result.appendCodePoint(partners[from.codePointCount(0, at)]);
            }
        });
        return result.toString();
    }

    private static int find(String characters, int point) {
        Cancellation.check();
        return characters.indexOf(point);
    }

    private static long length(String text) {
        return text.codePointCount(0, text.length());
    }

    public static String capitalize(String text) {
        StringBuilder result = new StringBuilder();
        boolean inWord = false;
        for (int point : text.codePoints().toArray()) {
            result.appendCodePoint(inWord ? Character.toLowerCase(point) : Character.toUpperCase(point));
            inWord = Character.isLetterOrDigit(point);
        }
        return result.toString();
    }

    /** The code points from one offset up to another. Either may be out of range. */
    private static String slice(String text, long from, long to) {
        int length = (int) length(text);
        int start = Math.clamp(from, 0, length);
        int end = Math.clamp(to, start, length);
        return text.substring(text.offsetByCodePoints(0, start), text.offsetByCodePoints(0, end));
    }

    public static String padStart(String text, long width, String fill) {
        return padding(text, width, fill) + slice(text, 0, width);
    }

    public static String padEnd(String text, long width, String fill) {
        return slice(text, 0, width) + padding(text, width, fill);
    }

    private static String padding(String text, long width, String fill) {
        long missing = Math.max(0, width) - length(text);
        return missing <= 0 || fill.isEmpty()
                ? ""
                : slice(repeat(fill, Math.ceilDiv(missing, length(fill))), 0, missing);
    }

    public static String repeat(String text, long times) {
        if (times <= 0 || text.isEmpty()) {
            return "";
        }
        if (times > LONGEST_GENERATED / text.length()) {
            throw new ValueTooLargeException(
                    "Repeated or padded text may have at most " + LONGEST_GENERATED + " characters");
        }
        return text.repeat((int) times);
    }

    public static String character(long point) {
        if (point <= 0 || point > Character.MAX_CODE_POINT || Character.getType((int) point) == Character.SURROGATE) {
            throw new SqlException(SqlState.INVALID_PARAMETER, point + " is not the code of a character");
        }
        return Character.toString((int) point);
    }

    public static String md5(String text) {
        return HexFormat.of().formatHex(ByteFunctions.digest("MD5", text.getBytes(StandardCharsets.UTF_8)));
    }

    /** As in PostgreSQL, of those that differ only in their last spaces the first is taken. */
    public static @Nullable String paddedExtreme(Arguments in) {
        String best = null;
        for (int index = 1; index < in.size(); index++) {
            if (in.orNull(index) instanceof String text
                    && (best == null
                            || in.integer(0)
                                            * Values.compare(
                                                    PaddedTextType.unpadded(text), PaddedTextType.unpadded(best))
                                    > 0)) {
                best = text;
            }
        }
        return best;
    }
}
