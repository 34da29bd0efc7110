package dev.tideline.server.wire;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.Column;
import dev.tideline.columns.PostgresType;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.columns.Zone;
import dev.tideline.columns.text.ValueText;
import java.util.List;

/** Writes RowDescription and DataRow messages. */
final class RowEncoder {
    private final MessageWriter out;
    private final List<Column> columns;
    private final Type[] types;
    private final boolean[] binary;
    private final Zone zone;
    private final UsualTexts usual;

    RowEncoder(MessageWriter out, List<Column> columns, FormatCodes formats, Zone zone) {
        this.zone = zone;
        this.out = out;
        this.usual = new UsualTexts(out, zone);
        this.columns = columns;
        this.types = new Type[columns.size()];
        this.binary = formats.forEach(columns.size());
        for (int i = 0; i < types.length; i++) {
            types[i] = columns.get(i).type();
        }
    }

    void describe() {
        out.begin('T').int16(types.length);
        for (int i = 0; i < types.length; i++) {
            PostgresType type = types[i].postgres();
            out.string(columns.get(i).name()).int32(0).int16(0);
            out.int32(type.oid()).int16(type.bytes()).int32(types[i].modifier());
            out.int16(binary[i] ? 1 : 0);
        }
        out.end();
    }

    void write(Batch batch) {
        Vector[] vectors = batch.columns().toArray(Vector[]::new);
        Cancellation.check();
        long flushes = out.flushes();
        for (int row = 0; row < batch.size(); row++) {
            if (flushes != out.flushes()) {
                flushes = out.flushes();
                Cancellation.checkBeforeWaiting();
                Cancellation.checkBeforeAllocating();
            }
            writeRow(vectors, row);
        }
    }

    private void writeRow(Vector[] vectors, int row) {
        out.begin('D').int16(vectors.length);
        for (int column = 0; column < vectors.length; column++) {
            Vector vector = vectors[column];
            if (vector.isNull(row)) {
                out.int32(-1);
                continue;
            }
            if (binary[column]) {
                types[column].writeBinary(vector, row, out);
            } else if (vector instanceof TextVector text) {
                writeText(types[column], text, row);
            } else {
                int length = out.beginLength();
                if (!usual.wrote(types[column], vector, row)) {
                    out.bytes(ValueText.utf8(types[column], vector, row, zone));
                }
                out.endLength(length);
            }
        }
        out.end();
    }

    private void writeText(Type type, TextVector text, int row) {
        if (type.isHeldAsItsText()) {
            Type.TEXT.writeBinary(text, row, out);
        } else {
            byte[] bytes = ValueText.utf8(type, text, row, zone);
            out.value(bytes, 0, bytes.length);
        }
    }
}
