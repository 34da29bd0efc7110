package dev.tideline.columns;

import dev.tideline.columns.DateStyle.Order;
import java.time.Month;
import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Respells a date or a timestamp such as 04.03.2026, 20260304 or "Wed Mar 4 10:00 2026 CET" in ISO's order, for {@link TimeText}
 * to read. Each number gets its meaning from those before it, by PostgreSQL's rules.
 */
final class WrittenDate {
    private static final int LONGEST = 128;
    private static final int NONE = -1;
    private static final String PART = "(?:\\d+|[a-z]+)";
    private static final String MONTH = "jan(?:uary)?|feb(?:ruary)?|mar(?:ch)?|apr(?:il)?|may|june?|july?|aug(?:ust)?"
            + "|sep(?:t|tember)?|oct(?:ober)?|nov(?:ember)?|dec(?:ember)?";
    private static final Pattern MONTH_NAME = Pattern.compile(MONTH, Pattern.CASE_INSENSITIVE);
    private static final Pattern FIELD = Pattern.compile(
            "[\\s,]*+(?:t?(?<clock>\\d+:\\d+(?::\\d+(?:\\.\\d*)?)?(?:\\s*[ap]m\\b)?)"
                    + "|(?<whole>(?:\\d+|" + MONTH + ")(?<mark>[-/.])" + PART + "\\k<mark>" + PART + ")"
                    + "|(?<part>\\d++|(?:" + MONTH + ")\\b)"
                    + "|t(?<packed>\\d{6}|\\d{4})(?!\\d)"
                    + "|(?:sun|mon|fri)(?:day)?\\b|tue(?:s|sday)?\\b|wed(?:s|nesday)?\\b|thu(?:r|rs|rsday)?\\b|sat(?:urday)?\\b"
                    + "|(?<other>\\S+))",
            Pattern.CASE_INSENSITIVE);

    private final Order order;
    private final StringBuilder suffix = new StringBuilder();
    private String clock = "";
    private int year = NONE;
    private int month = NONE;
    private int day = NONE;
    private boolean hasShortYear;
    private boolean hasNamedMonth;

    private WrittenDate(Order order) {
        this.order = order;
    }

    /** Empty if it is no date. A field that is out of range stays so. */
    static Optional<String> inIsoOrder(String text, Order order) {
        if (text.length() > LONGEST) {
            return Optional.empty();
        }
        WrittenDate date = new WrittenDate(order);
        for (Matcher field = FIELD.matcher(text); field.lookingAt(); field.region(field.end(), text.length())) {
            if (!date.take(field)) {
                return Optional.empty();
            }
        }
        return date.isWhole() ? Optional.of(date.spelled()) : Optional.empty();
    }

    private boolean take(Matcher field) {
        if (field.group("clock") != null) {
            return takeClock(field.group("clock"));
        }
        if (field.group("packed") != null) {
            return isWhole() && takePackedClock(field.group("packed"));
        }
        if (field.group("whole") != null) {
            return isEmpty() && takeWhole(field.group("whole").split("[-/.]", -1));
        }
        String part = field.group("part");
        if (part != null) {
            return isNumber(part) ? takeLoneNumber(part) : takeMonth(part);
        }
        if (field.group("other") != null) {
            suffix.append(' ').append(field.group("other"));
        }
        return true;
    }

    /** A month's name counts first, wherever it stands. */
    private boolean takeWhole(String[] parts) {
        return Arrays.stream(parts).filter(part -> !isNumber(part)).allMatch(this::takeMonth)
                && Arrays.stream(parts).filter(WrittenDate::isNumber).allMatch(this::takeNumber);
    }

    private boolean takeMonth(String name) {
        if (hasNamedMonth || !MONTH_NAME.matcher(name).matches() || (month != NONE && day != NONE)) {
            return false;
        }
        // The number before it was the day after all.
        day = month == NONE ? day : month;
        String start = name.substring(0, 3).toUpperCase(Locale.ROOT);
        month = Arrays.stream(Month.values())
                .filter(each -> each.name().startsWith(start))
                .findFirst()
                .orElseThrow()
                .getValue();
        hasNamedMonth = true;
        return true;
    }

    private boolean takeLoneNumber(String digits) {
        if (isWhole()) {
            return takePackedClock(digits);
        }
        int length = digits.length();
        if (length < 6) {
            return takeNumber(digits);
        }
        if (!isEmpty()) {
            return false;
        }
        takeYear(digits.substring(0, length - 4));
        month = value(digits.substring(length - 4, length - 2));
        day = value(digits.substring(length - 2));
        return true;
    }

    private boolean takeNumber(String digits) {
        boolean looksLikeYear = digits.length() > 2 || order == Order.YMD;
        if (isEmpty() && looksLikeYear) {
            takeYear(digits);
        } else if (isEmpty() && order == Order.DMY) {
            day = value(digits);
        } else if (month == NONE) {
            // After a year, three digits would be the day of that year.
            month = value(digits);
            return year == NONE || digits.length() != 3;
        } else if (year == NONE && (day != NONE || (hasNamedMonth && looksLikeYear))) {
            takeYear(digits);
        } else if (day != NONE) {
            return false;
        } else if (hasNamedMonth && hasShortYear && digits.length() > 2) {
            day = year;
            takeYear(digits);
        } else {
            day = value(digits);
        }
        return true;
    }

    private void takeYear(String digits) {
        year = value(digits);
        hasShortYear = digits.length() <= 2;
    }

    private boolean takePackedClock(String digits) {
        return (digits.length() == 4 || digits.length() == 6) && takeClock(digits.replaceAll("(..)(?=.)", "$1:"));
    }

    private boolean takeClock(String written) {
        boolean isFirst = clock.isEmpty();
        clock = " " + written;
        return isFirst;
    }

    private boolean isEmpty() {
        return year == NONE && month == NONE && day == NONE;
    }

    private boolean isWhole() {
        return year != NONE && month != NONE && day != NONE;
    }

    private String spelled() {
        boolean isBeforeChrist = (suffix + " ").toLowerCase(Locale.ROOT).contains(" bc ");
        int century = !hasShortYear || isBeforeChrist ? 0 : year < 70 ? 2000 : 1900;
        StringBuilder text = new StringBuilder();
        TimeText.pad(text, century + year, 1000);
        return text + "-" + Math.min(month, 99) + "-" + Math.min(day, 99) + clock + suffix;
    }

    private static boolean isNumber(String part) {
        return Character.isDigit(part.charAt(0));
    }

    /** A longer number is out of range in any field, and so is the one that stands for it. */
    private static int value(String digits) {
        return digits.length() > 7 ? 9_999_999 : Integer.parseInt(digits);
    }
}
