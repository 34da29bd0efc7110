package dev.tideline.server.copy;

import dev.tideline.columns.Headroom;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.sql.Statement.CopyFormat;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Splits text or CSV into records of fields. Fields stay bytes, and a quoted empty field stays
 * distinct from NULL, which is why no CSV library serves here.
 */
public final class RecordReader {
    /** The rules for quotes and line ends. */
    public enum Dialect {
        /** PostgreSQL's: a quotation may open and close anywhere in a field. */
        COPY,
        /**
         * CSV as programs save it: a quotation is a whole field, and any other quote is text, such as an inch mark. Lines
         * end in LF or CR LF, and a byte order mark may come first.
         */
        FILE,
        /** The same, with a space after each delimiter. */
        SPACED_FILE
    }

    private static final int END = -1;
    private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(StandardCharsets.UTF_8);

    /** A little more than the longest line that is ever sent to a client. */
    private static final int MAX_RECORD_BYTES = 66 << 20;

    private static final int HUGE_RECORD_BYTES = 16 << 20;
    private static final int USUAL_RECORD_BYTES = 128 << 10;
    private static final int MAX_FIELDS = 1 << 14;
    private static final byte[] END_MARKER = {'\\', '.'};

    private final InputStream in;
    private final CopyFormat format;
    private final Dialect dialect;
    private final Runnable beforeHugeRecord;
    private final byte[] nullText;
    private final boolean[] special = new boolean[256];
    private final boolean[] specialInQuotes = new boolean[256];
    private final boolean[] endsPlainText;
    private final byte[] input = new byte[1 << 16];
    private int position;
    private int limit;

    private byte[] bytes = new byte[1 << 10];
    private int size;
    private int[] ends = new int[16];
    private boolean[] nulls = new boolean[16];
    private int fields;
    private boolean quoted;
    private boolean hasQuotes;
    private final BitSet quotations = new BitSet();
    private long line;
    private long nextLine = 1;

    /** How the first line ended. Null until it has. */
    private String lineEnd;

    public RecordReader(InputStream in, CopyFormat format, Dialect dialect) throws IOException {
        this(in, format, dialect, () -> {});
    }

    /** @param beforeHugeRecord runs before a record gets more than 16 MB, and may wait until there is room */
    RecordReader(InputStream in, CopyFormat format, Dialect dialect, Runnable beforeHugeRecord) throws IOException {
        this.beforeHugeRecord = beforeHugeRecord;
        this.in = Transcoding.toUtf8(in, format.encoding());
        this.format = format;
        this.dialect = dialect;
        this.nullText = format.nullText().getBytes(StandardCharsets.UTF_8);
        for (int character : new int[] {'\n', '\r', format.delimiter()}) {
            special[character] = true;
        }
        for (int character : new int[] {'\n', format.quote(), format.escape()}) {
            specialInQuotes[character] = true;
        }
        if (dialect == Dialect.COPY) {
            special[format.csv() ? format.quote() : '\\'] = true;
        }
        endsPlainText = special.clone();
        endsPlainText[format.quote()] = true;
        endsPlainText[' '] |= dialect == Dialect.SPACED_FILE;
    }

    /** Moves to the next record, or returns false at the end of the data. */
    public boolean next() throws IOException {
        size = 0;
        fields = 0;
        hasQuotes = false;
        quotations.clear();
        line = nextLine;
        if (line == 1 && dialect != Dialect.COPY) {
            skipByteOrderMark();
        }
        if (peek() == END) {
            return false;
        }
        int terminator;
        do {
            readPlainFields();
            terminator = readField();
        } while (terminator == format.delimiter());
        if (terminator != END) {
            endLine(terminator);
        }
        nextLine++;
        return fields > 1 || dialect != Dialect.COPY || terminator == END || !isEndMarker();
    }

    /** Skips lines until the one of that number is behind it. They need not be records, so quotes mean nothing. */
    public void skipPastLine(long number) throws IOException {
        while (nextLine <= number && peek() != END) {
            int character = read();
            if (character == '\n' || (character == '\r' && peek() != '\n')) {
                nextLine++;
            }
        }
    }

