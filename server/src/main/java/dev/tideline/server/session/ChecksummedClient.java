package dev.tideline.server.session;

import dev.tideline.sql.Statement.CopyFormat;
import java.io.IOException;
import java.io.InputStream;
import java.util.function.LongConsumer;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;

/** Reports the checksum of a COPY's data when that ends, which is before it is committed. */
record ChecksummedClient(Client client, LongConsumer atEnd) implements Client {
    @Override
    public InputStream copyIn(int columns, boolean binary, Interruption interruption) {
        return new CheckedInputStream(client.copyIn(columns, binary, interruption), new CRC32C()) {
            /** A reader may meet the end more than once. */
            private boolean ended;

            @Override
            public int read() throws IOException {
                return noting(super.read());
            }

            @Override
            public int read(byte[] target, int offset, int length) throws IOException {
                return noting(super.read(target, offset, length));
            }

            private int noting(int result) {
                if (result < 0 && !ended) {
                    ended = true;
                    atEnd.accept(getChecksum().getValue());
                }
                return result;
            }
        };
    }

    @Override
    public void flushRows() {
        client.flushRows();
    }

    @Override
    public void notice(String message) {
        client.notice(message);
    }

    @Override
    public void progress(String sentence) {
        client.progress(sentence);
    }

    @Override
    public boolean hasGone() {
        return client.hasGone();
    }

    @Override
    public long copyOut(Rows rows, CopyFormat format) {
        return client.copyOut(rows, format);
    }
}
