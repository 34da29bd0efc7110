package dev.tideline.columns;

import java.util.ArrayList;
import java.util.List;

/** Cuts a batch by its bytes, for a step that can look at its memory only between batches. Slices share its dictionaries. */
public final class Slices {
    private Slices() {}

    /** Slices with equally many rows, whose texts take about so many bytes on average. A repeated text counts once. */
    public static List<Batch> even(Batch batch, long mostBytes) {
        long bytes = Batches.textBytes(batch);
        if (bytes <= mostBytes) {
            return List.of(batch);
        }
        int rows = (int) Math.max(1, batch.size() / Math.ceilDiv(bytes, mostBytes));
        List<Batch> slices = new ArrayList<>();
        for (int from = 0; from < batch.size(); from += rows) {
            slices.add(Batches.slice(batch, from, Math.min(rows, batch.size() - from)));
        }
        return slices;
    }

    /** Slices whose texts take at most so many bytes with every repeat written out, or else are of one row. */
    public static List<Batch> writtenOut(Batch batch, long mostBytes) {
        if (batch.columns().stream()
                        .mapToLong(column -> column instanceof TextVector text ? text.writtenOutBytes() : 0)
                        .sum()
                <= mostBytes) {
            return List.of(Batches.slice(batch, 0, batch.size()));
        }
        List<Batch> slices = new ArrayList<>();
        int from = 0;
        long bytes = 0;
        for (int row = 0; row < batch.size(); row++) {
            long length = textBytes(batch, row);
            if (row > from && bytes + length > mostBytes) {
                slices.add(Batches.slice(batch, from, row - from));
                from = row;
                bytes = 0;
            }
            bytes += length;
        }
        slices.add(Batches.slice(batch, from, batch.size() - from));
        return slices;
    }

    /** The bytes of text in the row that has most, which no cutting can make smaller. */
    public static long longestRow(Batch batch) {
        long longest = 0;
        for (int row = 0; row < batch.size(); row++) {
            longest = Math.max(longest, textBytes(batch, row));
        }
        return longest;
    }

    private static long textBytes(Batch batch, int row) {
        long bytes = 0;
        for (Vector column : batch.columns()) {
            if (column instanceof TextVector text) {
                bytes += text.dictionary().length(text.codes()[row]);
            }
        }
        return bytes;
    }
}
