package dev.tideline.server.wire;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.Zone;
import dev.tideline.server.session.RowEncoding;
import dev.tideline.sql.Statement;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.function.Consumer;

/** Encodes rows as their gateway would have, into pages of whole messages for {@link EncodedRows}. */
public final class RowPages {
    private final MessageWriter out;
    private final Consumer<Batch> encoder;

    /** @param statement the client's. If it is a COPY, rows are its lines. */
    public RowPages(List<Column> columns, RowEncoding encoding, Statement statement, Consumer<byte[]> pages) {
        this.out = new MessageWriter(new ByteArrayOutputStream() {
            @Override
            public void flush() {
                if (size() > 0) {
                    byte[] page = toByteArray();
                    buf = new byte[0];
                    reset();
                    pages.accept(page);
                }
            }
        });
        Zone zone = Zone.ofSetting(encoding.zone());
        this.encoder = statement instanceof Statement.CopyTo copy
                ? Replies.copyLines(out, columns, copy.format(), zone)
                : new RowEncoder(out, columns, FormatCodes.of(encoding.binary()), zone)::write;
    }

    public void write(Batch batch) {
        encoder.accept(batch);
    }

    public void flush() {
        out.flush();
    }
}
