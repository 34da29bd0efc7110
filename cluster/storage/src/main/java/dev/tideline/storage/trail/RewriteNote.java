package dev.tideline.storage.trail;

import dev.tideline.columns.table.RowSet;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.wire.WireReader;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Where one rewrite put its parts' rows. It speaks only of immutable files, so it is true whether or not the rewrite was
 * committed, and in any history. A row is named by its number: its place in its file's order of arrival.
 *
 * @param runs {@link PartRuns}, which fill the successors in turn
 * @param isPurge the parts' deleted rows were left out, as were the values of columns that users no longer saw
 */
public record RewriteNote(
        List<Part> parts,
        List<FileKey> successors,
        @SuppressWarnings("ArrayRecordComponent") byte[] runs,
        boolean isPurge) {
    /**
     * A file that was read, and the rows that were masked in it then.
     *
     * @param deleted by number
     * @param deletedPositions the same rows, if the file has them in another order, as a tiled one does
     */
    public record Part(FileKey file, RowSet deleted, Optional<RowSet> deletedPositions) {
        /** A mask of the file, by number. It may name more rows, and is empty if it cannot name all. */
        public Optional<RowSet> numbersOf(RowSet mask) {
            return deletedPositions.isEmpty() || mask.isEmpty()
                    ? Optional.of(mask)
                    : Optional.of(deleted)
                            .filter(_ -> mask.minus(deletedPositions.get()).isEmpty());
        }
    }

    public static RewriteNote of(List<Part> parts, List<Segment> successors, PartRuns runs, boolean isPurge) {
        return new RewriteNote(parts, successors.stream().map(FileKey::of).toList(), runs.encoded(), isPurge);
    }

    boolean hasAnyPart(Set<FileKey> files) {
        return parts.stream().anyMatch(part -> files.contains(part.file()));
    }

    Part part(FileKey file) {
        return parts.stream().filter(part -> part.file().equals(file)).findAny().orElseThrow();
    }

    /** Where some rows of a part went, in their order. */
    public Map<FileKey, BitSet> follow(FileKey file, BitSet rows) {
        int wanted = parts.indexOf(part(file));
        BitSet kept = isPurge ? closingGaps(rows, part(file).deleted()) : rows;
        Map<FileKey, BitSet> found = new LinkedHashMap<>();
        int taken = 0;
        int successor = 0;
        int filled = 0;
        for (WireReader in = new WireReader(runs); in.remaining() > 0; ) {
            int part = in.readBelow(parts.size());
            for (int left = in.readBelow(Integer.MAX_VALUE); left > 0; ) {
                FileKey target = successors.get(successor);
                int count = Math.min(left, target.rows() - filled);
                if (part == wanted) {
                    BitSet run = kept.get(taken, taken + count);
                    if (!run.isEmpty()) {
                        BitSet there = found.computeIfAbsent(target, _ -> new BitSet());
                        int first = filled;
                        run.stream().forEach(row -> there.set(first + row));
                    }
                    taken += count;
                }
                left -= count;
                filled += count;
                if (filled == target.rows()) {
                    successor++;
                    filled = 0;
                }
            }
        }
        return found;
    }

    private static BitSet closingGaps(BitSet rows, RowSet removed) {
        int[] gaps = removed.stream().toArray();
        BitSet closed = new BitSet();
        rows.stream().forEach(row -> {
            int found = Arrays.binarySearch(gaps, row);
            if (found < 0) {
                closed.set(row - (-found - 1));
            }
        });
        return closed;
    }
}
