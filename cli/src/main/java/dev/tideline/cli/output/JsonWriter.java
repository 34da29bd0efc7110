package dev.tideline.cli.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;

/** Numbers keep all their digits. Those that JSON lacks, such as NaN, become strings. */
record JsonWriter(List<Column> columns, List<String> names, OutputStream out) implements RowWriter {
    @Override
    public void row(String[] values) throws IOException {
        StringBuilder line = new StringBuilder("{");
        for (int i = 0; i < values.length; i++) {
            quote(names.get(i), line.append(i == 0 ? "" : ",")).append(':');
            String value = values[i];
            if (value == null
                    || OutputFormat.isNumber(columns.get(i)) && Character.isDigit(value.charAt(value.length() - 1))) {
                line.append(value);
            } else if (columns.get(i).type().equals(Type.BOOLEAN)) {
                line.append(value.equals("t"));
            } else {
                quote(value, line);
            }
        }
        out.write(line.append("}\n").toString().getBytes(UTF_8));
    }

    private static StringBuilder quote(String text, StringBuilder line) {
        line.append('"');
        for (char character : text.toCharArray()) {
            if (Character.isISOControl(character)) {
                line.append("\\u%04x".formatted((int) character));
            } else {
                line.append(character == '"' || character == '\\' ? "\\" : "").append(character);
            }
        }
        return line.append('"');
    }
}
