package dev.tideline.dataflow.gateway;

import dev.tideline.dataflow.protocol.SplitData.Buckets;
import dev.tideline.dataflow.protocol.TaskOutput;
import java.util.Arrays;
import java.util.List;

/** How much some held pieces amount to. */
record Volume(long rows, long bytes, double[] bytesByBucket) {
    static Volume of(List<MapOutput> holdings) {
        long rows = 0;
        long bytes = 0;
        double[] buckets = new double[Buckets.COUNT];
        for (MapOutput holding : holdings) {
            TaskOutput.Held piece = holding.held();
            rows += piece.rows();
            bytes += piece.bytes();
            int width = piece.toBucket() - piece.fromBucket();
            for (int bucket = 0; bucket < width; bucket++) {
                double share = piece.rowsByBucket().length == 0
                        ? 1.0 / width
                        : (double) piece.rowsByBucket()[bucket] / piece.rows();
                buckets[piece.fromBucket() + bucket] += share * piece.bytes();
            }
        }
        return new Volume(rows, bytes, buckets);
    }

    double bytesIn(int fromBucket, int toBucket) {
        return Arrays.stream(bytesByBucket, fromBucket, toBucket).sum();
    }
}
