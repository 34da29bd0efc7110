package dev.tideline.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tideline.columns.ArrayText;
import dev.tideline.columns.Column;
import dev.tideline.columns.PackedArray;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.Utf8;
import dev.tideline.columns.Utf8Span;
import dev.tideline.columns.VectorBuilder;
import dev.tideline.columns.text.ValueText;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads one column's values from the text that files have for them: SQL's forms, and those that the options add. */
public final class TextValues {
    private static final Pattern COMMA_NUMBER =
            Pattern.compile("[+-]?(\\d*|[1-9]\\d{0,2}([.\\h]\\d{3})++)(,\\d*)?([eE][+-]?\\d+)?");
    private static final Pattern THOUSANDS_MARK = Pattern.compile("[.\\h]");

    private final Column column;
    private final ValueOptions options;
    private final boolean isTime;
    private final boolean isInteger;
    private final boolean hasDecimalComma;

    /** For an array whose elements the options bear on. */
    private final @Nullable TextValues elements;

    public TextValues(Column column, ValueOptions options) {
        this.column = column;
        this.options = options;
        this.isTime = TimeValues.isTime(column.type());
        this.isInteger = column.type().isInteger();
        this.hasDecimalComma = options.decimalComma() && CommonTypes.isNumber(column.type());
        Type element = column.type().element();
        boolean hasOptions = TimeValues.isTime(element) || (options.decimalComma() && CommonTypes.isNumber(element));
        this.elements = column.type().isArray() && hasOptions ? new TextValues(column.element(), options) : null;
    }

    public void add(String text, VectorBuilder out) {
        byte[] bytes = text.getBytes(UTF_8);
        add(bytes, 0, bytes.length, out);
    }

    public void add(byte[] bytes, int from, int to, VectorBuilder out) {
        if (elements != null) {
            out.add(elements.array(new Utf8Span(bytes, from, to)));
            return;
        }
        try {
            if (isTime && options.datePattern() != null) {
                byte[] iso = options.datePattern()
                        .toIso(Utf8.string(bytes, from, to).strip())
                        .getBytes(UTF_8);
                out.addLong(TimeValues.parse(column.type(), iso, 0, iso.length, options));
            } else if (isTime) {
                if (column.refusesRounding()) {
                    TimeValues.requireMidnight(bytes, from, to, options);
                }
                out.addLong(TimeValues.parse(column.type(), bytes, from, to, options));
            } else if (hasDecimalComma) {
                byte[] plain =
                        withDecimalPoint(Utf8.string(bytes, from, to).strip()).getBytes(UTF_8);
                addPlain(plain, 0, plain.length, out);
            } else {
                addPlain(bytes, from, to, out);
            }
        } catch (SqlException e) {
            throw new SqlException(e.state(), e.getMessage() + advice(e.state(), Utf8.string(bytes, from, to)), e);
        }
    }

    /** Whether the text is a value of the column. */
    public boolean accepts(String text) {
        try {
            add(text, new VectorBuilder(column.type()));
            return true;
        } catch (SqlException _) {
            return false;
        }
    }

    private Utf8Span array(Utf8Span text) {
        VectorBuilder values = new VectorBuilder(column.type());
        for (Utf8Span element : ArrayText.split(text)) {
            if (element == null) {
                values.addNull();
            } else {
                add(element.bytes(), element.from(), element.to(), values);
            }
        }
        return PackedArray.of(values.build(), 0, values.size());
    }

    private void addPlain(byte[] bytes, int from, int to, VectorBuilder out) {
        int end = isInteger ? endOfWholeNumber(bytes, from, to) : to;
        // A whole double is printed with one zero. More are a decimal's.
        if (to - end == ".0".length() && end - from > FloatDigits.DOUBLE_DIGITS) {
            Long whole = (Long) ValueText.parse(column.type(), Utf8.string(bytes, from, end));
            if (FloatDigits.showsAsWritten(whole.toString(), Type.DOUBLE)) {
                FloatDigits.requireExactInteger(whole.doubleValue());
            }
        }
        ValueText.parse(column, bytes, from, end - from, out, options.zone());
    }

    /** Leaves out a fraction of zeros. pandas writes 12 as 12.0 if another value in its column is missing. */
    private static int endOfWholeNumber(byte[] bytes, int from, int to) {
        int point = to - 1;
        while (point > from && bytes[point] == '0') {
            point--;
        }
        // 12.000 may be twelve thousand.
        return point > from && bytes[point] == '.' && to - point != ".000".length() ? point : to;
    }

    /** Rewrites a number such as 1.234,5. Any other text with a point is refused. */
    private static String withDecimalPoint(String text) {
        if (COMMA_NUMBER.matcher(text).matches()) {
            return THOUSANDS_MARK.matcher(text).replaceAll("").replace(',', '.');
        }
        if (text.contains(".")) {
            throw new SqlException(SqlState.INVALID_TEXT, "\"%s\" does not fit --decimal-comma".formatted(text));
        }
        return text;
    }

    private String advice(SqlState state, String text) {
        if (state != SqlState.INVALID_TEXT && state != SqlState.INVALID_DATETIME && state != SqlState.NOT_SUPPORTED) {
            return "";
        } else if (text.chars().noneMatch(Character::isDigit)) {
            return ". If that stands for a missing value in CSV, name it with --null.";
        } else if (isTime && options.datePattern() == null) {
            return ". For a form other than YYYY-MM-DD, give --date-format, such as DD.MM.YYYY.";
        } else if (CommonTypes.isNumber(column.type()) && !hasDecimalComma) {
            return ". A number is written like %s, with no thousands separator or unit.%s"
                    .formatted(
                            isInteger ? "-1234" : "-1234.5",
                            text.contains(",") ? " For 1.234,5 give --decimal-comma." : "");
        }
        return "";
    }
}
