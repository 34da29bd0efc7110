package dev.tideline.server.copy;

import dev.tideline.columns.Batch;
import dev.tideline.columns.BinaryDecimals;
import dev.tideline.columns.BinarySink;
import dev.tideline.columns.ByteBuilder;
import dev.tideline.columns.Column;
import dev.tideline.columns.Headroom;
import dev.tideline.columns.NumberText;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.VectorBuilder;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Consumer;

/** PostgreSQL's binary COPY: a header, then for each row a count of fields and each field after its length, then a count of -1. */
public final class BinaryRows implements RowParser {
    private static final byte[] SIGNATURE = "PGCOPY\n\377\r\n\0".getBytes(StandardCharsets.ISO_8859_1);
    private static final int BUFFER_BYTES = 1 << 16;
    private static final int HUGE_ROW_BYTES = 1 << 20;
    private static final int END = -1;
    private static final int NULL = -1;

    private final InputStream in;
    private final List<Column> columns;
    private final ParsedRows pending;
    private final String source;
    private final Runnable beforeHugeRow;
    /** Its position is where the current row starts. */
    private ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES).flip();

    private long row;

    BinaryRows(InputStream in, ColumnMapping mapping, String source, Runnable beforeHugeRow) {
        this.in = in;
        this.columns = mapping.given();
        this.pending = new ParsedRows(mapping);
        this.source = source;
        this.beforeHugeRow = beforeHugeRow;
    }

    /** No flags, and no extension. */
    public static void writeHeader(BinarySink out) {
        for (byte mark : SIGNATURE) {
            out.int8(mark);
        }
        out.int32(0).int32(0);
    }

    public static void writeEnd(BinarySink out) {
        out.int16(END);
    }

    @Override
    public void readAll(Consumer<Batch> out, Runnable betweenBatches) throws IOException {
        readHeader();
        for (row = 1; has(1) && fields() != END; row++) {
            int length = measureRow();
            buffer.getShort();
            VectorBuilder[] builders = pending.startRow();
            for (int index = 0; index < builders.length; index++) {
                addField(columns.get(index), builders[index]);
            }
            boolean full = pending.endRow(length);
            if (buffer.capacity() > BUFFER_BYTES && buffer.remaining() <= BUFFER_BYTES) {
                buffer = ByteBuffer.allocate(BUFFER_BYTES).put(buffer).flip();
            }
            if (full) {
                endBatch(out);
                betweenBatches.run();
            }
        }
        if (has(Short.BYTES + 1)) {
            throw malformed("there is data after the end marker");
        }
        endBatch(out);
    }

    @Override
    public void endBatch(Consumer<Batch> out) {
        pending.flush(out);
    }

    @Override
    public long longRowBytes() {
        return buffer.capacity() > BUFFER_BYTES ? buffer.capacity() : 0;
    }

    private void readHeader() throws IOException {
        if (!has(SIGNATURE.length + 2 * Integer.BYTES)
                || !buffer.slice(0, SIGNATURE.length).equals(ByteBuffer.wrap(SIGNATURE))) {
            throw malformed("the signature of a binary COPY is missing");
        }
        int flags = buffer.position(SIGNATURE.length).getInt();
        int extension = buffer.getInt();
        if (flags >>> Short.SIZE != 0 || extension < 0) {
            throw malformed("the header has flags that are not known");
        }
        require(extension);
        buffer.position(buffer.position() + extension);
    }

    private int fields() throws IOException {
        require(Short.BYTES);
        return buffer.getShort(buffer.position());
    }

    /** Returns once the whole row is in the buffer. */
    private int measureRow() throws IOException {
        if (fields() != columns.size()) {
            throw malformed("the row has %d fields, and %d are expected".formatted(fields(), columns.size()));
        }
        int length = Short.BYTES;
        for (int index = 0; index < columns.size(); index++) {
            require(length + Integer.BYTES);
            int field = buffer.getInt(buffer.position() + length);
            if (field < NULL) {
                throw malformed("a field has a negative length");
            }
            require((long) length + Integer.BYTES + Math.max(field, 0));
            length += Integer.BYTES + Math.max(field, 0);
        }
        return length;
    }

    private void addField(Column column, VectorBuilder out) {
        int length = buffer.getInt();
        int from = buffer.position();
        buffer.position(from + Math.max(length, 0));
        try {
            if (length == NULL && !column.nullable()) {
                throw SqlException.nullNotAllowed();
            }
            if (length != NULL && column.refusesRounding()) {
                NumberText.checkUnrounded(
                        BinaryDecimals.read(buffer.slice(from, length)), column.type(), column.name());
            }
            out.add(length == NULL ? null : column.type().readBinary(buffer.array(), from, length));
        } catch (SqlException e) {
            throw new SqlException(
                    e.state() == SqlState.PROTOCOL_VIOLATION ? SqlState.BAD_COPY_FORMAT : e.state(),
                    "%s, row %d, column %s: %s".formatted(source, row, column.name(), e.getMessage()));
        }
    }

    private void require(long bytes) throws IOException {
        if (bytes > ByteBuilder.MAX_BYTES) {
            throw new SqlException(
                    SqlState.RESOURCE_LIMIT,
                    "%s, row %d: a row may take at most %d MB.".formatted(source, row, ByteBuilder.MAX_BYTES >> 20));
        }
        if (!has((int) bytes)) {
            throw malformed("the data ends too soon");
        }
    }

    /** Reads until the buffer has so many bytes, or the data ends. It grows only as they come. */
    private boolean has(int bytes) throws IOException {
        while (buffer.remaining() < bytes) {
            if (buffer.limit() == buffer.capacity()) {
                makeRoom();
            }
            int count =
                    in.read(buffer.array(), buffer.limit(), Math.min(BUFFER_BYTES, buffer.capacity() - buffer.limit()));
            if (count < 0) {
                return false;
            }
            buffer.limit(buffer.limit() + count);
        }
        return true;
    }

    private void makeRoom() {
        if (buffer.position() > 0) {
            buffer.compact().flip();
            return;
        }
        if (buffer.capacity() >= HUGE_ROW_BYTES) {
            beforeHugeRow.run();
        }
        buffer = ByteBuffer.wrap(Headroom.copyOf(buffer.array(), 2 * buffer.capacity()), 0, buffer.limit());
    }

    private SqlException malformed(String problem) {
        return new SqlException(SqlState.BAD_COPY_FORMAT, "%s, row %d: %s".formatted(source, row, problem));
    }
}
