package dev.tideline.server.copy;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.Headroom;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Zone;
import dev.tideline.columns.text.ValueText;
import dev.tideline.sql.Statement.CopyFormat;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;

/** Joins fields into one line of text or CSV, which {@link RecordReader} would split again. */
public final class RecordWriter {
    private static final byte[] END_MARKER = {'\\', '.'};
    private static final int USUAL_BYTES = 1 << 16;
    private static final int MOST_BYTES = 65 << 20;

    private final CopyFormat format;
    private final byte[] nullText;
    private final boolean[] quoted = new boolean[256];
    private byte[] line = new byte[256];
    private int size;

    public RecordWriter(CopyFormat format) {
        this.format = format;
        this.nullText = format.nullText().getBytes(StandardCharsets.UTF_8);
        alsoQuoting("\n\r" + format.delimiter() + format.quote());
    }

    /** Has CSV fields quoted if they hold any of these ASCII characters. Returns this writer. */
    public RecordWriter alsoQuoting(String characters) {
        characters.chars().forEach(character -> quoted[character] = true);
        return this;
    }

    /** Takes UTF-8, or null for NULL. */
    public byte[] line(byte[][] fields) {
        return line(fields.length, field -> fields[field]);
    }

    public byte[] line(List<Column> columns, Batch batch, int row, Zone zone) {
        return line(columns.size(), field -> ValueText.utf8(columns.get(field).type(), batch.column(field), row, zone));
    }

    private byte[] line(int fields, IntFunction<byte[]> texts) {
        size = 0;
        for (int i = 0; i < fields; i++) {
            if (i > 0) {
                append(format.delimiter());
            }
            byte[] text = texts.apply(i);
            if (text == null) {
                appendAll(nullText);
                continue;
            }
            byte[] field = CharacterVariants.withStandIns(text, format.encoding());
            if (!format.csv()) {
                appendEscaped(field);
            } else if (needsQuotes(field)) {
                appendQuoted(field);
            } else {
                appendAll(field);
            }
        }
        append('\n');
        byte[] whole = format.encoding().equals(StandardCharsets.UTF_8)
                ? Headroom.copyOf(line, size)
                : Headroom.call(4L * size, () -> Transcoding.fromUtf8(line, size, format.encoding()));
        if (line.length > USUAL_BYTES) {
            line = new byte[USUAL_BYTES];
        }
        return whole;
    }

    private boolean needsQuotes(byte[] field) {
        for (byte character : field) {
            if (quoted[character & 0xFF]) {
                return true;
            }
        }
        return Arrays.equals(field, nullText) || Arrays.equals(field, END_MARKER);
    }

    private void appendQuoted(byte[] field) {
        append(format.quote());
        for (byte character : field) {
            if (character == format.quote() || character == format.escape()) {
                append(format.escape());
            }
            append(character);
        }
        append(format.quote());
    }

    private void appendEscaped(byte[] field) {
        for (byte character : field) {
            if (character == '\\' || character == format.delimiter() || Backslashes.isControl(character)) {
                append('\\');
                append(Backslashes.letter(character));
            } else {
                append(character);
            }
        }
    }

    private void appendAll(byte[] bytes) {
        for (byte character : bytes) {
            append(character);
        }
    }

    private void append(int character) {
        if (size == line.length) {
            if (size >= MOST_BYTES) {
                throw new SqlException(
                        SqlState.RESOURCE_LIMIT, "A row may take at most %d MB.".formatted(MOST_BYTES >> 20));
            }
            line = Headroom.copyOf(line, Math.min(size * 2, MOST_BYTES));
        }
        line[size++] = (byte) character;
    }
}
