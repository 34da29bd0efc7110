package dev.tideline.operators.expression;

import dev.tideline.columns.Interval;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The common patterns of to_date and to_timestamp. As in PostgreSQL, spaces are skipped, any separator stands for any
 * other, and the text may end before the pattern or after it. Where PostgreSQL goes on to guess, this refuses.
 */
final class TimeReader {
    private static final List<String> NUMBERS = List.of("YYYY", "MM", "DD", "HH24", "MI", "SS");
    private static final List<String> MONTHS = List.of("JAN FEB MAR APR MAY JUN JUL AUG SEP OCT NOV DEC".split(" "));
    private static final Pattern PART = Pattern.compile(
            "YYYY|yyyy|MM|mm|DD(?!D)|dd(?!d)|HH24|hh24|MI|mi|SS(?!SS)|ss(?!ss)|(MON|[Mm]on)(?!TH|th)|[-/.,: ]|\"T\"");

    private final String written;
    private final List<String> parts = new ArrayList<>();

    TimeReader(String pattern) {
        TimePattern.checkLength(pattern);
        written = pattern;
        Set<String> fields = new HashSet<>();
        Matcher match = PART.matcher(pattern);
        for (int at = 0; at < pattern.length(); at = match.end()) {
            String part = match.region(at, pattern.length()).lookingAt()
                    ? match.group().toUpperCase(Locale.ROOT)
                    : "";
            String field = part.equals("MON") ? "MM" : part;
            if (part.isEmpty() || NUMBERS.contains(field) && !fields.add(field)) {
                throw SqlException.notSupported("The pattern \"" + pattern.substring(at) + "\" for reading a time");
            }
            parts.add(part);
        }
    }

    long read(String text) {
        return new Reading(text).read();
    }

    private final class Reading {
        private final String text;

        /** In the order of NUMBERS. A missing year is 1 BC. */
        private final long[] values = {-1, 1, 1, 0, 0, 0};

        private int at;

        Reading(String text) {
            this.text = text;
        }

        long read() {
            // Spaces that the pattern did not ask for. One of them may stand for a T.
            int spare = skipSpaces();
            for (int index = 0; index < parts.size() && at < text.length(); index++) {
                String part = parts.get(index);
                if (part.equals("\"T\"")) {
                    at += spare > 0 ? 0 : Character.charCount(text.codePointAt(at));
                    spare -= spare > 0 ? 1 : 0;
                } else if (part.length() > 1) {
                    skipSpaces();
                    readField(part, index + 1 < parts.size() && NUMBERS.contains(parts.get(index + 1)));
                    spare = skipSpaces();
                } else if (isSeparator(text.charAt(at))) {
                    at++;
                } else {
                    spare--;
                }
            }
            if (text.isBlank()) {
                throw guess();
            }
            if (values[1] > 12 || values[2] > 31 || values[3] > 23 || values[4] > 59 || values[5] > 59) {
                throw Exact.outOfRange(Type.TIMESTAMP);
            }
            return TimeFunctions.makeDate(values[0], values[1], values[2]) * Interval.DAY
                    + values[3] * Interval.HOUR
                    + values[4] * Interval.MINUTE
                    + values[5] * Interval.SECOND;
        }

        private void readField(String field, boolean numberFollows) {
            int start = at;
            if (field.equals("MON")) {
                at = Math.min(at + 3, text.length());
                values[1] = MONTHS.indexOf(text.substring(start, at).toUpperCase(Locale.ROOT)) + 1;
                if (values[1] == 0) {
                    throw misfit();
                }
                return;
            }
            if (text.startsWith("-", at) || text.startsWith("+", at)) {
                throw guess();
            }
            int width = field.equals("YYYY") ? 4 : 2;
            while (at < text.length()
                    && text.charAt(at) >= '0'
                    && text.charAt(at) <= '9'
                    && !(numberFollows && at - start == width)) {
                at++;
            }
            int digits = at - start;
            if (digits == 0 || numberFollows && digits < width) {
                throw misfit();
            }
            if (digits > width || field.equals("YYYY") && digits < width) {
                throw guess();
            }
            int index = NUMBERS.indexOf(field);
            values[index] = Integer.parseInt(text, start, at, 10);
            if (values[index] == 0 && index <= NUMBERS.indexOf("DD")) {
                throw guess();
            }
        }

        private int skipSpaces() {
            int start = at;
            while (at < text.length() && isSpace(text.charAt(at))) {
                at++;
            }
            return at - start;
        }

        private SqlException misfit() {
            return new SqlException(
                    SqlState.INVALID_DATETIME, "\"%s\" does not fit the pattern \"%s\"".formatted(text, written));
        }

        /** For a blank text, a sign, a short year, too many digits, or a zero in the date. */
        private SqlException guess() {
            return SqlException.notSupported(
                    "Guessing what \"%s\" means by the pattern \"%s\"".formatted(text, written));
        }
    }

    private static boolean isSpace(char character) {
        return character == ' ' || character >= '\t' && character <= '\r';
    }

    private static boolean isSeparator(char character) {
        return isSpace(character) || character > ' ' && character < 0x7F && !Character.isLetterOrDigit(character);
    }
}
