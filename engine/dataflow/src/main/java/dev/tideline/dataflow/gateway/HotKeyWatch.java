package dev.tideline.dataflow.gateway;

import dev.tideline.dataflow.protocol.SplitData.Buckets;
import dev.tideline.dataflow.protocol.TaskOutput;
import java.util.function.Consumer;

/** Says, once, when a bucket of a shuffle has grown too large for one reducer, and is far more than a core's share. */
public final class HotKeyWatch implements Consumer<TaskOutput.Held> {
    private static final int TIMES_USUAL_BUCKET = 4;
    private static final int TIMES_CORES_SHARE = 2;

    private final Query query;
    private final Runnable whenHot;
    private final double[] bytesByBucket = new double[Buckets.COUNT];
    private long bytes;
    private double hottest;
    private boolean told;

    public HotKeyWatch(Query query, Runnable whenHot) {
        this.query = query;
        this.whenHot = whenHot;
    }

    @Override
    public void accept(TaskOutput.Held piece) {
        bytes += piece.bytes();
        for (int bucket = piece.fromBucket(); bucket < piece.toBucket(); bucket++) {
            bytesByBucket[bucket] += piece.rowsIn(bucket) / piece.rows() * piece.bytes();
            hottest = Math.max(hottest, bytesByBucket[bucket]);
        }
        double mostShare =
                Math.max((double) TIMES_USUAL_BUCKET / Buckets.COUNT, (double) TIMES_CORES_SHARE / query.cores());
        if (!told && hottest > Math.max(query.sizes().memory().mostReducerBytes(), mostShare * bytes)) {
            told = true;
            query.later(whenHot);
        }
    }
}
