package dev.tideline.cli.salvage;

import dev.tideline.columns.Batch;
import dev.tideline.columns.table.RowSet;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The rows that the catalog has masked in an {@link Inventory}'s listed files. They may be salvaged from a merged one. */
public final class MaskedRows {
    private final Inventory inventory;

    /** How many rows have each hash. */
    private final Map<Long, Integer> copies = new HashMap<>();

    private final long all;

    /** @param masks by segment */
    public MaskedRows(Inventory inventory, Map<Long, RowSet> masks) {
        this.inventory = inventory;
        this.all = masks.values().stream().mapToLong(RowSet::count).sum();
        for (Inventory.Item item : inventory.items()) {
            RowSet mask = masks.get(item.file().id());
            if (item.listed() && mask != null) {
                long[] hashes = item.file()
                        .batches()
                        .flatMapToLong(batch -> Arrays.stream(SegmentFile.rowHashes(batch)))
                        .toArray();
                mask.stream().forEach(row -> copies.merge(hashes[row], 1, Integer::sum));
            }
        }
    }

    public long known() {
        return copies.values().stream().mapToLong(Integer::longValue).sum();
    }

    /** Those of files that were not found, whose values are therefore not known. */
    public long unknown() {
        return all - known();
    }

    /** The rows of the distinct files, without the known ones. */
    public Stream<Batch> liveRows() {
        Map<Long, Integer> left = new HashMap<>(copies);
        return inventory.distinct().stream()
                .flatMap(item -> item.file().batches())
                .map(batch -> {
                    long[] hashes = SegmentFile.rowHashes(batch);
                    int[] kept = IntStream.range(0, batch.size())
                            .filter(row ->
                                    !left.containsKey(hashes[row]) || left.merge(hashes[row], -1, Integer::sum) < 0)
                            .toArray();
                    return kept.length == batch.size() ? batch : batch.gather(kept, kept.length);
                })
                .filter(batch -> batch.size() > 0);
    }
}
