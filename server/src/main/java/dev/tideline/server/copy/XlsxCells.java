package dev.tideline.server.copy;

import dev.tideline.columns.Column;
import dev.tideline.columns.Interval;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.text.ValueText;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Values as the cells of a workbook. A spreadsheet keeps 15 digits and milliseconds. A longer id or amount stays text,
 * so that no digit of it changes. A quotient or a time is of no use as text, so it stays a number, with all its digits.
 */
final class XlsxCells {
    private static final String DAY_FORM = "yyyy\\-mm\\-dd";
    private static final String CLOCK_FORM = DAY_FORM + "\\ hh:mm:ss";
    private static final int FIRST_TIME_STYLE = 2;
    private static final int FIRST_OWN_FORM = 164;

    /** A quotient that has been stored as a decimal has more. */
    private static final int LARGEST_SCALE_OF_AMOUNTS = 16;

    /** A NUMERIC declares none, and a root or a power is printed with more. */
    private static final int LARGEST_SCALE_OF_NUMERIC_AMOUNTS = 8;

    private static final int MOST_DIGITS = 15;
    private static final int GREATEST_SCALE = 290;
    private static final int LONGEST_TEXT = 32_767;
    private static final int SERIAL_OF_1970 = 25_569;

    /** A later one would be rounded into a day that no spreadsheet has. */
    private static final String LAST_TIME = "9999-12-31 23:59:59.999";

    /** Spreadsheets disagree about earlier days. */
    private static final Pattern USUAL_TIME = Pattern.compile("(?<local>(19(?!00)|[2-9]\\d)\\d\\d-\\d\\d-\\d\\d"
            + "( [\\d:]{8}(\\.\\d{1,3}(?<micros>\\d+)?)?)?)(?<offset>[+-]\\d\\d(:\\d\\d){0,2})?");

    private final List<String> timeForms = new ArrayList<>(List.of(DAY_FORM, CLOCK_FORM));
    private final Set<String> rounded = new LinkedHashSet<>();
    private final Set<String> asText = new LinkedHashSet<>();

    /** The first styles are for anything and for text. Each form of a time has one more. */
    String styles() {
        StringBuilder forms = new StringBuilder();
        StringBuilder styles = new StringBuilder();
        for (int index = 0; index < timeForms.size(); index++) {
            forms.append("<numFmt numFmtId=\"%d\" formatCode=\"%s\"/>"
                    .formatted(FIRST_OWN_FORM + index, timeForms.get(index)));
            styles.append("<xf numFmtId=\"%d\" applyNumberFormat=\"1\"/>".formatted(FIRST_OWN_FORM + index));
        }
        return """
            <numFmts count="%d">%s</numFmts>\
            <fonts count="1"><font><sz val="11"/><name val="Calibri"/></font></fonts>\
            <fills count="2"><fill><patternFill patternType="none"/></fill><fill><patternFill patternType="gray125"/></fill></fills>\
            <borders count="1"><border/></borders><cellStyleXfs count="1"><xf/></cellStyleXfs>\
            <cellXfs count="%d"><xf/><xf numFmtId="0" quotePrefix="1"/>%s</cellXfs>\
            <cellStyles count="1"><cellStyle name="Normal" xfId="0" builtinId="0"/></cellStyles>""".formatted(timeForms.size(), forms, FIRST_TIME_STYLE + timeForms.size(), styles);
    }

    List<String> notices() {
        List<String> notices = new ArrayList<>();
        if (!rounded.isEmpty()) {
            notices.add("A spreadsheet keeps 15 digits and milliseconds, so it will round values of: "
                    + String.join(", ", rounded) + ".");
        }
        if (!asText.isEmpty()) {
            notices.add("Values that a spreadsheet cannot hold are text, which its sums leave out, in: "
                    + String.join(", ", asText) + ".");
        }
        return notices;
    }

