package dev.tideline.server.copy;

import dev.tideline.sql.Statement.CopyFormat;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Joins fields into one line of text or CSV, which {@link RecordReader} would split again. */
public final class RecordWriter {
    private static final byte[] END_MARKER = {'\\', '.'};

    private final CopyFormat format;
    private final byte[] nullText;
    private byte[] line = new byte[256];
    private int size;

    public RecordWriter(CopyFormat format) {
        this.format = format;
        this.nullText = format.nullText().getBytes(StandardCharsets.UTF_8);
    }

    /** Takes UTF-8, or null for NULL. */
    public byte[] line(byte[][] fields) {
        size = 0;
        for (int i = 0; i < fields.length; i++) {
            if (i > 0) {
                append(format.delimiter());
            }
            if (fields[i] == null) {
                appendAll(nullText);
            } else if (!format.csv()) {
                appendEscaped(fields[i]);
            } else if (needsQuotes(fields[i])) {
                appendQuoted(fields[i]);
            } else {
                appendAll(fields[i]);
            }
        }
        append('\n');
        return Arrays.copyOf(line, size);
    }

    private boolean needsQuotes(byte[] field) {
        for (byte character : field) {
            if (character == format.delimiter()
                    || character == format.quote()
                    || character == '\n'
                    || character == '\r') {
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
            line = Arrays.copyOf(line, size * 2);
        }
        line[size++] = (byte) character;
    }
}
