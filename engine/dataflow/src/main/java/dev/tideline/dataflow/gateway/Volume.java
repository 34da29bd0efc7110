package dev.tideline.dataflow.gateway;

import dev.tideline.dataflow.protocol.SplitData.Buckets;
import dev.tideline.dataflow.protocol.TaskOutput;
import java.util.Arrays;
import java.util.List;

/** How much some held pieces amount to. */
record Volume(long rows, long bytes, double[] bytesByBucket, long[] bytesByGrain) {
    private static final double MOST_READS_PER_BYTE = 1.25;

    static Volume of(List<MapOutput> holdings) {
        long rows = 0;
        long bytes = 0;
        double[] buckets = new double[Buckets.COUNT];
        long[] grains = new long[Buckets.POSITION_BITS + 1];
        for (MapOutput holding : holdings) {
            TaskOutput.Held piece = holding.held();
            rows += piece.rows();
            bytes += piece.bytes();
            for (int bucket = piece.fromBucket(); bucket < piece.toBucket(); bucket++) {
                buckets[bucket] += piece.rowsIn(bucket) / piece.rows() * piece.bytes();
            }
            for (int grain = 0; grain < piece.bytesByGrain().length; grain++) {
                grains[grain] += piece.bytesByGrain()[grain];
            }
        }
        return new Volume(rows, bytes, buckets, grains);
    }

    double bytesIn(int fromBucket, int toBucket) {
        return Arrays.stream(bytesByBucket, fromBucket, toBucket).sum();
    }

    /** The most equal ranges of hashes, a power of two, in which these rows can be read with few pages read twice. */
    long mostRanges() {
        int bits = 0;
        while (bits < Buckets.POSITION_BITS && diskBytesToRead(bits + 1) <= MOST_READS_PER_BYTE * bytes) {
            bits++;
        }
        return 1L << bits;
    }

    private double diskBytesToRead(int bits) {
        double read = 0;
        for (int grain = 0; grain < bytesByGrain.length; grain++) {
            read += Math.scalb((double) bytesByGrain[grain], Math.max(0, bits - grain));
        }
        return read;
    }
}