    void add(Column column, @Nullable String value, StringBuilder out) {
        Type type = column.type();
        if (value == null) {
            out.append("<c/>");
        } else if (type.equals(Type.BOOLEAN)) {
            out.append("<c t=\"b\"><v>").append(value.equals("t") ? 1 : 0).append("</v></c>");
        } else if (type.isNumber() || type.equals(Type.REAL)) {
            addNumber(column, value, out);
        } else if (type.isTime()) {
            addTime(column, value, out);
        } else if (value.length() > LONGEST_TEXT) {
            throw new SqlException(
                    SqlState.TEXT_TOO_LONG,
                    "A value of \"%s\" is longer than the %,d characters of a spreadsheet's cell. Shorten it, or use CSV."
                            .formatted(column.name(), LONGEST_TEXT));
        } else {
            addText(value, out);
        }
    }

    /** The format spells a character that XML lacks as _xHHHH_, and so must spell the underscore of any such text too. */
    static void addText(String text, StringBuilder out) {
        out.append("<c s=\"1\" t=\"inlineStr\"><is><t xml:space=\"preserve\">");
        for (int at = 0; at < text.length(); at++) {
            char letter = text.charAt(at);
            if (letter == '<' || letter == '>' || letter == '&' || letter == '\r') {
                out.append("&#").append((int) letter).append(';');
            } else if ((letter < ' ' && letter != '\n' && letter != '\t')
                    || letter >= 0xFFFE
                    || (letter == '_' && text.startsWith("x", at + 1) && text.startsWith("_", at + 6))) {
                out.append("_x%04X_".formatted((int) letter));
            } else {
                out.append(letter);
            }
        }
        out.append("</t></is></c>");
    }

    private void addNumber(Column column, String number, StringBuilder out) {
        if (isNumberInCell(column, number)) {
            out.append("<c><v>").append(number).append("</v></c>");
        } else {
            asText.add(column.name());
            addText(number, out);
        }
    }

    private boolean isNumberInCell(Column column, String number) {
        if (number.isEmpty() || !Character.isDigit(number.charAt(number.length() - 1))) {
            return false;
        }
        if (number.length() <= MOST_DIGITS && number.indexOf('e') < 0) {
            return true;
        }
        BigDecimal printed = new BigDecimal(number);
        BigDecimal digits = printed.stripTrailingZeros();
        if (Math.abs(digits.precision() - digits.scale()) > GREATEST_SCALE) {
            return false;
        }
        if (digits.precision() <= MOST_DIGITS || column.type().layout() == Type.Layout.DOUBLE) {
            return true;
        }
        int largest = column.type().isNumeric() ? LARGEST_SCALE_OF_NUMERIC_AMOUNTS : LARGEST_SCALE_OF_AMOUNTS;
        boolean isQuotient = digits.scale() > 0 && printed.scale() > largest;
        if (isQuotient) {
            rounded.add(column.name());
        }
        return isQuotient;
    }

    /** A cell has no zone. It holds the time as it is written, and its form shows the offset. */
    private void addTime(Column column, String text, StringBuilder out) {
        Matcher time = USUAL_TIME.matcher(text);
        if (!time.matches() || time.group("local").compareTo(LAST_TIME) > 0) {
            asText.add(column.name());
            addText(text, out);
            return;
        }
        if (time.group("micros") != null) {
            rounded.add(column.name());
        }
        String form = time.group("offset") != null
                ? CLOCK_FORM + "&quot;" + time.group("offset") + "&quot;"
                : column.type().equals(Type.DATE) ? DAY_FORM : CLOCK_FORM;
        if (!timeForms.contains(form)) {
            timeForms.add(form);
        }
        long micros = (long) ValueText.parse(Type.TIMESTAMP, time.group("local"));
        out.append("<c s=\"")
                .append(FIRST_TIME_STYLE + timeForms.indexOf(form))
                .append("\"><v>")
                .append(SERIAL_OF_1970 + (double) micros / Interval.DAY)
                .append("</v></c>");
    }
}
