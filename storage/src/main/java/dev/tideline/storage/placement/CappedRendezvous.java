package dev.tideline.storage.placement;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * Rendezvous hashing with a cap on each bin. Every pair of item and bin has a fixed pseudo-random
 * score, and pairs are taken best first while the bin has room. Bins end evenly loaded, and a new
 * bin disturbs few items.
 */
final class CappedRendezvous {
    private record Pair(int item, int bin, long score) {}

    private CappedRendezvous() {}

    /** Frozen: nodes that disagreed on it would move data back and forth. */
    static long score(long item, long bin) {
        return mix(mix(item) + bin);
    }

    /**
     * For each item, the indexes of {@code copies} different bins.
     *
     * @param shares how many copies each bin should hold; they add up to all the copies
     */
    static List<List<Integer>> assign(long[] items, long[] bins, double[] shares, int copies) {
        Pair[] pairs = new Pair[items.length * bins.length];
        Arrays.setAll(pairs, index -> {
            int item = index / bins.length;
            int bin = index % bins.length;
            return new Pair(item, bin, score(items[item], bins[bin]));
        });
        Arrays.sort(pairs, Comparator.comparingLong(Pair::score));

        List<List<Integer>> chosen = new ArrayList<>();
        for (int item = 0; item < items.length; item++) {
            chosen.add(new ArrayList<>(copies));
        }
        int[] loads = new int[bins.length];
        long missing = (long) items.length * Math.min(copies, bins.length);
        // The first pass fills shares rounded down. Later ones place the remainder, one more to a bin.
        for (int slack = 0; missing > 0; slack++) {
            for (Pair pair : pairs) {
                List<Integer> taken = chosen.get(pair.item());
                if (taken.size() < copies
                        && loads[pair.bin()] < (int) shares[pair.bin()] + slack
                        && !taken.contains(pair.bin())) {
                    taken.add(pair.bin());
                    loads[pair.bin()]++;
                    missing--;
                }
            }
        }
        return chosen;
    }

    /** The finalizer of SplitMix64. */
    private static long mix(long value) {
        long mixed = value + 0x9E3779B97F4A7C15L;
        mixed = (mixed ^ (mixed >>> 30)) * 0xBF58476D1CE4E5B9L;
        mixed = (mixed ^ (mixed >>> 27)) * 0x94D049BB133111EBL;
        return mixed ^ (mixed >>> 31);
    }
}
