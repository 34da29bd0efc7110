package dev.tideline.server.session;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.columns.Zone;
import dev.tideline.columns.text.ValueText;
import dev.tideline.dataflow.outlook.Outlook;
import dev.tideline.plan.estimate.Range;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.stream.IntStream;

/** An {@link Outlook} as text, for the shell, the console and any client that asks. */
public record BoundsReport(List<Row> rows, long others, boolean moreMayAppear) {
    public static final BoundsReport NOTHING = of(Outlook.NOTHING, List.of(), Zone.UTC);

    private static final ObjectMapper JSON =
            new ObjectMapper().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);
    private static final int LONGEST_VALUE = 200;
    /** Bounds with long fractions are rounded outwards to this many digits. */
    private static final int DIGITS = 7;

    /** @param bestPlace null unless the result is sorted; {@code worstPlace} is null too if nothing limits it */
    public record Row(List<Bound> values, boolean certain, Long bestPlace, Long worstPlace) {}

    /** If it is exact, both ends are the value, which may be NULL. Otherwise a null end is no bound. */
    public record Bound(String low, String high, boolean exact, boolean nullable) {}

    public static BoundsReport of(Outlook outlook, List<Column> columns, Zone zone) {
        List<Row> rows = outlook.rows().stream()
                .map(row -> new Row(
                        IntStream.range(0, columns.size())
                                .mapToObj(index -> bound(
                                        row.values().get(index),
                                        columns.get(index).type(),
                                        zone))
                                .toList(),
                        row.certain(),
                        row.places().map(Outlook.Places::best).orElse(null),
                        row.places()
                                .map(Outlook.Places::worst)
                                .filter(worst -> worst != Outlook.Places.NO_LIMIT)
                                .orElse(null)))
                .toList();
        return new BoundsReport(rows, outlook.others(), outlook.moreMayAppear());
    }

    public static BoundsReport parse(String json) {
        try {
            return JSON.readValue(json, BoundsReport.class);
        } catch (JsonProcessingException unreadable) {
            return NOTHING;
        }
    }

    public String json() {
        return JSON.valueToTree(this).toString();
    }

    private static Bound bound(Range range, Type type, Zone zone) {
        if (range.isExact()) {
            String value = range.hasValues() ? shortened(ValueText.format(type, range.low(), zone)) : null;
            return new Bound(value, value, true, value == null);
        }
        return new Bound(
                end(range.low(), type, zone, RoundingMode.FLOOR),
                end(range.high(), type, zone, RoundingMode.CEILING),
                false,
                range.nullable());
    }

    private static String end(Object value, Type type, Zone zone, RoundingMode outwards) {
        String text = ValueText.format(type, value, zone);
        if (text == null || text.length() > LONGEST_VALUE) {
            return null;
        }
        boolean hasLongFraction = value instanceof Double number ? Double.isFinite(number) : type.scale() >= DIGITS;
        if (!hasLongFraction || text.contains("e")) {
            return text;
        }
        BigDecimal number = new BigDecimal(text);
        int wholeDigits = number.precision() - number.scale();
        return number.setScale(Math.max(0, DIGITS - wholeDigits), outwards)
                .stripTrailingZeros()
                .toPlainString();
    }

    private static String shortened(String text) {
        return text.length() <= LONGEST_VALUE ? text : text.substring(0, LONGEST_VALUE) + "…";
    }
}
