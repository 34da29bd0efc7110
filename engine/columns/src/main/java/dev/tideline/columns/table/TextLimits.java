package dev.tideline.columns.table;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.columns.VectorBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Holds text to its column's VARCHAR(n). As the standard asks, spaces beyond the limit are cut, and anything else is an error. */
final class TextLimits {
    private TextLimits() {}

    static Batch fit(Table table, Batch batch) {
        List<Vector> vectors = new ArrayList<>(batch.columns());
        for (int index = 0; index < vectors.size(); index++) {
            Column column = table.columns().get(index);
            if (column.longest() > 0
                    && vectors.get(index) instanceof TextVector text
                    && mayExceed(text, column.longest())) {
                vectors.set(index, cut(text, column, index));
            }
        }
        return new Batch(batch.size(), vectors);
    }

    /** No text has more characters than bytes. */
    private static boolean mayExceed(TextVector text, int longest) {
        return IntStream.range(0, text.size())
                .anyMatch(row -> !text.isNull(row) && text.dictionary().length(text.codes()[row]) > longest);
    }

    private static Vector cut(TextVector text, Column column, int index) {
        VectorBuilder kept = new VectorBuilder(Type.TEXT);
        for (int row = 0; row < text.size(); row++) {
            String value = text.get(row);
            if (value != null && value.codePointCount(0, value.length()) > column.longest()) {
                int end = value.offsetByCodePoints(0, column.longest());
                if (value.chars().skip(end).anyMatch(character -> character != ' ')) {
                    String message = "value too long for column \"%s\" of type character varying(%d)"
                            .formatted(column.name(), column.longest());
                    throw new BadRowException(SqlState.TEXT_TOO_LONG, message, row, index);
                }
                value = value.substring(0, end);
            }
            kept.add(value);
        }
        return kept.build();
    }
}
