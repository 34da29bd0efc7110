package dev.tideline.dataflow.spill;

import dev.tideline.columns.Batch;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.wire.Codec;
import dev.tideline.dataflow.host.Host;
import dev.tideline.dataflow.host.SpillFile;
import java.io.IOException;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One query's batches on one node's disk. The file is made only if it is needed. Thread-safe. */
public final class Spill {
    /** The checksum stays in memory, so a block that was lost, swapped or damaged cannot pass for this one. */
    public record Block(long position, int length, int checksum) {}

    private static final Logger LOG = LoggerFactory.getLogger(Spill.class);
    private static final Codec<Batch> BATCHES = Codec.of(Batch.class);

    private final Host host;
    private SpillFile file;
    private volatile String refusal;
    private volatile boolean used;
    private volatile boolean closed;

    public Spill(Host host) {
        this.host = host;
    }

    public Block write(Batch batch) throws IOException {
        byte[] bytes = BATCHES.encode(batch);
        synchronized (this) {
            used = true;
            try {
                return new Block(file().append(bytes), bytes.length, checksum(bytes));
            } catch (IOException failure) {
                refusal = failure.getMessage();
                throw failure;
            }
        }
    }

    public Batch read(Block block) throws IOException {
        byte[] bytes;
        synchronized (this) {
            bytes = file().read(block.position(), block.length());
        }
        if (checksum(bytes) != block.checksum()) {
            throw new IOException("a block is damaged");
        }
        return BATCHES.decode(bytes);
    }

    /** Never blocks: deleting a large file takes a while, so a compute thread does it. */
    public void close() {
        closed = true;
        if (used) {
            host.compute(this::delete);
        }
    }

    public boolean hasRefused() {
        return refusal != null;
    }

    /** The same error, but if memory ran short after the disk had refused rows, saying so. */
    public SqlException explain(SqlException error) {
        return !hasRefused() || error.state() != SqlState.RESOURCE_LIMIT
                ? error
                : new SqlException(
                        error.state(),
                        "Rows could not be spilled, since %s. %s".formatted(refusal, error.getMessage()));
    }

    private SpillFile file() throws IOException {
        if (closed) {
            throw new IOException("the query has ended");
        }
        file = file == null ? host.newSpillFile() : file;
        return file;
    }

    private synchronized void delete() {
        try {
            if (file != null) {
                file.delete();
            }
        } catch (IOException failure) {
            LOG.warn("A spill file could not be deleted", failure);
        }
    }

    private static int checksum(byte[] bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes);
        return (int) crc.getValue();
    }
}
