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
    /** Each page wakes two of a slow gateway's threads. */
    private static final int PAGE_BYTES = 256 << 10;

    private final Page page;
    private final MessageWriter out;
    private final Consumer<Batch> encoder;

    /** If the client's statement is a COPY, rows are its lines. */
    public RowPages(List<Column> columns, RowEncoding encoding, Statement statement, Consumer<byte[]> pages) {
        this.page = new Page(pages);
        this.out = new MessageWriter(page);
        Zone zone = Zone.ofSaved(encoding.zone());
        this.encoder = statement instanceof Statement.CopyTo copy
                ? new CopyLines(out, columns, copy.format(), zone)::write
                : new RowEncoder(out, columns, FormatCodes.of(encoding.binary()), zone)::write;
    }

    public void write(Batch batch) {
        encoder.accept(batch);
    }

    public void flush() {
        out.flush();
        page.send();
    }

    private static final class Page extends ByteArrayOutputStream {
        private final Consumer<byte[]> pages;

        Page(Consumer<byte[]> pages) {
            this.pages = pages;
        }

        /** The writer calls this between messages. */
        @Override
        public void flush() {
            if (size() >= PAGE_BYTES) {
                send();
            }
        }

        void send() {
            if (size() > 0) {
                byte[] whole = toByteArray();
                buf = buf.length > 4 * PAGE_BYTES ? new byte[0] : buf;
                reset();
                pages.accept(whole);
            }
        }
    }
}
