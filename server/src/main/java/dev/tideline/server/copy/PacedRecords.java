package dev.tideline.server.copy;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Zone;
import dev.tideline.sql.Statement.CopyFormat;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.function.Consumer;

/**
 * Parses a COPY's data under a grant of {@link CopyMemory}. It lets others in after each batch, and whenever its client
 * falls silent, since that client may be busy with another COPY.
 */
public final class PacedRecords {
    private final CopyMemory.Grant grant;
    private final Consumer<Batch> out;
    private final RowParser batches;

    public PacedRecords(
            InputStream data,
            CopyFormat format,
            ColumnMapping mapping,
            String source,
            Zone zone,
            CopyMemory.Grant grant,
            Consumer<Batch> out)
            throws IOException {
        this.grant = grant;
        this.out = out;
        this.batches = format.binary()
                ? new BinaryRows(new Paced(data), mapping, source, grant::awaitHugeRow)
                : new RecordBatches(
                        new RecordReader(new Paced(data), format, RecordReader.Dialect.COPY, grant::awaitHugeRow),
                        format,
                        mapping,
                        source,
                        zone);
    }

    public void readAll() throws IOException {
        batches.readAll(out, () -> {
            grant.close();
            grant.await(CopyMemory.BATCH_BYTES);
        });
    }

    private final class Paced extends FilterInputStream {
        Paced(InputStream data) {
            super(data);
        }

        @Override
        public int read(byte[] target, int offset, int length) throws IOException {
            if (in.available() == 0) {
                batches.endBatch(out);
                grant.pause(batches.longRowBytes());
            }
            int count = in.read(target, offset, length);
            if (count > 0) {
                grant.await(CopyMemory.BATCH_BYTES);
            }
            return count;
        }
    }
}
