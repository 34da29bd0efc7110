package dev.tideline.columns.spill;

import dev.tideline.columns.Batch;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.SpillFile;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.wire.Codec;
import java.io.IOException;
import java.util.zip.CRC32C;

/** Batches in one file, which is made only if it is needed. It is deleted with its budget, if not before. Thread-safe. */
public final class Spill implements AutoCloseable {
    /** The checksum stays in memory, so a block that was lost, swapped or damaged cannot pass for this one. */
    public record Block(long position, int length, int checksum) {}

    private static final Codec<Batch> BATCHES = Codec.of(Batch.class);

    private final MemoryBudget budget;
    private SpillFile file;
    private volatile String refusal;

    public Spill(MemoryBudget budget) {
        this.budget = budget.child();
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
        budget.close();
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
        if (budget.isClosed()) {
            throw new IOException("the query has ended");
        }
        file = file == null ? budget.newSpillFile() : file;
        return file;
    }

    private static int checksum(byte[] bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes);
        return (int) crc.getValue();
    }
}
