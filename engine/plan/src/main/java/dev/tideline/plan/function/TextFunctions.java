package dev.tideline.plan.function;

import static dev.tideline.columns.Type.BIGINT;
import static dev.tideline.columns.Type.BOOLEAN;
import static dev.tideline.columns.Type.INTEGER;
import static dev.tideline.columns.Type.TEXT;
import static dev.tideline.plan.function.Declaration.plain;
import static dev.tideline.plan.function.SqlSignature.sql;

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

    public static final Declaration CONCAT =
            plain(values -> concat((String) values[0], (String) values[1])).neverFails();

    public static final Declaration LENGTH = plain(
                    sql(INTEGER, "length", TEXT).alias("char_length").alias("character_length"),
                    values -> length((String) values[0]))
            .neverFails();

    public static final Declaration OCTET_LENGTH = plain(sql(INTEGER, "octet_length", TEXT), values ->
                    (long) ((String) values[0]).getBytes(StandardCharsets.UTF_8).length)
            .neverFails();

    public static final Declaration LOWER = plain(
                    sql(TEXT, "lower", TEXT), values -> mapped((String) values[0], Character::toLowerCase))
            .neverFails();

    public static final Declaration UPPER = plain(
                    sql(TEXT, "upper", TEXT), values -> mapped((String) values[0], Character::toUpperCase))
            .neverFails();

    public static final Declaration INITCAP = plain(
                    sql(TEXT, "initcap", TEXT), values -> capitalize((String) values[0]))
            .neverFails();

    public static final Declaration REVERSE = plain(
                    sql(TEXT, "reverse", TEXT),
                    values -> new StringBuilder((String) values[0]).reverse().toString())
            .neverFails();

    public static final Declaration SUBSTRING = plain(
                    sql(TEXT, "substring", TEXT, BIGINT, BIGINT).alias("substr").withDefaults(Long.MAX_VALUE),
                    values -> substring((String) values[0], (long) values[1], (long) values[2]))
            .fails(FailureRule.IF_LAST_IS_NEGATIVE);

    public static final Declaration LEFT = plain(
                    sql(TEXT, "left", TEXT, BIGINT), values -> left((String) values[0], (long) values[1]))
            .neverFails();

    public static final Declaration RIGHT = plain(
                    sql(TEXT, "right", TEXT, BIGINT), values -> right((String) values[0], (long) values[1]))
            .neverFails();

    public static final Declaration STRPOS = plain(
                    sql(INTEGER, "strpos", TEXT, TEXT), values -> position((String) values[0], (String) values[1]))
            .neverFails();

    public static final Declaration STARTS_WITH = plain(
                    sql(BOOLEAN, "starts_with", TEXT, TEXT),
                    values -> ((String) values[0]).startsWith((String) values[1]) ? 1L : 0L)
            .neverFails();

    public static final Declaration REPLACE = plain(
                    sql(TEXT, "replace", TEXT, TEXT, TEXT),
                    values -> replace((String) values[0], (String) values[1], (String) values[2]))
            .neverFails();

    public static final Declaration SPLIT_PART = plain(
                    sql(TEXT, "split_part", TEXT, TEXT, BIGINT),
                    values -> part((String) values[0], (String) values[1], (long) values[2]))
            .fails(FailureRule.IF_LAST_IS_ZERO);

    public static final Declaration LTRIM = plain(
                    sql(TEXT, "ltrim", TEXT, TEXT).withDefaults(" "),
                    values -> trimStart((String) values[0], (String) values[1]))
            .neverFails();

    public static final Declaration RTRIM = plain(
                    sql(TEXT, "rtrim", TEXT, TEXT).withDefaults(" "),
                    values -> trimEnd((String) values[0], (String) values[1]))
            .neverFails();

    public static final Declaration LPAD = plain(
            sql(TEXT, "lpad", TEXT, BIGINT, TEXT).withDefaults(" "),
            values -> padStart((String) values[0], (long) values[1], (String) values[2]));

    public static final Declaration RPAD = plain(
            sql(TEXT, "rpad", TEXT, BIGINT, TEXT).withDefaults(" "),
            values -> padEnd((String) values[0], (long) values[1], (String) values[2]));

    public static final Declaration REPEAT =
            plain(sql(TEXT, "repeat", TEXT, BIGINT), values -> repeat((String) values[0], (long) values[1]));

    public static final Declaration ASCII = plain(
                    sql(INTEGER, "ascii", TEXT), values -> firstCodePoint((String) values[0]))
            .neverFails();

    public static final Declaration CHR = plain(sql(TEXT, "chr", BIGINT), values -> character((long) values[0]));

    public static final Declaration MD5 =
            plain(sql(TEXT, "md5", TEXT), values -> md5((String) values[0])).neverFails();

    public static final Declaration TRANSLATE = plain(
                    sql(TEXT, "translate", TEXT, TEXT, TEXT),
                    values -> translate((String) values[0], (String) values[1], (String) values[2]))
            .neverFails();

    private TextFunctions() {}

    private static String concat(String first, String second) {
        CallLimits.checkGrowth(Math.min(first.length(), second.length()));
        return first + second;
    }

    private static String left(String text, long count) {
        return slice(text, 0, count < 0 ? length(text) + count : count);
    }

    private static String right(String text, long count) {
        return slice(text, count < 0 ? -Math.max(count, -Long.MAX_VALUE) : length(text) - count, Long.MAX_VALUE);
    }

    private static long firstCodePoint(String text) {
        return text.isEmpty() ? 0 : text.codePointAt(0);
    }

    private static long position(String text, String sought) {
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

    private static String replace(String text, String from, String to) {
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
    private static String translate(String text, String from, String to) {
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

    private static String mapped(String text, IntUnaryOperator change) {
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

    private static String substring(String text, long start, long count) {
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

    private static String part(String text, String delimiter, long number) {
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

    private static String trimStart(String text, String characters) {
        int start = 0;
        while (start < text.length() && find(characters, text.codePointAt(start)) >= 0) {
            start += Character.charCount(text.codePointAt(start));
        }
        return text.substring(start);
    }

    private static String trimEnd(String text, String characters) {
        int end = text.length();
        while (end > 0 && find(characters, text.codePointBefore(end)) >= 0) {
            end -= Character.charCount(text.codePointBefore(end));
        }
        return text.substring(0, end);
    }

    private static String padStart(String text, long width, String fill) {
        return padding(text, width, fill) + slice(text, 0, width);
    }

    private static String padEnd(String text, long width, String fill) {
        return slice(text, 0, width) + padding(text, width, fill);
    }

    private static String padding(String text, long width, String fill) {
        long missing = Math.max(0, width) - length(text);
        return missing <= 0 || fill.isEmpty()
                ? ""
                : slice(repeat(fill, Math.ceilDiv(missing, length(fill))), 0, missing);
    }

    private static String repeat(String text, long times) {
        if (times <= 0 || text.isEmpty()) {
            return "";
        }
        if (times > LONGEST_GENERATED / text.length()) {
            throw new ValueTooLargeException(
                    "Repeated or padded text may have at most " + LONGEST_GENERATED + " characters");
        }
        return text.repeat((int) times);
    }

    private static String character(long point) {
        if (point <= 0 || point > Character.MAX_CODE_POINT || Character.getType((int) point) == Character.SURROGATE) {
            throw new SqlException(SqlState.INVALID_PARAMETER, point + " is not the code of a character");
        }
        return Character.toString((int) point);
    }

    private static String md5(String text) {
        try {
            return HexFormat.of()
                    .formatHex(MessageDigest.getInstance("MD5").digest(text.getBytes(StandardCharsets.UTF_8)));
        } catch (NoSuchAlgorithmException missing) {
            throw new IllegalStateException(missing);
        }
    }
}
