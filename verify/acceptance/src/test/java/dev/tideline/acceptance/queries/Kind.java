package dev.tideline.acceptance.queries;

import java.math.BigDecimal;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The types of random expressions. Numbers come in two sizes, so that arithmetic can keep clear of overflow. */
enum Kind {
    SMALL("%s", "-40|-7|-3|-2|-1|0|0|0|1|1|2|2|3|4|5|7|12|20|55"),
    WHOLE("%s", """
            -9223372036854775808|-9007199254740993|-2147483649|-2147483648|-32768|-1|0|1|2|7|32767|16777217|2147483647|\
            2147483648|9007199254740992|9007199254740993|9223372036854775807"""),
    DECIMAL("%s", "-999.99|-2.50|-1.5|-0.01|0.0|0.1|0.25|0.5|1.0|2.0|2.5|7.00|99.99"),
    WIDE("%s", """
            -99999999999999999999999999.9999|-922337203685477.5808|-2.5|0.0|0.0001|1.0|2.0|922337203685477.5807|\
            922337203685477.5808|9223372036854775807.0|12345678901234567890.1234|99999999999999999999999999.9999"""),
    DOUBLE(
            "'%s'::float8",
            "-Infinity|-1e200|-1e16|-2.5|-0.1|-0|0|5e-324|1e-7|0.1|0.25|0.3|1|2|2.5|9007199254740992|1e16|1e200|Infinity|NaN"),
    REAL("'%s'::real", "-Infinity|-1e20|-1.5|-0|0|1e-45|0.1|0.25|1|2.5|16777216|1e20|Infinity|NaN"),
    TEXT(
            "'%s'::text",
            "| pad |50%|A|B|Zoë 𝄞|a|a|a_b|ab|abcdefgh|abcdefghijklmnopqrstuvwxyz0123456789-a|abcdefghijklmnopqrstuvwxyz0123456789-b|b|é|\uFFFD|𝄞"),
    TRUTH("%s", "false|true"),
    DAY(
            "DATE '%s'",
            "0100-01-01|1969-12-31|1970-01-01|2024-01-31|2024-02-29|2025-12-29|2025-12-31|2026-01-01|2026-01-02|9000-12-31"),
    TIME("TIMESTAMP '%s'", """
            0100-01-01 00:00:00|1969-12-31 23:59:59.999999|1970-01-01 00:00:00|2024-01-30 23:00:00|2024-01-31 12:00:00|\
            2024-02-29 23:59:59.999999|2025-12-31 23:59:59.999999|2026-01-01 00:00:00|2026-01-01 08:30:15.25|\
            2026-01-01 23:00:00|2026-01-02 00:00:00|2026-01-02 00:00:00.000001|9000-12-31 23:59:59.999999"""),
    SPAN(
            "INTERVAL '%s'",
            "-1 mon|-1 day|-00:00:00.000001|00:00:00|01:00:00|1 day -01:00:00|1 day|24:00:00|36:00:00|30 days|1 mon|1 year 2 days");

    private static final List<Kind> WEIGHTED = List.of(
            SMALL, SMALL, SMALL, SMALL, SMALL, SMALL, WHOLE, WHOLE, DECIMAL, DECIMAL, WIDE, DOUBLE, DOUBLE, REAL, TEXT,
            TEXT, TEXT, TRUTH, DAY, TIME, TIME, SPAN);
    private static final Pattern SPAN_PART =
            Pattern.compile("([-+]?\\d+) (year|mon|day)|([-+]?)(\\d+):(\\d+):([\\d.]+)");

    /** Ordinary and edge values, in rising order. */
    final List<String> values;

    private final String literal;

    Kind(String literal, String values) {
        this.literal = literal;
        this.values = List.of(values.split("\\|"));
    }

    static Kind any(Dice dice) {
        return dice.pick(WEIGHTED);
    }

    String literal(Dice dice) {
        return "(" + literal.formatted(dice.pick(values)) + ")";
    }

    /** One spelling for values that SQL holds equal: a group may show either zero, and "1 day" or "24:00:00". */
    String canonical(String text) {
        return switch (this) {
            case SMALL, WHOLE, TEXT, TRUTH, DAY, TIME -> text;
            case DECIMAL, WIDE -> new BigDecimal(text).stripTrailingZeros().toPlainString();
            case DOUBLE -> Double.toString(Double.parseDouble(text) + 0.0);
            case REAL -> Float.toString(Float.parseFloat(text) + 0f);
            case SPAN -> seconds(text).stripTrailingZeros().toPlainString() + " s";
        };
    }

    private static BigDecimal seconds(String interval) {
        BigDecimal total = BigDecimal.ZERO;
        for (Matcher part = SPAN_PART.matcher(interval); part.find(); ) {
            if (part.group(1) != null) {
                long days = part.group(2).equals("year") ? 360 : part.group(2).equals("mon") ? 30 : 1;
                total = total.add(BigDecimal.valueOf(Long.parseLong(part.group(1)) * days * 86_400));
            } else {
                long minutes = Long.parseLong(part.group(4)) * 60 + Long.parseLong(part.group(5));
                BigDecimal time = new BigDecimal(part.group(6)).add(BigDecimal.valueOf(minutes * 60));
                total = part.group(3).equals("-") ? total.subtract(time) : total.add(time);
            }
        }
        return total;
    }
}
