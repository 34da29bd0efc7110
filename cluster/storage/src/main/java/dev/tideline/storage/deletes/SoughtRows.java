package dev.tideline.storage.deletes;

import dev.tideline.columns.table.ColumnStatistics;
import dev.tideline.columns.table.Segment;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** The fingerprints of rows that are being looked for, as a bag. Each is taken out when a row like it is found. */
final class SoughtRows {
    static final int NONE = -1;

    private final long[] hashes;
    private final long[] probes;
    private final long[] filter;
    private final BitSet partitions = new BitSet();

    /** Open addressing. A slot has one of its equal rows, and the first of them that is still sought. */
    private final int[] examples;

    private final int[] firsts;

    /** The next row that is equal. */
    private final int[] next;

    private int left;

    /** Rows are numbered in the order in which they are given. */
    SoughtRows(List<Fingerprints> all) {
        hashes =
                all.stream().flatMapToLong(some -> Arrays.stream(some.hashes())).toArray();
        probes = all.stream()
                .flatMapToLong(some -> Arrays.stream(some.probes()))
                .sorted()
                .distinct()
                .toArray();
        all.forEach(some -> Arrays.stream(some.partitions()).forEach(partitions::set));
        filter = Fingerprints.filterOf(probes);
        left = hashes.length / 2;
        next = new int[left];
        examples = new int[4 * Integer.highestOneBit(left + 1)];
        Arrays.fill(examples, NONE);
        firsts = examples.clone();
        for (int row = left - 1; row >= 0; row--) {
            int slot = slotOf(hashes, row);
            examples[slot] = row;
            next[row] = firsts[slot];
            firsts[slot] = row;
        }
    }

    boolean isEmpty() {
        return left == 0;
    }

    /** For a {@link Fingerprints.Request}. */
    long[] filter() {
        return filter;
    }

    boolean has(Fingerprints found, int row) {
        return firsts[slotOf(found.hashes(), row)] != NONE;
    }

    /** The number of a row like this one, which is then no longer sought; or {@link #NONE}. */
    int take(Fingerprints found, int row) {
        int slot = slotOf(found.hashes(), row);
        int taken = firsts[slot];
        if (taken != NONE) {
            firsts[slot] = next[taken];
            left--;
        }
        return taken;
    }

    boolean mayBeIn(Segment segment, int probeColumn) {
        if (!partitions.isEmpty() && !segment.isFresh() && !partitions.get(segment.partition())) {
            return false;
        }
        if (probeColumn == Fingerprints.NO_COLUMN
                || probeColumn >= segment.statistics().size()
                || probes[0] == Fingerprints.NULL_PROBE) {
            return true;
        }
        ColumnStatistics known = segment.statistics().get(probeColumn);
        if (!(known.minimum() instanceof Long least && known.maximum() instanceof Long greatest)) {
            return true;
        }
        int at = Arrays.binarySearch(probes, least);
        return at >= 0 || (~at < probes.length && probes[~at] <= greatest);
    }

    private int slotOf(long[] words, int row) {
        int slot = (int) words[2 * row] & (examples.length - 1);
        while (examples[slot] != NONE
                && (hashes[2 * examples[slot]] != words[2 * row]
                        || hashes[2 * examples[slot] + 1] != words[2 * row + 1])) {
            slot = (slot + 1) & (examples.length - 1);
        }
        return slot;
    }
}
