package dev.tideline.plan.jsonpath;

import dev.tideline.columns.JsonNormalizer;
import dev.tideline.columns.JsonStrings;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Utf8Span;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** How a path's names, strings and numbers are spelled. A name may hold whatever has no other meaning, and escapes as JavaScript's. */
final class PathTokens {
    private static final String LETTER = "[^-?%$.\\[\\]{}()|&!=<>@#,*:+/\\s\\\\\"]";
    private static final String QUOTED = "\"(?:[^\"\\\\]++|\\\\.)*+\"";
    private static final Pattern WORD = Pattern.compile("(?!\\d)(?:" + LETTER + "++|\\\\u\\{\\w*+}|\\\\.)++");
    private static final Pattern NUMBER = Pattern.compile("(?:\\d++(?:\\.\\d*+)?+|\\.\\d++)(?:[eE][+-]?\\d++)?+");

    static final Pattern TOKEN = Pattern.compile("\\s*+(\\$?" + QUOTED + "|" + NUMBER + "|\\$" + LETTER + "++|" + WORD
            + "|==|!=|<>|<=|>=|&&|\\|\\||\\*\\*|\\S)");

    private static final Pattern ESCAPE =
            Pattern.compile("\\\\(?:x(\\p{XDigit}{2})|u\\{(\\p{XDigit}{1,6})}|u\\p{XDigit}{4}|.)|[\\x00-\\x1f]");

    private PathTokens() {}

    static boolean isQuoted(String token) {
        return token.length() > 1 && token.startsWith("\"");
    }

    static boolean isVariable(String token) {
        return token.length() > 1 && token.startsWith("$");
    }

    static boolean isWord(String token) {
        return WORD.matcher(token).matches();
    }

    static boolean isNumber(String token) {
        return NUMBER.matcher(token).matches();
    }

    /** What a name or a string spells. */
    static Utf8Span text(String token) {
        return JsonStrings.unquoted(json(isQuoted(token) ? token : '"' + token + '"'));
    }

    /** Of a string, a number, or one of JSON's three words. */
    static Utf8Span json(String token) {
        String json = isQuoted(token)
                ? ESCAPE.matcher(token).replaceAll(escape -> Matcher.quoteReplacement(inJson(escape)))
                : token.replaceFirst("^\\.", "0.").replaceFirst("\\.(?!\\d)", "");
        return JsonNormalizer.normalize(Utf8Span.of(json));
    }

    private static String inJson(MatchResult escape) {
        String digits = escape.group(1) != null ? escape.group(1) : escape.group(2);
        String written = escape.group();
        int last = written.codePointBefore(written.length());
        if (digits != null) {
            return escaped(Integer.parseInt(digits, 16));
        }
        return switch (written) {
            case "\\x", "\\u" -> throw new SqlException(SqlState.SYNTAX_ERROR, "invalid escape in a jsonpath");
            case "\\b", "\\f", "\\n", "\\r", "\\t" -> written;
            case "\\v" -> escaped(0x0b);
            default -> written.startsWith("\\u") ? written : escaped(last);
        };
    }

    private static String escaped(int codePoint) {
        if (!Character.isValidCodePoint(codePoint)) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "invalid Unicode code point in a jsonpath");
        }
        return Character.toString(codePoint)
                .chars()
                .mapToObj("\\u%04x"::formatted)
                .collect(Collectors.joining());
    }
}
