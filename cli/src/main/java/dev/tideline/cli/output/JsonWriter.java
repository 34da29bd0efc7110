package dev.tideline.cli.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tideline.columns.ArrayText;
import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.columns.Utf8Span;
import dev.tideline.files.ExactJson;
import dev.tideline.server.copy.RowWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Numbers keep all their digits. Those that JSON lacks, such as NaN, become strings. */
record JsonWriter(List<Column> columns, List<String> names, OutputStream out) implements RowWriter {
    @Override
    public void row(String[] values) throws IOException {
        StringBuilder line = new StringBuilder("{");
        for (int i = 0; i < values.length; i++) {
            quote(names.get(i), line.append(i == 0 ? "" : ",")).append(':');
            add(values[i], columns.get(i), line);
        }
        out.write(line.append("}\n").toString().getBytes(UTF_8));
    }

    private static void add(@Nullable String value, Column column, StringBuilder line) {
        Type type = column.type();
        if (value == null || OutputFormat.isNumber(column) && Character.isDigit(value.charAt(value.length() - 1))) {
            line.append(value);
        } else if (type.equals(Type.BOOLEAN)) {
            line.append(value.equals("t"));
        } else if (type.isJson()) {
            line.append(ExactJson.embedded(value));
        } else if (type.isArray()) {
            String separator = "";
            line.append('[');
            for (Utf8Span element : ArrayText.split(Utf8Span.of(value))) {
                add(
                        element == null ? null : element.toString(),
                        new Column(column.name(), type.element(), true),
                        line.append(separator));
                separator = ",";
            }
            line.append(']');
        } else {
            quote(value, line);
        }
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
