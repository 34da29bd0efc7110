package dev.tideline.plan.estimate;

import dev.tideline.columns.LongVector;
import dev.tideline.columns.RowHash;
import dev.tideline.columns.Vector;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/** Those among the first rows of a sample that met a condition. Thread-safe. */
final class SampledRows {
    private record Stretch(int ordinal, long low, long high) {}

    /** @param others stands for the other rows, without keeping their sample alive */
    private record Pairing(List<Integer> key, Object others, List<Integer> otherKey) {}

    private static final int MOST_RESULTS_KEPT = 32;

    private final TableSample sample;
    private final int tested;
    private final int[] hits;
    private final Map<List<Integer>, long[]> sortedKeys = new ConcurrentHashMap<>();
    private final Map<List<Integer>, Double> distinctCounts = new ConcurrentHashMap<>();
    private final Object identity = new Object();
    private final Map<Pairing, Double> matchCounts = new ConcurrentHashMap<>();
    private final Map<Stretch, SampledRows> stretches = new ConcurrentHashMap<>();

    SampledRows(TableSample sample, int tested, int[] hits) {
        this.sample = sample;
        this.tested = tested;
        this.hits = hits;
    }

    TableSample sample() {
        return sample;
    }

    int count() {
        return hits.length;
    }

    int tested() {
        return tested;
    }

    /** The share of the table's rows that were tested. */
    double rate() {
        return Math.min(1, (double) tested / Math.max(1, sample.tableRows()));
    }

    /** Those whose value in a column of whole numbers is between the two. */
    SampledRows within(int ordinal, long low, long high) {
        if (!(sample.column(ordinal) instanceof LongVector column)) {
            return this;
        }
        return bounded(stretches).computeIfAbsent(new Stretch(ordinal, low, high), _ -> {
            long[] values = column.values();
            int[] kept = Arrays.stream(hits)
                    .filter(row -> values[row] >= low && values[row] <= high)
                    .toArray();
            return kept.length == hits.length ? this : new SampledRows(sample, tested, kept);
        });
    }

    /**
     * How many combinations these columns have in all the table's rows that meet the condition. If the sample has too few
     * to tell, that is as many as the rows, and the caller knows better from the columns' own counts.
     */
    double distinct(List<Integer> ordinals) {
        return bounded(distinctCounts).computeIfAbsent(ordinals, _ -> {
            long[] hashes = sortedHashes(ordinals);
            double seen = 0;
            double once = 0;
            double twice = 0;
            double thrice = 0;
            for (int from = 0, to; from < hashes.length; from = to) {
                to = endOfRun(hashes, from);
                seen++;
                once += to - from == 1 ? 1 : 0;
                twice += to - from == 2 ? 1 : 0;
                thrice += to - from == 3 ? 1 : 0;
            }
            return ordinals.size() > 1 && 2 * once > seen && rate() < 1 && repeatOnlyByChance(ordinals, hashes)
                    ? hits.length / rate()
                    : new DistinctValues(seen, once, twice, thrice).inTable(rate());
        });
    }

    /** Skewed columns repeat together wherever their commonest values meet, which says nothing of how many pairs there are. */
    private boolean repeatOnlyByChance(List<Integer> ordinals, long[] hashes) {
        double pairsOfRows = hits.length * (hits.length - 1.0) / 2;
        double expected = pairsOfRows;
        for (int ordinal : ordinals) {
            expected *= equalPairs(sortedHashes(List.of(ordinal))) / pairsOfRows;
        }
        double seen = equalPairs(hashes);
        return seen - 2 * Math.sqrt(seen) <= 2 * expected;
    }

    private long[] sortedHashes(List<Integer> ordinals) {
        List<Vector> columns = ordinals.stream()
                .map(ordinal -> sample.column(ordinal).gather(hits, hits.length))
                .toList();
        long[] hashes = Arrays.copyOf(RowHash.of(columns, hits.length), hits.length);
        Arrays.sort(hashes);
        return hashes;
    }

    private static double equalPairs(long[] sorted) {
        double pairs = 0;
        for (int from = 0, to; from < sorted.length; from = to) {
            to = endOfRun(sorted, from);
            pairs += (to - from) * (to - from - 1.0) / 2;
        }
        return pairs;
    }

    /** How many pairs of one of these rows and one of the others have equal keys. A row is not paired with itself. */
    double matches(List<Integer> key, SampledRows others, List<Integer> otherKey) {
        // Kept with the fewer rows, since those of a whole table meet too many others to remember.
        return count() > others.count()
                ? others.matches(otherKey, this, key)
                : bounded(matchCounts)
                        .computeIfAbsent(
                                new Pairing(key, others.identity, otherKey), _ -> countMatches(key, others, otherKey));
    }

    private double countMatches(List<Integer> key, SampledRows others, List<Integer> otherKey) {
        long[] left = keys(key);
        long[] right = others.keys(otherKey);
        double pairs = 0;
        int at = 0;
        int otherAt = 0;
        while (at < left.length && otherAt < right.length) {
            if (left[at] < right[otherAt]) {
                at++;
            } else if (left[at] > right[otherAt]) {
                otherAt = firstAtLeast(right, otherAt, left[at]);
            } else {
                int end = endOfRun(left, at);
                int otherEnd = endOfRun(right, otherAt);
                pairs += (double) (end - at) * (otherEnd - otherAt);
                at = end;
                otherAt = otherEnd;
            }
        }
        if (sample != others.sample || !key.equals(otherKey)) {
            return pairs;
        }
        // Both sides were drawn together, so a row meets itself far more often than it meets any other.
        double themselves = Math.min(pairs, sharedWith(others));
        return pairs - themselves + themselves * Math.max(rate(), others.rate());
    }

    private double sharedWith(SampledRows others) {
        return others == this
                ? hits.length
                : (double) Arrays.stream(hits)
                        .filter(row -> Arrays.binarySearch(others.hits, row) >= 0)
                        .count();
    }

    /** The hashes of the values that are not NULL, in order. */
    private long[] keys(List<Integer> ordinals) {
        return bounded(sortedKeys).computeIfAbsent(ordinals, _ -> {
            List<Vector> columns = ordinals.stream().map(sample::column).toList();
            IntStream rows = Arrays.stream(hits);
            for (Vector column : columns) {
                rows = column.nulls() == null ? rows : rows.filter(row -> !column.isNull(row));
            }
            int[] present = rows.toArray();
            List<Vector> values = columns.stream()
                    .map(column -> column.gather(present, present.length))
                    .toList();
            long[] hashes = Arrays.copyOf(RowHash.of(values, present.length), present.length);
            Arrays.sort(hashes);
            return hashes;
        });
    }

    /** Gallops, since one side often has a thousand times the other's rows. */
    private static int firstAtLeast(long[] sorted, int below, long value) {
        int at = below;
        for (int stride = 1; stride > 0; ) {
            if (at + stride < sorted.length && sorted[at + stride] < value) {
                at += stride;
                stride *= 2;
            } else {
                stride /= 4;
            }
        }
        return at + 1;
    }

    private static int endOfRun(long[] sorted, int from) {
        int to = from + 1;
        while (to < sorted.length && sorted[to] == sorted[from]) {
            to++;
        }
        return to;
    }

    private static <K, V> Map<K, V> bounded(Map<K, V> results) {
        if (results.size() > MOST_RESULTS_KEPT) {
            results.clear();
        }
        return results;
    }
}
