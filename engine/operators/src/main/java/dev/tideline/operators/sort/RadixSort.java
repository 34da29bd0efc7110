package dev.tideline.operators.sort;

import dev.tideline.operators.state.Room;
import java.util.Arrays;

/** Sorts stretches of an array of longs, none of them negative, by their highest digits first. */
final class RadixSort {
    private static final int INSERTION_SORT_WORDS = 32;

    /** So many buckets' next cache lines fit in the processor's nearest caches. */
    private static final int MOST_DIGIT_BITS = 11;

    private final long[] words;
    private final long[] spare;
    private final int wanted;

    /** Where the buckets end, for each level of the recursion in turn. */
    private int[] ends = Room.NO_INTS;

    /** @param wanted words from this place on need not be in order among themselves */
    RadixSort(long[] words, long[] spare, int wanted) {
        this.words = words;
        this.spare = spare;
        this.wanted = wanted;
    }

    void sort(int from, int to) {
        if (to - from <= INSERTION_SORT_WORDS) {
            insertionSort(from, to);
        } else {
            sort(from, to, 0);
        }
    }

    /** Deals the words into buckets by the highest bits in which they differ, and then sorts the buckets. */
    private void sort(int from, int to, int firstBucket) {
        if (isSorted(from, to)) {
            return;
        }
        long differences = differences(words, from, to);
        int digitBits = Math.min(MOST_DIGIT_BITS, Integer.SIZE - Integer.numberOfLeadingZeros(to - from));
        int shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(differences) - digitBits);
        int buckets = 1 << digitBits;
        deal(from, to, shift, firstBucket, buckets);
        // One insertion sort over a run of small buckets costs less than one for each.
        int unsorted = from;
        int start = from;
        for (int bucket = 0; bucket < buckets && start < wanted; bucket++) {
            int end = ends[firstBucket + bucket];
            if (end - start > INSERTION_SORT_WORDS) {
                insertionSort(unsorted, start);
                sort(start, end, firstBucket + buckets);
                unsorted = end;
            }
            start = end;
        }
        insertionSort(unsorted, start);
    }

    /** The bits that are not the same in all of some words. */
    static long differences(long[] words, int from, int to) {
        long first = words[from];
        long differences = 0;
        for (int i = from; i < to; i++) {
            differences |= words[i] ^ first;
        }
        return differences;
    }

    private boolean isSorted(int from, int to) {
        for (int i = from + 1; i < to; i++) {
            if (words[i - 1] > words[i]) {
                return false;
            }
        }
        return true;
    }

    private void deal(int from, int to, int shift, int firstBucket, int buckets) {
        int[] places = ends = Room.ensure(ends, firstBucket + buckets);
        Arrays.fill(places, firstBucket, firstBucket + buckets, 0);
        for (int i = from; i < to; i++) {
            places[firstBucket + ((int) (words[i] >>> shift) & buckets - 1)]++;
        }
        for (int bucket = firstBucket, start = from; bucket < firstBucket + buckets; bucket++) {
            int size = places[bucket];
            places[bucket] = start;
            start += size;
        }
        for (int i = from; i < to; i++) {
            spare[places[firstBucket + ((int) (words[i] >>> shift) & buckets - 1)]++] = words[i];
        }
        System.arraycopy(spare, from, words, from, to - from);
    }

    private void insertionSort(int from, int to) {
        for (int i = from + 1; i < to; i++) {
            long word = words[i];
            int place = i;
            for (; place > from && words[place - 1] > word; place--) {
                words[place] = words[place - 1];
            }
            words[place] = word;
        }
    }
}
