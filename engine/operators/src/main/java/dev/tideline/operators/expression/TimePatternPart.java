package dev.tideline.operators.expression;

import dev.tideline.columns.Cancellation;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.plan.function.TextFunctions;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One part of a pattern of to_char, to_date or to_timestamp.
 *
 * @param written a field as it is written, or the character of any other part
 * @param fills whether it is padded, which FM turns off
 * @param ordinal "TH", "th" or nothing
 */
record TimePatternPart(Kind kind, String written, boolean fills, String ordinal) {
    enum Kind {
        FIELD,
        SEPARATOR,
        TEXT
    }

    private static final int MOST_CHARACTERS = 20_000;

    /** Each comes before those that it starts with. In any other mixture of cases, they are other fields, or text. */
    private static final String FIELDS =
            "A\\.D\\.|A\\.M\\.|AD|AM|B\\.C\\.|BC|CC|DAY|DDD|DD|DY|FF[1-6]|FX|HH24|HH12|HH|IDDD|ID|IW|IYYY|IYY|IY|I|J"
                    + "|MI|MM|MONTH|MON|MS|OF|P\\.M\\.|PM|Q|RM|SSSSS|SSSS|SS|TZH|TZM|TZ|US|WW|W|Y,YYY|YYYY|YYY|YY|Y";

    private static final Pattern FIELD = Pattern.compile("(?<prefix>FM|fm|TM|tm)?(?:(?<field>" + FIELDS + "|"
            + FIELDS.toLowerCase(Locale.ROOT) + "|Day|Dy|Month|Mon|D|d)(?:(?<ordinal>TH|th)|SP)?)?");

    static List<TimePatternPart> split(String pattern) {
        checkLength(pattern);
        List<TimePatternPart> parts = new ArrayList<>();
        Matcher field = FIELD.matcher(pattern);
        for (int at = 0;
                at < pattern.length() && field.region(at, pattern.length()).lookingAt(); ) {
            at = field.end();
            if (field.group("field") != null) {
                String prefix = Objects.requireNonNullElse(field.group("prefix"), "");
                boolean fills = prefix.isEmpty()
                        || (prefix.equalsIgnoreCase("TM")
                                && !field.group("field").matches("(?i)month|day"));
                parts.add(new TimePatternPart(
                        Kind.FIELD,
                        field.group("field"),
                        fills,
                        Objects.requireNonNullElse(field.group("ordinal"), "")));
            } else if (at < pattern.length()) {
                at = addText(pattern, at, parts);
            }
        }
        return parts;
    }

    /** Patterns are compiled on every worker, where nothing is charged for it. */
    static void checkLength(String pattern) {
        Cancellation.check();
        if (pattern.length() > MOST_CHARACTERS) {
            throw new SqlException(
                    SqlState.RESOURCE_LIMIT,
                    "A pattern for times or numbers may have at most %,d characters.".formatted(MOST_CHARACTERS));
        }
    }

    /** Adds one character, or all that are in quotes, and gives where they end. */
    static int addText(String pattern, int from, List<TimePatternPart> parts) {
        boolean quoted = pattern.charAt(from) == '"';
        int at = quoted ? from + 1 : from;
        while (at < pattern.length() && (quoted ? pattern.charAt(at) != '"' : at == from)) {
            at += pattern.charAt(at) == '\\' && at + 1 < pattern.length() && (quoted || pattern.charAt(at + 1) == '"')
                    ? 1
                    : 0;
            int point = pattern.codePointAt(at);
            parts.add(new TimePatternPart(
                    !quoted && isSeparator(point) ? Kind.SEPARATOR : Kind.TEXT, Character.toString(point), true, ""));
            at += Character.charCount(point);
        }
        return quoted ? at + 1 : at;
    }

    /** A field's name in capitals. */
    String name() {
        return written.toUpperCase(Locale.ROOT);
    }

    /** The word, in the case that this is written in. */
    String inItsCase(String capitals) {
        return written.equals(name())
                ? capitals
                : Character.isUpperCase(written.charAt(0))
                        ? TextFunctions.capitalize(capitals)
                        : capitals.toLowerCase(Locale.ROOT);
    }

    /** What follows these digits in an ordinal, in capitals. */
    static String ordinalSuffix(String digits) {
        int last = digits.length() > 1 && digits.charAt(digits.length() - 2) == '1'
                ? 0
                : digits.charAt(digits.length() - 1) - '0';
        return last >= 1 && last <= 3 ? List.of("ST", "ND", "RD").get(last - 1) : "TH";
    }

    static boolean isSpace(int character) {
        return character == ' ' || (character >= '\t' && character <= '\r');
    }

    static boolean isSeparator(int character) {
        return isSpace(character) || (character > ' ' && character < 0x7F && !Character.isLetterOrDigit(character));
    }
}