    private void skipByteOrderMark() throws IOException {
        int length = BYTE_ORDER_MARK.length;
        if (peek() != END && Arrays.equals(input, 0, length, BYTE_ORDER_MARK, 0, length)) {
            position = length;
        }
    }

    /** The memory that it takes, or zero unless it is in the middle of a long one. */
    int longRecordBytes() {
        return bytes.length > USUAL_RECORD_BYTES ? bytes.length : 0;
    }

    /** Gives back the memory that a long one took. */
    void forgetRecord() {
        if (longRecordBytes() > 0) {
            bytes = new byte[USUAL_RECORD_BYTES];
        }
    }

    /** The line on which this record starts, from 1. */
    public long line() {
        return line;
    }

    public int fields() {
        return fields;
    }

    /** Whether any field of this record is in quotes. */
    public boolean hasQuotes() {
        return hasQuotes;
    }

    /** Whether a field of a file is in quotes. */
    public boolean isQuotation(int field) {
        return quotations.get(field);
    }

    public byte[] bytes() {
        return bytes;
    }

    public int start(int field) {
        return field == 0 ? 0 : ends[field - 1];
    }

    public int end(int field) {
        return ends[field];
    }

    public boolean isNull(int field) {
        return nulls[field];
    }

    /** Whether the field would be NULL without its quotes. */
    public boolean isNullText(int field) {
        return isNullText(start(field), end(field));
    }

    private boolean isNullText(int from, int to) {
        return to - from == nullText.length && Arrays.equals(bytes, from, to, nullText, 0, nullText.length);
    }

    public String text(int field) {
        return new String(bytes, start(field), end(field) - start(field), StandardCharsets.UTF_8);
    }

    /** As in PostgreSQL, all lines end alike. Any other break may be part of a value, which would become two rows. */
    private void endLine(int terminator) throws IOException {
        String end = terminator == '\n' ? "LF" : "CR";
        if (terminator == '\r' && peek() == '\n') {
            position++;
            end = dialect == Dialect.COPY ? "CR LF" : "LF";
        }
        if (lineEnd == null) {
            lineEnd = end;
        } else if (!lineEnd.equals(end)) {
            throw malformed("this line ends in %s, and the first in %s. A line break in a value must be %s."
                    .formatted(end, lineEnd, format.csv() ? "quoted" : "written \\r or \\n"));
        }
    }

    /** Old clients end their data with a line holding only a backslash and a dot. */
    private boolean isEndMarker() throws IOException {
        if (quoted || !Arrays.equals(bytes, 0, size, END_MARKER, 0, END_MARKER.length)) {
            return false;
        }
        // pg_restore sends empty lines after it.
        while (!format.csv() && peek() == '\n') {
            position++;
        }
        if (peek() != END) {
            throw malformed("there is more data after the end marker \\.");
        }
        return true;
    }

    /** Takes the next fields in one pass, for as long as they are in the buffer, end in a delimiter and need no decoding. */
    private void readPlainFields() {
        byte[] source = input;
        byte[] target = bytes;
        int delimiter = format.delimiter();
        int written = size;
        int end = Math.min(limit, position + target.length - written);
        for (int at = position; at < end; at++) {
            byte character = source[at];
            if (!endsPlainText[character & 0xFF]) {
                target[written++] = character;
            } else if (character == delimiter) {
                boolean isNull = isNullText(size, written);
                size = written;
                position = at + 1;
                endField(isNull);
            } else {
                return;
            }
        }
    }

    /** Returns the byte that ended the field. */
    private int readField() throws IOException {
        int start = size;
        boolean escaped = false;
        quoted = false;
        if (dialect != Dialect.COPY) {
            readWholeQuotation();
        }
        int character;
        while (true) {
            copyUntil(special);
            character = read();
            if (character == END || character == format.delimiter() || character == '\n' || character == '\r') {
                break;
            } else if (!special[character]) {
                append(character);
            } else if (format.csv()) {
                readQuoted();
            } else {
                escaped = true;
                append(character);
                append(readEscaped());
            }
        }
        boolean isNull = !quoted && isNullText(start, size);
        if (escaped && !isNull && !Arrays.equals(bytes, 0, size, END_MARKER, 0, END_MARKER.length)) {
            size = Backslashes.decode(bytes, start, size);
            quoted = true;
        }
        endField(isNull);
        return character;
    }

