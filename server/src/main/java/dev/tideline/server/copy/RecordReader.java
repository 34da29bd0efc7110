package dev.tideline.server.copy;

import dev.tideline.columns.Headroom;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.sql.Statement.CopyFormat;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * Splits text or CSV into records of fields. Fields stay bytes, and a quoted empty field stays
 * distinct from NULL, which is why no CSV library serves here.
 */
public final class RecordReader {
    private static final int END = -1;

    /** A little more than the longest line that is ever sent to a client. */
    private static final int MAX_RECORD_BYTES = 66 << 20;

    private static final int HUGE_RECORD_BYTES = 16 << 20;
    private static final int USUAL_RECORD_BYTES = 128 << 10;
    private static final int MAX_FIELDS = 1 << 14;
    private static final byte[] END_MARKER = {'\\', '.'};

    private final InputStream in;
    private final CopyFormat format;
    private final Runnable beforeHugeRecord;
    private final byte[] nullText;
    private final boolean[] special = new boolean[256];
    private final byte[] input = new byte[1 << 16];
    private int position;
    private int limit;

    private byte[] bytes = new byte[1 << 10];
    private int size;
    private int[] ends = new int[16];
    private boolean[] nulls = new boolean[16];
    private int fields;
    private boolean quoted;
    private long line;
    private long nextLine = 1;

    /** How the first line ended. Null until it has. */
    private String lineEnd;

    public RecordReader(InputStream in, CopyFormat format) {
        this(in, format, () -> {});
    }

    /** @param beforeHugeRecord runs before a record gets more than 16 MB, and may wait until there is room */
    RecordReader(InputStream in, CopyFormat format, Runnable beforeHugeRecord) {
        this.beforeHugeRecord = beforeHugeRecord;
        this.in = in;
        this.format = format;
        this.nullText = format.nullText().getBytes(StandardCharsets.UTF_8);
        for (int character : new int[] {'\n', '\r', format.delimiter(), format.csv() ? format.quote() : '\\'}) {
            special[character] = true;
        }
    }

    /** Moves to the next record, or returns false at the end of the data. */
    public boolean next() throws IOException {
        size = 0;
        fields = 0;
        line = nextLine;
        if (peek() == END) {
            return false;
        }
        int terminator;
        do {
            terminator = readField();
        } while (terminator == format.delimiter());
        if (terminator != END) {
            endLine(terminator);
        }
        nextLine++;
        return fields > 1 || !isEndMarker();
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

    public String text(int field) {
        return new String(bytes, start(field), end(field) - start(field), StandardCharsets.UTF_8);
    }

    /** As in PostgreSQL, all lines end alike. Any other break may be part of a value, which would become two rows. */
    private void endLine(int terminator) throws IOException {
        String end = terminator == '\n' ? "LF" : "CR";
        if (terminator == '\r' && peek() == '\n') {
            position++;
            end = "CR LF";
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
        if (peek() != END) {
            throw malformed("there is more data after the end marker \\.");
        }
        return true;
    }

    /** Returns the byte that ended the field. */
    private int readField() throws IOException {
        int start = size;
        boolean escaped = false;
        quoted = false;
        int character;
        while (true) {
            copyOrdinary();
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
        boolean isNull = !quoted && Arrays.equals(bytes, start, size, nullText, 0, nullText.length);
        if (escaped && !isNull && !Arrays.equals(bytes, 0, size, END_MARKER, 0, END_MARKER.length)) {
            size = Backslashes.decode(bytes, start, size);
            quoted = true;
        }
        endField(isNull);
        return character;
    }

    private void copyOrdinary() {
        int end = position;
        while (end < limit && !special[input[end] & 0xFF]) {
            end++;
        }
        makeRoom(end - position);
        System.arraycopy(input, position, bytes, size, end - position);
        size += end - position;
        position = end;
    }

    private void readQuoted() throws IOException {
        quoted = true;
        while (true) {
            int character = read();
            if (character == END) {
                throw malformed("a quoted field never ends");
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
            position = 0;
            limit = Math.max(0, in.read(input));
        }
        return position == limit ? END : input[position] & 0xFF;
    }

    private int read() throws IOException {
        int character = peek();
        if (character != END) {
            position++;
        }
        return character;
    }

    private static SqlException malformed(String problem) {
        return new SqlException(SqlState.BAD_COPY_FORMAT, problem);
    }
}
