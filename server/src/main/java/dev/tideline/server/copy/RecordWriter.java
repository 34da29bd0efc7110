package dev.tideline.server.copy;

import dev.tideline.columns.Headroom;
import dev.tideline.columns.ShortStrings;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Utf8Span;
import dev.tideline.sql.Statement.CopyFormat;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Joins fields into one line of text or CSV, which {@link RecordReader} would split again. */
public final class RecordWriter {
    private static final byte[] END_MARKER = {'\\', '.'};
    private static final int USUAL_BYTES = 1 << 16;
    private static final int MOST_BYTES = 65 << 20;

    private final CopyFormat format;
    private final byte[] nullText;
    private final boolean[] quoted = new boolean[256];
    private final boolean[] escaped = new boolean[256];
    private final boolean isUtf8;
    private int fields;
    private byte[] line = new byte[256];
    private int size;

    public RecordWriter(CopyFormat format) {
        this.format = format;
        this.nullText = format.nullText().getBytes(StandardCharsets.UTF_8);
        alsoQuoting("\n\r" + format.delimiter() + format.quote());
        this.isUtf8 = format.encoding().equals(StandardCharsets.UTF_8);
        for (int octet = 0; octet < escaped.length; octet++) {
            byte character = (byte) octet;
            escaped[octet] = character == '\\' || character == format.delimiter() || Backslashes.isControl(character);
        }
    }

    /** Has CSV fields quoted if they hold any of these ASCII characters. Returns this writer. */
    public RecordWriter alsoQuoting(String characters) {
        characters.chars().forEach(character -> quoted[character] = true);
        return this;
    }

    /** Takes UTF-8, or null for NULL. */
    public byte[] line(byte[][] fields) {
        beginLine();
        for (byte[] field : fields) {
            add(field);
        }
        Utf8Span whole = endLine();
        return Headroom.copyOf(whole.bytes(), whole.length());
    }

    public void beginLine() {
        size = 0;
        fields = 0;
    }

    /** Takes UTF-8, or null for NULL. */
    public void add(byte @Nullable [] field) {
        if (field == null) {
            addNull();
        } else {
            add(field, 0, field.length);
        }
    }

    public void addNull() {
        separate();
        append(nullText, 0, nullText.length);
    }

    public void add(byte[] text, int from, int length) {
        separate();
        if (isUtf8) {
            appendField(text, from, from + length);
        } else {
            byte[] field = CharacterVariants.withStandIns(
                    Headroom.call(length, () -> Arrays.copyOfRange(text, from, from + length)), format.encoding());
            appendField(field, 0, field.length);
        }
    }

    /** The line in the format's encoding, from the start of an array that the next line may overwrite. */
    public Utf8Span endLine() {
        append('\n');
        byte[] whole =
                isUtf8 ? line : Headroom.call(4L * size, () -> Transcoding.fromUtf8(line, size, format.encoding()));
        if (line.length > USUAL_BYTES) {
            line = new byte[USUAL_BYTES];
        }
        return new Utf8Span(whole, 0, isUtf8 ? size : whole.length);
    }

    private void separate() {
        if (fields++ > 0) {
            append(format.delimiter());
        }
    }

    private void appendField(byte[] text, int from, int to) {
        if (format.csv()
                && (hasAny(quoted, text, from, to) || is(nullText, text, from, to) || is(END_MARKER, text, from, to))) {
            appendQuoted(text, from, to);
        } else if (!format.csv() && hasAny(escaped, text, from, to)) {
            appendEscaped(text, from, to);
        } else {
            append(text, from, to - from);
        }
    }

    private static boolean hasAny(boolean[] characters, byte[] text, int from, int to) {
        for (int at = from; at < to; at++) {
            if (characters[text[at] & 0xFF]) {
                return true;
            }
        }
        return false;
    }

    private static boolean is(byte[] word, byte[] text, int from, int to) {
        return word.length == to - from && Arrays.equals(word, 0, word.length, text, from, to);
    }

    private void appendQuoted(byte[] text, int from, int to) {
        append(format.quote());
        for (int at = from; at < to; at++) {
            if (text[at] == format.quote() || text[at] == format.escape()) {
                append(format.escape());
            }
            append(text[at]);
        }
        append(format.quote());
    }

    private void appendEscaped(byte[] text, int from, int to) {
        for (int at = from; at < to; at++) {
            if (escaped[text[at] & 0xFF]) {
                append('\\');
                append(Backslashes.letter(text[at]));
            } else {
                append(text[at]);
            }
        }
    }

    private void append(byte[] bytes, int from, int length) {
        if (length > line.length - size) {
            grow(length);
        }
        ShortStrings.append(bytes, from, line, size, length);
        size += length;
    }

    private void append(int character) {
        if (size == line.length) {
            grow(1);
        }
        line[size++] = (byte) character;
    }

    private void grow(int more) {
        if (more > MOST_BYTES - size) {
            throw new SqlException(
                    SqlState.RESOURCE_LIMIT, "A row may take at most %d MB.".formatted(MOST_BYTES >> 20));
        }
        line = Headroom.copyOf(line, Math.clamp(2L * line.length, size + more, MOST_BYTES));
    }
}
