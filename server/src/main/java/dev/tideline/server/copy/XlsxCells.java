package dev.tideline.server.copy;

import dev.tideline.columns.Column;
import dev.tideline.columns.Interval;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.text.ValueText;
import java.math.BigDecimal;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Values as the cells of a workbook. A value becomes a number or a date only if a spreadsheet holds it exactly, and otherwise stays text. */
final class XlsxCells {
    /** In order: general, text, a date, and a date with a time. */
    static final String STYLES = """
            <numFmts count="2"><numFmt numFmtId="164" formatCode="yyyy\\-mm\\-dd"/><numFmt numFmtId="165" formatCode="yyyy\\-mm\\-dd\\ hh:mm:ss"/></numFmts>\
            <fonts count="1"><font><sz val="11"/><name val="Calibri"/></font></fonts>\
            <fills count="2"><fill><patternFill patternType="none"/></fill><fill><patternFill patternType="gray125"/></fill></fills>\
            <borders count="1"><border/></borders><cellStyleXfs count="1"><xf/></cellStyleXfs>\
            <cellXfs count="4"><xf/><xf numFmtId="0" quotePrefix="1"/>\
            <xf numFmtId="164" applyNumberFormat="1"/><xf numFmtId="165" applyNumberFormat="1"/></cellXfs>\
            <cellStyles count="1"><cellStyle name="Normal" xfId="0" builtinId="0"/></cellStyles>""";

    private static final int MOST_DIGITS = 15;
    private static final int GREATEST_SCALE = 290;
    private static final int LONGEST_TEXT = 32_767;
    private static final int SERIAL_OF_1970 = 25_569;

    /** Spreadsheets disagree about earlier days, and keep only milliseconds. */
    private static final Pattern USUAL_TIME =
            Pattern.compile("(19(?!00)|[2-9]\\d)\\d\\d-\\d\\d-\\d\\d( [\\d:]{8}(\\.\\d{1,3})?)?");

    private XlsxCells() {}

    static void add(Column column, @Nullable String value, StringBuilder out) {
        Type type = column.type();
        if (value == null) {
            out.append("<c/>");
        } else if (type.equals(Type.BOOLEAN)) {
            out.append("<c t=\"b\"><v>").append(value.equals("t") ? 1 : 0).append("</v></c>");
        } else if ((type.isNumber() || type.equals(Type.REAL)) && fitsCell(value, type)) {
            out.append("<c><v>").append(value).append("</v></c>");
        } else if ((type.equals(Type.DATE) || type.equals(Type.TIMESTAMP))
                && USUAL_TIME.matcher(value).matches()) {
            double serial = SERIAL_OF_1970 + (double) (long) ValueText.parse(Type.TIMESTAMP, value) / Interval.DAY;
            out.append("<c s=\"")
                    .append(type.equals(Type.DATE) ? 2 : 3)
                    .append("\"><v>")
                    .append(serial)
                    .append("</v></c>");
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

    private static boolean fitsCell(String number, Type type) {
        if (!Character.isDigit(number.charAt(number.length() - 1))) {
            return false;
        }
        if (number.length() <= MOST_DIGITS && number.indexOf('e') < 0) {
            return true;
        }
        BigDecimal digits = new BigDecimal(number).stripTrailingZeros();
        return Math.abs(digits.scale()) <= GREATEST_SCALE
                && (digits.precision() <= MOST_DIGITS || type.layout() == Type.Layout.DOUBLE);
    }
}
