package dev.tideline.plan.function;

import dev.tideline.columns.Cancellation;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.ValueTooLargeException;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.function.IntUnaryOperator;

/** Functions of text. Positions start at one and count code points. */
public final class TextFunctions {
    /** Padding and repetition could otherwise fill a node's memory from one small value. */
    private static final int LONGEST_GENERATED = 1 << 16;

    private TextFunctions() {}

    public static String concat(String first, String second) {
        CallLimits.checkGrowth(Math.min(first.length(), second.length()));
        return first + second;
    }

    public static String left(String text, long count) {
        return slice(text, 0, count < 0 ? length(text) + count : count);
    }

    public static String right(String text, long count) {
        return slice(text, count < 0 ? -Math.max(count, -Long.MAX_VALUE) : length(text) - count, Long.MAX_VALUE);
    }

    public static long firstCodePoint(String text) {
        return text.isEmpty() ? 0 : text.codePointAt(0);
    }

    public static long position(String text, String sought) {
        int at = indexOf(text, sought, 0);
        return at < 0 ? 0 : text.codePointCount(0, at) + 1L;
    }

    /** As {@link String#indexOf(String, int)}, but a long search can be cancelled. */
    private static int indexOf(String text, String sought, int from) {
        int places = Math.max(1, CallLimits.BRIEF_STEPS / Math.max(1, sought.length()));
        for (; (long) from + places + sought.length() < text.length(); from += places) {
            Cancellation.check();
            int found = text.indexOf(sought, from, from + places + sought.length());
            if (found >= 0) {
                return found;
            }
        }
        return text.indexOf(sought, from);
    }

    public static String replace(String text, String from, String to) {
        if (from.isEmpty()) {
            return text;
        }
        StringBuilder result = new StringBuilder();
        int copied = 0;
        for (int at = indexOf(text, from, 0); at >= 0; at = indexOf(text, from, copied)) {
            result.append(text, copied, at).append(to);
            copied = at + from.length();
            CallLimits.checkGrowth((long) result.length() - copied);
        }
        return copied == 0 ? text : result.append(text, copied, text.length()).toString();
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

    public static long length(String text) {
        return text.codePointCount(0, text.length());
    }

    public static String mapped(String text, IntUnaryOperator change) {
        StringBuilder result = new StringBuilder(text.length());
        for (int at = 0; at < text.length(); at += Character.charCount(text.codePointAt(at))) {
            result.appendCodePoint(change.applyAsInt(text.codePointAt(at)));
        }
        return result.toString();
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

    public static String substring(String text, long start, long count) {
        if (count < 0) {
            throw new SqlException(SqlState.SUBSTRING_ERROR, "negative substring length not allowed");
        }
        long from = Math.clamp(start, Integer.MIN_VALUE, Integer.MAX_VALUE) - 1L;
        return slice(text, from, from + Math.min(count, Long.MAX_VALUE / 2));
    }

    /** The code points from one offset up to another. Either may be out of range. */
    private static String slice(String text, long from, long to) {
        int length = (int) length(text);
        int start = Math.clamp(from, 0, length);
        int end = Math.clamp(to, start, length);
        return text.substring(text.offsetByCodePoints(0, start), text.offsetByCodePoints(0, end));
    }

    public static String part(String text, String delimiter, long number) {
        if (number == 0) {
            throw new SqlException(SqlState.INVALID_PARAMETER, "field position must not be zero");
        }
        long skip = number > 0 ? number - 1 : countParts(text, delimiter) + number;
        int from = 0;
        for (; skip > 0 && from <= text.length(); skip--) {
            from = endOfPart(text, delimiter, from) + Math.max(1, delimiter.length());
        }
        return skip < 0 || from > text.length() ? "" : text.substring(from, endOfPart(text, delimiter, from));
    }

    private static long countParts(String text, String delimiter) {
        long parts = 0;
        for (int from = 0; from <= text.length(); parts++) {
            from = endOfPart(text, delimiter, from) + Math.max(1, delimiter.length());
        }
        return parts;
    }

    private static int endOfPart(String text, String delimiter, int from) {
        int at = delimiter.isEmpty() ? -1 : indexOf(text, delimiter, from);
        return at < 0 ? text.length() : at;
    }

    public static String trimStart(String text, String characters) {
        int start = 0;
        while (start < text.length() && find(characters, text.codePointAt(start)) >= 0) {
            start += Character.charCount(text.codePointAt(start));
        }
        return text.substring(start);
    }

    public static String trimEnd(String text, String characters) {
        int end = text.length();
        while (end > 0 && find(characters, text.codePointBefore(end)) >= 0) {
            end -= Character.charCount(text.codePointBefore(end));
        }
        return text.substring(0, end);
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
        try {
            return HexFormat.of()
                    .formatHex(MessageDigest.getInstance("MD5").digest(text.getBytes(StandardCharsets.UTF_8)));
        } catch (NoSuchAlgorithmException missing) {
            throw new IllegalStateException(missing);
        }
    }
}
