package dev.tideline.operators.expression;

import static dev.tideline.operators.expression.InterruptibleText.indexOf;

import dev.tideline.columns.Cancellation;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.ValueTooLargeException;
import dev.tideline.plan.Function;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.function.IntUnaryOperator;

/** Functions of text. Positions start at one and count code points. */
final class TextFunctions {
    /** Padding and repetition could otherwise fill a node's memory from one small value. */
    private static final int LONGEST_GENERATED = 1 << 16;

    private TextFunctions() {}

    static RowByRow.Body of(Function function) {
        return values ->
                function == Function.CHR ? character((long) values[0]) : apply(function, (String) values[0], values);
    }

    private static Object apply(Function function, String text, Object[] values) {
        return switch (function) {
            case CONCAT -> {
                RowByRow.checkGrowth(Math.min(text.length(), ((String) values[1]).length()));
                yield text + values[1];
            }
            case LENGTH -> length(text);
            case OCTET_LENGTH -> (long) text.getBytes(StandardCharsets.UTF_8).length;
            case LOWER -> mapped(text, Character::toLowerCase);
            case UPPER -> mapped(text, Character::toUpperCase);
            case INITCAP -> capitalize(text);
            case REVERSE -> new StringBuilder(text).reverse().toString();
            case SUBSTRING -> substring(text, (long) values[1], (long) values[2]);
            case LEFT -> slice(text, 0, (long) values[1] < 0 ? length(text) + (long) values[1] : (long) values[1]);
            case RIGHT -> {
                long count = Math.max((long) values[1], -Long.MAX_VALUE);
                yield slice(text, count < 0 ? -count : length(text) - count, Long.MAX_VALUE);
            }
            case STRPOS -> {
                int at = indexOf(text, (String) values[1], 0);
                yield at < 0 ? 0L : text.codePointCount(0, at) + 1L;
            }
            case STARTS_WITH -> text.startsWith((String) values[1]) ? 1L : 0L;
            case REPLACE -> values[1].equals("") ? text : replace(text, (String) values[1], (String) values[2]);
            case SPLIT_PART -> part(text, (String) values[1], (long) values[2]);
            case LTRIM -> trimStart(text, (String) values[1]);
            case RTRIM -> trimEnd(text, (String) values[1]);
            case LPAD -> padding(text, (long) values[1], (String) values[2]) + slice(text, 0, (long) values[1]);
            case RPAD -> slice(text, 0, (long) values[1]) + padding(text, (long) values[1], (String) values[2]);
            case REPEAT -> repeat(text, (long) values[1]);
            case ASCII -> text.isEmpty() ? 0L : (long) text.codePointAt(0);
            case MD5 -> md5(text);
            case TRANSLATE -> translate(text, (String) values[1], (String) values[2]);
            default -> throw new IllegalArgumentException(function + " is no function of text");
        };
    }

    private static String replace(String text, String from, String to) {
        StringBuilder result = new StringBuilder();
        int copied = 0;
        for (int at = indexOf(text, from, 0); at >= 0; at = indexOf(text, from, copied)) {
            result.append(text, copied, at).append(to);
            copied = at + from.length();
            RowByRow.checkGrowth(result.length() - copied);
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

    static String capitalize(String text) {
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
