package dev.tideline.dataflow.gateway;

import dev.tideline.dataflow.protocol.SplitData.Buckets;
import dev.tideline.dataflow.protocol.TaskOutput;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** How much some held pieces amount to. */
record Volume(long rows, long bytes, double[] bytesByBucket, long[] bytesByGrain) {
    private static final double MOST_READS_PER_BYTE = 1.25;

    private record Stretch(int from, int to) {}

    static Volume of(List<MapOutput> holdings) {
        long rows = 0;
        long bytes = 0;
        double[] buckets = new double[Buckets.COUNT];
        long[] grains = new long[Buckets.POSITION_BITS + 1];
        // Most pieces are spread evenly over the same few stretches.
        Map<Stretch, Long> evenBytes = new LinkedHashMap<>();
        for (MapOutput holding : holdings) {
            TaskOutput.Held piece = holding.held();
            rows += piece.rows();
            bytes += piece.bytes();
            if (piece.isUneven()) {
                double bytesPerRow = (double) piece.bytes() / piece.rows();
                long[] histogram = piece.rowsByBucket();
                for (int at = 0, from = piece.fromBucket(); at < histogram.length; at++) {
                    buckets[from + at] += histogram[at] * bytesPerRow;
                }
            } else {
                evenBytes.merge(new Stretch(piece.fromBucket(), piece.toBucket()), piece.bytes(), Long::sum);
            }
            for (int grain = 0; grain < piece.bytesByGrain().length; grain++) {
                grains[grain] += piece.bytesByGrain()[grain];
            }
        }
        evenBytes.forEach((stretch, total) -> {
            double each = (double) total / (stretch.to() - stretch.from());
            for (int bucket = stretch.from(), to = stretch.to(); bucket < to; bucket++) {
                buckets[bucket] += each;
            }
        });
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
