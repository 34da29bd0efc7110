package dev.tideline.columns.spill;

import dev.tideline.columns.Batch;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.SpillFile;
import dev.tideline.columns.wire.Codec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;

/** Batches in one file, which is made only if it is needed. It is deleted with its budget, if not before. Thread-safe. */
public final class Spill implements AutoCloseable {
    /** The checksum stays in memory, so a block that was lost, swapped or damaged cannot pass for this one. */
    public record Block(long position, int length, int checksum) {}

    private static final int BYTES_PER_WRITE = 2 << 20;
    private static final Codec<Batch> BATCHES = Codec.of(Batch.class);

    private final MemoryBudget budget;
    private volatile SpillFile file;

    public Spill(MemoryBudget budget) {
        this.budget = budget.child();
    }

    public Block write(Batch batch) throws IOException {
        return write(BATCHES.encode(batch));
    }

    /** Any bytes, which {@link #readAll} gives back. */
    public Block write(byte[] bytes) throws IOException {
        return new Block(append(bytes), bytes.length, checksum(bytes));
    }

    /** A block for each batch, with few calls to the disk. Each block has its own copy of texts that the batches share. */
    public List<Block> writeAll(List<Batch> batches) throws IOException {
        List<Block> blocks = new ArrayList<>();
        for (int next = 0; next < batches.size(); ) {
            List<byte[]> encoded = new ArrayList<>();
            for (long bytes = 0; bytes < BYTES_PER_WRITE && next < batches.size(); bytes += encoded.getLast().length) {
                encoded.add(BATCHES.encode(batches.get(next++)));
            }
            blocks.addAll(writeEncoded(encoded));
        }
        return blocks;
    }

    /** Likewise for batches that are encoded already. */
    public List<Block> writeEncoded(List<byte[]> encoded) throws IOException {
        ByteBuffer all = ByteBuffer.allocate(
                encoded.stream().mapToInt(bytes -> bytes.length).sum());
        encoded.forEach(all::put);
        long position = append(all.array());
        List<Block> blocks = new ArrayList<>();
        for (byte[] bytes : encoded) {
            blocks.add(new Block(position, bytes.length, checksum(bytes)));
            position += bytes.length;
        }
        return blocks;
    }

    public Batch read(Block block) throws IOException {
        return decode(readIntact(block));
    }

    /** The blocks as they are stored, for {@link #decode}. Neighbours in the file are read with one call to the disk. */
    public List<byte[]> readAll(List<Block> blocks) throws IOException {
        List<byte[]> encoded = new ArrayList<>();
        for (int from = 0, to = 1; from < blocks.size(); from = to++) {
            long position = blocks.get(from).position();
            int length = blocks.get(from).length();
            for (; to < blocks.size() && blocks.get(to).position() == position + length; to++) {
                length += blocks.get(to).length();
            }
            if (to - from == 1) {
                encoded.add(readIntact(blocks.get(from)));
            } else {
                encoded.addAll(readNeighbours(blocks.subList(from, to), length));
            }
        }
        return encoded;
    }

    public static Batch decode(byte[] block) {
        return BATCHES.decode(block);
    }

    public static byte[] encode(Batch batch) {
        return BATCHES.encode(batch);
    }

    /** See {@link SpillFile#roomBytes}. */
    public long roomBytes() {
        return file == null ? 0 : file.roomBytes();
    }

    /** Never blocks. */
    @Override
    public void close() {
        budget.close();
    }

    private synchronized long append(byte[] bytes) throws IOException {
        budget.diskShare().checkRoom();
        try {
            long position = file().append(bytes);
            budget.diskShare().wrote(file, bytes.length);
            budget.diskRefused(null);
            return position;
        } catch (IOException failure) {
            if (!budget.isClosed()) {
                budget.diskRefused(failure.getMessage());
            }
            throw failure;
        }
    }

    private byte[] readIntact(Block block) throws IOException {
        return file().readIntact(block.position(), block.length(), bytes -> checksum(bytes) == block.checksum());
    }

    /** A block that does not come intact with the others is asked for by itself, since the file may have it on another disk. */
    private List<byte[]> readNeighbours(List<Block> blocks, int length) throws IOException {
        long position = blocks.getFirst().position();
        byte[] all;
        try {
            all = file().read(position, length);
        } catch (IOException _) {
            all = null;
        }
        List<byte[]> encoded = new ArrayList<>();
        for (Block block : blocks) {
            int at = (int) (block.position() - position);
            byte[] bytes = all == null ? null : Arrays.copyOfRange(all, at, at + block.length());
            encoded.add(bytes != null && checksum(bytes) == block.checksum() ? bytes : readIntact(block));
        }
        return encoded;
    }

    /** The file is made by the first write, under its lock. Reads come later, and need none. */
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
