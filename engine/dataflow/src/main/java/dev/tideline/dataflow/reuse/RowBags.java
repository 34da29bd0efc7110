package dev.tideline.dataflow.reuse;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.Dictionary;
import dev.tideline.columns.DoubleVector;
import dev.tideline.columns.LittleEndian;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.RowHash;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.Vector;
import dev.tideline.columns.WideVector;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.List;

/**
 * Hashes rows whatever their order and however they are cut into batches, since a broadcast's rows arrive differently
 * each time. The seeds are secret, so that nobody can write rows that pass for others.
 */
final class RowBags {
    private static final long[] SEEDS = new SecureRandom().longs(2).toArray();

    private RowBags() {}

    static List<Long> hashes(List<Batch> batches) {
        return Arrays.stream(SEEDS)
                .mapToObj(seed ->
                        batches.stream().mapToLong(batch -> sum(batch, seed)).sum())
                .toList();
    }

    private static long sum(Batch batch, long seed) {
        Cancellation.check();
        long[] hashes = new long[batch.size()];
        Arrays.fill(hashes, seed);
        for (Vector column : batch.columns()) {
            switch (column) {
                case LongVector longs -> extend(hashes, longs.values(), column, seed);
                case DoubleVector doubles ->
                    extend(
                            hashes,
                            Arrays.stream(doubles.values(), 0, hashes.length)
                                    .mapToLong(Double::doubleToLongBits)
                                    .toArray(),
                            column,
                            seed);
                case WideVector wide -> {
                    extend(hashes, wide.high(), column, seed);
                    extend(hashes, wide.low(), column, seed);
                }
                case TextVector text -> extend(hashes, words(text, hashes.length, seed), column, seed);
            }
        }
        long sum = 0;
        for (long hash : hashes) {
            sum += hash;
        }
        return sum;
    }

    private static void extend(long[] hashes, long[] words, Vector column, long seed) {
        boolean[] nulls = column.nulls();
        for (int row = 0; row < hashes.length; row++) {
            hashes[row] = nulls != null && nulls[row]
                    ? RowHash.mix(RowHash.mix(hashes[row]) ^ seed)
                    : extend(hashes[row], words[row], seed);
        }
    }

    /** A hash of each row's string. A small dictionary's are hashed only once. */
    private static long[] words(TextVector text, int count, long seed) {
        Dictionary strings = text.dictionary();
        long[] ofCode = new long[strings.size() <= count ? strings.size() : 0];
        Arrays.setAll(ofCode, code -> hash(strings, code, seed));
        int[] codes = text.codes();
        boolean[] nulls = text.nulls();
        long[] words = new long[count];
        for (int row = 0; row < count; row++) {
            if (nulls == null || !nulls[row]) {
                words[row] = ofCode.length > 0 ? ofCode[codes[row]] : hash(strings, codes[row], seed);
            }
        }
        return words;
    }

    private static long hash(Dictionary strings, int code, long seed) {
        long hash = extend(seed, strings.length(code), seed);
        int at = strings.offsets()[code];
        int end = strings.offsets()[code + 1];
        for (; end - at >= Long.BYTES; at += Long.BYTES) {
            hash = extend(hash, LittleEndian.getLong(strings.bytes(), at), seed);
        }
        long tail = 0;
        for (; at < end; at++) {
            tail = tail << Byte.SIZE | (strings.bytes()[at] & 0xFF);
        }
        return extend(hash, tail, seed);
    }

    private static long extend(long hash, long word, long seed) {
        return RowHash.mix(hash ^ word) + seed;
    }
}
