package dev.tideline.columns.piles;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.RadixPartitioner;
import dev.tideline.columns.RowHash;
import dev.tideline.columns.Sink;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Gathers rows, and deals them into {@link KeyPiles} whenever it has enough. For one thread. */
public final class PileDealer implements Sink {
    /** Fewer are slow to read back. More would not stay in the processor's cache while they are dealt. */
    private static final int ROWS_PER_PILE = 512;

    private static final int LEAST_ROWS = 1 << 15;

    /** Arrays have room to grow, and dealing makes a copy. */
    private static final int COPIES = 3;

    private final KeyPiles piles;
    private final List<Integer> key;
    private final MemoryBudget budget;
    private final List<GatheredColumn> columns = new ArrayList<>();
    private long[] hashes = new long[0];
    private char[] pileOfRow = new char[0];
    private int rows;
    private long bytes;
    private long mostBytes;

    /**
     * @param key the columns that hold the partition key. Every row's must be in the piles' range.
     * @param budget is charged until it is closed
     */
    public PileDealer(KeyPiles piles, List<Integer> key, MemoryBudget budget) {
        this.piles = piles;
        this.key = key;
        this.budget = budget;
    }

    @Override
    public void accept(Batch batch) {
        bytes += Batches.bytes(batch);
        if (bytes > mostBytes) {
            budget.reserve(COPIES * (bytes - mostBytes));
            mostBytes = bytes;
        }
        while (columns.size() < batch.columns().size()) {
            columns.add(new GatheredColumn());
        }
        for (int column = 0; column < columns.size(); column++) {
            columns.get(column).add(batch.column(column), rows);
        }
        choosePiles(batch);
        rows += batch.size();
        if (rows >= Math.max(LEAST_ROWS, ROWS_PER_PILE * piles.count()) || COPIES * bytes > budget.workingBytes()) {
            finish();
        }
    }

    /** Deals the rows so far. More may follow. */
    @Override
    public void finish() {
        if (rows > 0) {
            RadixPartitioner partitioner = new RadixPartitioner(Arrays.copyOf(pileOfRow, rows), starts());
            piles.add(new DealtRows(
                    columns.stream().map(column -> column.deal(partitioner)).toList(), partitioner.starts()));
            rows = 0;
            bytes = 0;
        }
    }

    @Override
    public boolean keepsBatches() {
        return false;
    }

    private void choosePiles(Batch batch) {
        int count = batch.size();
        hashes = hashes.length < count ? new long[count] : hashes;
        pileOfRow = pileOfRow.length < rows + count ? Arrays.copyOf(pileOfRow, 2 * (rows + count)) : pileOfRow;
        long[] positions = RowHash.of(batch.columns(key), count, hashes);
        for (int row = 0; row < count; row++) {
            positions[row] = RowHash.position(positions[row]);
        }
        char[] chosen = pileOfRow;
        for (int row = 0, at = rows; row < count; row++) {
            chosen[at + row] = (char) piles.pileAt(positions[row]);
        }
    }

    private int[] starts() {
        int[] starts = new int[piles.count() + 1];
        char[] chosen = pileOfRow;
        for (int row = 0, count = rows; row < count; row++) {
            starts[chosen[row] + 1]++;
        }
        for (int pile = 0; pile < piles.count(); pile++) {
            starts[pile + 1] += starts[pile];
        }
        return starts;
    }
}
