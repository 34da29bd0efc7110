package dev.tideline.server.wire;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.Column;
import dev.tideline.columns.EnumLabels;
import dev.tideline.columns.PostgresType;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.columns.Zone;
import dev.tideline.columns.text.ValueText;
import dev.tideline.server.copy.BinaryRows;
import java.util.List;

/** Writes RowDescription and DataRow messages, or the rows of a binary COPY. */
final class RowEncoder {
    private final MessageWriter out;
    private final List<Column> columns;
    private final Type[] types;
    private final boolean[] binary;
    private final Zone zone;
    private final EncodedColumns encoded;
    private final int firstUnencoded;
    private final char messageType;
    private boolean lacksHeader;
    private long flushes;

    RowEncoder(MessageWriter out, List<Column> columns, FormatCodes formats, Zone zone) {
        this(out, columns, formats, zone, 'D');
    }

    private RowEncoder(MessageWriter out, List<Column> columns, FormatCodes formats, Zone zone, char messageType) {
        this.messageType = messageType;
        this.zone = zone;
        this.out = out;
        this.columns = columns;
        this.types = new Type[columns.size()];
        this.binary = formats.forEach(columns.size());
        for (int i = 0; i < types.length; i++) {
            types[i] = columns.get(i).type();
        }
        this.encoded = new EncodedColumns(columns, binary, zone);
        this.firstUnencoded = encoded.endOfEncoded(0);
    }

    /** As PostgreSQL does, it sends the header in one message with what follows. Some drivers count on that. */
    static RowEncoder forBinaryCopy(MessageWriter out, List<Column> columns, boolean withHeader) {
        RowEncoder encoder = new RowEncoder(out, columns, new FormatCodes(new boolean[] {true}), Zone.UTC, 'd');
        encoder.lacksHeader = withHeader;
        return encoder;
    }

    void endBinaryCopy() {
        begin();
        BinaryRows.writeEnd(out);
        out.end();
    }

    void describe() {
        out.begin('T').int16(types.length);
        for (int i = 0; i < types.length; i++) {
            PostgresType type = types[i].postgres();
            out.string(columns.get(i).name()).int32(0).int16(0);
            out.int32(type.oid() >= EnumLabels.FIRST_OID ? WireType.of(types[i]).oid : type.oid())
                    .int16(type.bytes())
                    .int32(types[i].modifier());
            out.int16(binary[i] ? 1 : 0);
        }
        out.end();
    }

    void write(Batch batch) {
        flushes = out.flushes();
        encoded.forEachRow(batch, this::writeRow);
    }

    private void begin() {
        out.begin(messageType);
        if (lacksHeader) {
            BinaryRows.writeHeader(out);
            lacksHeader = false;
        }
    }

    private void writeRow(Batch batch, int row, int firstPlace) {
        if (flushes != out.flushes()) {
            flushes = out.flushes();
            Cancellation.checkBeforeWaiting();
            Cancellation.checkBeforeAllocating();
        }
        begin();
        out.int16(types.length).values(encoded, firstPlace, 0, firstUnencoded);
        for (int column = firstUnencoded, end; column < types.length; column = end) {
            writeValue(column, batch.column(column), row);
            end = encoded.endOfEncoded(column + 1);
            out.values(encoded, firstPlace, column + 1, end);
        }
        out.end();
    }

    private void writeValue(int column, Vector vector, int row) {
        if (vector.isNull(row)) {
            out.int32(-1);
        } else if (binary[column]) {
            types[column].writeBinary(vector, row, out);
        } else {
            byte[] bytes = ValueText.utf8(types[column], vector, row, zone);
            out.value(bytes, 0, bytes.length);
        }
    }
}
