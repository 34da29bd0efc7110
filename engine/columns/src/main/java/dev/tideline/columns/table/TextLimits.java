package dev.tideline.columns.table;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.PackedArray;
import dev.tideline.columns.PaddedTextType;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.Type;
import dev.tideline.columns.Utf8Span;
import dev.tideline.columns.Vector;
import dev.tideline.columns.VectorBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Holds text to its column's VARCHAR(n) or CHAR(n). As the standard asks, spaces beyond the limit are cut, and anything else is an error. */
public final class TextLimits {
    private TextLimits() {}

    static Batch fit(Table table, Batch batch) {
        List<Vector> vectors = new ArrayList<>(batch.columns());
        for (int index = 0; index < vectors.size(); index++) {
            Column column = table.columns().get(index);
            if (PaddedTextType.holdsSpaces(column.type().element())) {
                refuseSpacesInKey(table, index, vectors.get(index));
            } else if (column.type().kind() == Type.Kind.BPCHAR && vectors.get(index) instanceof TextVector padded) {
                vectors.set(index, cut(padded, column, index));
            } else if (isArrayOfOneLength(column.type()) && vectors.get(index) instanceof TextVector arrays) {
                vectors.set(index, cutElements(arrays, column, index));
            } else if (column.longest() > 0
                    && vectors.get(index) instanceof TextVector text
                    && mayExceed(text, column.longest())) {
                vectors.set(index, cut(text, column, index));
            }
        }
        return new Batch(batch.size(), vectors);
    }

    /** A key compares what is held, so it would take two values for different that differ only in their last spaces. */
    private static void refuseSpacesInKey(Table table, int column, Vector values) {
        if (table.keys().stream().noneMatch(key -> key.columns().contains(column))) {
            return;
        }
        boolean isArray = table.column(column).type().isArray();
        for (int row = 0; row < values.size(); row++) {
            if (isArray
                    ? values instanceof TextVector arrays
                            && !arrays.isNull(row)
                            && hasLastSpaces(Utf8Span.of(arrays, row))
                    : endsInSpace(values, row)) {
                throw new BadRowException(SqlState.NOT_SUPPORTED, spacesInKey(table.column(column)), row, column);
            }
        }
    }

    private static boolean hasLastSpaces(Utf8Span array) {
        Vector elements = elementsOf(array);
        return IntStream.range(0, elements.size()).anyMatch(at -> endsInSpace(elements, at));
    }

    private static boolean endsInSpace(Vector texts, int row) {
        return texts.get(row) instanceof String text && text.endsWith(" ");
    }

    private static Vector elementsOf(Utf8Span array) {
        VectorBuilder read = new VectorBuilder(Type.TEXT);
        for (int at = array.from(); at < array.to(); ) {
            at = PackedArray.read(array.bytes(), at, Type.Layout.TEXT, read);
        }
        return read.build();
    }

    public static String spacesInKey(Column column) {
        return "A value that ends in a space is not supported in \"%s\", a BPCHAR with a key. Make it a CHAR(n), or trim the value."
                .formatted(column.name());
    }

    private static boolean isArrayOfOneLength(Type type) {
        return type.isArray()
                && type.element().kind() == Type.Kind.BPCHAR
                && !PaddedTextType.holdsSpaces(type.element());
    }

    private static Vector cutElements(TextVector arrays, Column column, int index) {
        VectorBuilder kept = new VectorBuilder(Type.TEXT);
        for (int row = 0; row < arrays.size(); row++) {
            kept.add(arrays.isNull(row) ? null : cutElements(Utf8Span.of(arrays, row), column, row, index));
        }
        return kept.build();
    }

    private static Utf8Span cutElements(Utf8Span array, Column column, int row, int index) {
        int longest = column.type().element().precision();
        Vector elements = elementsOf(array);
        VectorBuilder trimmed = new VectorBuilder(Type.TEXT);
        for (int at = 0; at < elements.size(); at++) {
            String element = elements.get(at) instanceof String text ? PaddedTextType.unpadded(text) : null;
            if (element != null && fit(element, longest).isEmpty()) {
                throw new BadRowException(
                        SqlState.TEXT_TOO_LONG, tooLong(column.name(), "character", longest), row, index);
            }
            trimmed.add(element);
        }
        return PackedArray.of(trimmed.build(), 0, elements.size());
    }

    /** No text has more characters than bytes. */
    private static boolean mayExceed(TextVector text, int longest) {
        return IntStream.range(0, text.size())
                .anyMatch(row -> !text.isNull(row) && text.dictionary().length(text.codes()[row]) > longest);
    }

    private static Vector cut(TextVector text, Column column, int index) {
        boolean isPadded = column.type().kind() == Type.Kind.BPCHAR;
        int longest = isPadded ? column.type().precision() : column.longest();
        VectorBuilder kept = new VectorBuilder(Type.TEXT);
        for (int row = 0; row < text.size(); row++) {
            String value = text.get(row);
            Optional<String> fitted = Optional.ofNullable(value)
                    .map(given -> isPadded ? PaddedTextType.unpadded(given) : given)
                    .flatMap(given -> fit(given, longest));
            if (value != null && fitted.isEmpty()) {
                throw new BadRowException(
                        SqlState.TEXT_TOO_LONG,
                        tooLong(column.name(), isPadded ? "character" : "character varying", longest),
                        row,
                        index);
            }
            kept.add(fitted.orElse(null));
        }
        return kept.build();
    }

    /** The text as a column of that name and limit holds it. */
    public static String fit(String text, int longest, String column) {
        return fit(text, longest)
                .orElseThrow(
                        () -> new SqlException(SqlState.TEXT_TOO_LONG, tooLong(column, "character varying", longest)));
    }

    private static Optional<String> fit(String text, int longest) {
        if (text.codePointCount(0, text.length()) <= longest) {
            return Optional.of(text);
        }
        int end = text.offsetByCodePoints(0, longest);
        return text.chars().skip(end).allMatch(character -> character == ' ')
                ? Optional.of(text.substring(0, end))
                : Optional.empty();
    }

    private static String tooLong(String column, String type, int longest) {
        return "value too long for column \"%s\" of type %s(%d)".formatted(column, type, longest);
    }
}
