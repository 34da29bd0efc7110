package dev.tideline.server.wire;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.Column;
import dev.tideline.columns.Utf8Span;
import dev.tideline.columns.Zone;
import dev.tideline.columns.text.ValueText;
import dev.tideline.server.copy.RecordWriter;
import dev.tideline.sql.Statement.CopyFormat;
import java.util.List;

/** Writes the rows of a COPY in text or CSV, each as a CopyData message. */
final class CopyLines {
    private final MessageWriter out;
    private final List<Column> columns;
    private final Zone zone;
    private final RecordWriter records;
    private final EncodedColumns texts;
    private long flushes;

    CopyLines(MessageWriter out, List<Column> columns, CopyFormat format, Zone zone) {
        this.out = out;
        this.columns = columns;
        this.zone = zone;
        this.records = new RecordWriter(format);
        this.texts = new EncodedColumns(columns, new boolean[columns.size()], zone);
    }

    void write(Batch batch) {
        texts.forEachRow(batch, this::writeLine);
    }

    private void writeLine(Batch batch, int row, int firstPlace) {
        if (flushes != out.flushes()) {
            flushes = out.flushes();
            Cancellation.check();
        }
        records.beginLine();
        for (int column = 0, width = columns.size(); column < width; column++) {
            long place = texts.places()[firstPlace + column];
            if (!texts.isEncoded(column)) {
                records.add(ValueText.utf8(columns.get(column).type(), batch.column(column), row, zone));
            } else if (EncodedColumns.length(place) < 0) {
                records.addNull();
            } else {
                records.add(texts.sources()[column], EncodedColumns.start(place), EncodedColumns.length(place));
            }
        }
        Utf8Span line = records.endLine();
        out.begin('d').bytes(line.bytes(), line.from(), line.length()).end();
    }
}