    /** Reads a field that starts with a quote. If more follows the closing quote, the quotes do not pair as they seem to. */
    private void readWholeQuotation() throws IOException {
        if (dialect == Dialect.SPACED_FILE && fields > 0 && peek() == ' ') {
            position++;
        }
        if (peek() == format.quote()) {
            position++;
            readQuoted();
            quotations.set(fields);
            int next = peek();
            if (next != END && !special[next]) {
                throw new BadQuotes("a quoted field goes on after its closing quote");
            }
        }
    }

    private void copyUntil(boolean[] stops) {
        int end = position;
        while (end < limit && !stops[input[end] & 0xFF]) {
            end++;
        }
        makeRoom(end - position);
        System.arraycopy(input, position, bytes, size, end - position);
        size += end - position;
        position = end;
    }

    private void readQuoted() throws IOException {
        quoted = true;
        hasQuotes = true;
        while (true) {
            copyUntil(specialInQuotes);
            int character = read();
            if (character == END) {
                throw new BadQuotes("a quoted field never ends");
            } else if (character == format.escape() && (peek() == format.quote() || peek() == format.escape())) {
                character = read();
            } else if (character == format.quote()) {
                return;
            } else if (character == '\n') {
                nextLine++;
            }
            append(character);
        }
    }

    private int readEscaped() throws IOException {
        int character = read();
        if (character == END) {
            throw malformed("the data ends in a backslash");
        } else if (character == '.' && (fields > 0 || size > 1 || (peek() != '\n' && peek() != '\r'))) {
            throw malformed("the end marker \\. must be alone on a line that ends. In a value, write \\\\. instead");
        } else if (character == '\n') {
            nextLine++;
        }
        return character;
    }

    private void endField(boolean isNull) {
        if (fields == ends.length) {
            if (fields == MAX_FIELDS) {
                throw malformed("a record has more than " + MAX_FIELDS + " fields");
            }
            ends = Arrays.copyOf(ends, fields * 2);
            nulls = Arrays.copyOf(nulls, fields * 2);
        }
        nulls[fields] = isNull;
        ends[fields++] = size;
    }

    private void append(int character) {
        makeRoom(1);
        bytes[size++] = (byte) character;
    }

    private void makeRoom(int more) {
        if (size + more > bytes.length) {
            if (size + more > MAX_RECORD_BYTES) {
                throw new SqlException(SqlState.RESOURCE_LIMIT, "a record is longer than 66 MB");
            }
            boolean isHuge = size + more > HUGE_RECORD_BYTES;
            if (isHuge) {
                beforeHugeRecord.run();
            }
            int most = isHuge ? MAX_RECORD_BYTES : HUGE_RECORD_BYTES;
            bytes = Headroom.copyOf(bytes, Math.clamp(2L * bytes.length, size + more, most));
        }
    }

    private int peek() throws IOException {
        if (position == limit) {
            fill();
        }
        return position == limit ? END : input[position] & 0xFF;
    }

    private void fill() throws IOException {
        position = 0;
        try {
            limit = Math.max(0, in.read(input));
        } catch (CharacterCodingException e) {
            // The decoder works ahead of the line that is being read.
            throw new SqlException(
                    SqlState.INVALID_ENCODING,
                    "this line or a later one has bytes that are not text in the encoding " + format.encoding(),
                    e);
        }
    }

    private int read() throws IOException {
        int character = peek();
        if (character != END) {
            position++;
        }
        return character;
    }

    /** The quotes of a record do not pair up. */
    public static final class BadQuotes extends SqlException {
        private BadQuotes(String problem) {
            super(SqlState.BAD_COPY_FORMAT, problem);
        }
    }

    private static SqlException malformed(String problem) {
        return new SqlException(SqlState.BAD_COPY_FORMAT, problem);
    }
}
