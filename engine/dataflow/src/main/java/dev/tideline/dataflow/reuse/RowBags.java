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
            for (int row = 0; row < hashes.length; row++) {
                hashes[row] = column.isNull(row)
                        ? RowHash.mix(RowHash.mix(hashes[row]) ^ seed)
                        : extend(hashes[row], column, row, seed);
            }
        }
        return Arrays.stream(hashes).sum();
    }

    private static long extend(long hash, Vector column, int row, long seed) {
        return switch (column) {
            case LongVector longs -> extend(hash, longs.values()[row], seed);
            case DoubleVector doubles -> extend(hash, Double.doubleToLongBits(doubles.values()[row]), seed);
            case WideVector wide -> extend(extend(hash, wide.high()[row], seed), wide.low()[row], seed);
            case TextVector text -> extend(hash, text.dictionary(), text.codes()[row], seed);
        };
    }

    private static long extend(long before, Dictionary strings, int code, long seed) {
        long hash = extend(before, strings.length(code), seed);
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
