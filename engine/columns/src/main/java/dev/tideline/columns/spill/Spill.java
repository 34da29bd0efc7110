package dev.tideline.columns.spill;

import dev.tideline.columns.Batch;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.wire.Codec;
import java.io.IOException;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/** Batches in one file, which is made only if it is needed. Get one from a memory budget. Thread-safe. */
public final class Spill implements AutoCloseable {
    /** The checksum stays in memory, so a block that was lost, swapped or damaged cannot pass for this one. */
    public record Block(long position, int length, int checksum) {}

    private static final Codec<Batch> BATCHES = Codec.of(Batch.class);

    private final SpillSpace space;
    private final Consumer<Spill> whenClosed;
    private volatile SpillFile file;
    private volatile String refusal;
    private volatile boolean closed;

    public Spill(SpillSpace space, Consumer<Spill> whenClosed) {
        this.space = space;
        this.whenClosed = whenClosed;
    }

    public Block write(Batch batch) throws IOException {
        byte[] bytes = BATCHES.encode(batch);
        synchronized (this) {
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

    /** Never blocks. */
    @Override
    public void close() {
        closed = true;
        if (file != null) {
            file.delete();
        }
        whenClosed.accept(this);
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
        if (file == null && !closed) {
            file = space.newFile();
            // A close may have come meanwhile, and found no file.
            if (closed) {
                file.delete();
            }
        }
        if (closed) {
            throw new IOException("the query has ended");
        }
        return file;
    }

    private static int checksum(byte[] bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes);
        return (int) crc.getValue();
    }
}
