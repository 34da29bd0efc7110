package dev.tideline.cli.output;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.columns.text.ValueText;
import dev.tideline.files.parquet.ParquetEncoder;
import dev.tideline.server.copy.RowWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Collects rows of text into batches for a {@link ParquetEncoder}. */
final class ParquetWriter implements RowWriter {
    private static final long GROUP_BYTES = 128 << 20;
    private static final long BATCH_CHARACTERS = 1 << 20;

    private final List<Type> types;
    private final ParquetEncoder encoder;
    private final List<List<Object>> rows = new ArrayList<>();
    private long characters;

    ParquetWriter(List<Column> columns, List<String> names, OutputStream out) throws IOException {
        this.types = columns.stream().map(column -> readAs(column.type())).toList();
        this.encoder = new ParquetEncoder(
                IntStream.range(0, types.size())
                        .mapToObj(index -> new Column(names.get(index), types.get(index), true))
                        .toList(),
                out,
                GROUP_BYTES);
    }

    /** What is stored as text need not be parsed. */
    private static Type readAs(Type type) {
        return switch (type.kind()) {
            case JSONB -> Type.JSON;
            case ARRAY -> Type.arrayOf(readAs(type.element()));
            default -> ParquetEncoder.isStoredAsText(type) ? Type.TEXT : type;
        };
    }

    @Override
    public void row(String[] values) throws IOException {
        List<Object> row = new ArrayList<>(values.length);
        for (String text : values) {
            row.add(text == null ? null : ValueText.parse(types.get(row.size()), text));
            characters += text == null ? 1 : text.length();
        }
        rows.add(row);
        if (rows.size() == Batch.USUAL_ROWS || characters >= BATCH_CHARACTERS) {
            writeRows();
        }
    }

    @Override
    public void finish() throws IOException {
        writeRows();
        encoder.finish();
    }

    private void writeRows() throws IOException {
        encoder.write(Batch.ofRows(types, rows));
        rows.clear();
        characters = 0;
    }
}
