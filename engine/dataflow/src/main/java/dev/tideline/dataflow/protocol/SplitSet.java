package dev.tideline.dataflow.protocol;

import dev.tideline.columns.wire.MalformedException;
import dev.tideline.columns.wire.WireReader;
import dev.tideline.columns.wire.WireWriter;
import java.util.Arrays;
import java.util.stream.IntStream;

/** A set of split numbers as gaps and lengths, so that a whole cell's take a few bytes. */
public final class SplitSet {
    private static final int MOST_SPLITS = 1 << 25;

    private SplitSet() {}

    public static byte[] pack(int[] splits) {
        int[] sorted = splits.clone();
        Arrays.sort(sorted);
        WireWriter out = new WireWriter();
        int end = 0;
        for (int from = 0, to = 1; from < sorted.length; from = to++) {
            while (to < sorted.length && sorted[to] == sorted[to - 1] + 1) {
                to++;
            }
            out.writeUnsigned(sorted[from] - end);
            out.writeUnsigned(to - from);
            end = sorted[to - 1] + 1;
        }
        return out.toBytes();
    }

    public static int[] unpack(byte[] runs) {
        WireReader in = new WireReader(runs);
        IntStream.Builder splits = IntStream.builder();
        for (int end = 0; in.remaining() > 0; ) {
            int start = end + in.readBelow(MOST_SPLITS);
            end = start + in.readBelow(MOST_SPLITS);
            if (end > MOST_SPLITS) {
                throw new MalformedException("No job has so many units");
            }
            IntStream.range(start, end).forEach(splits);
        }
        return splits.build().toArray();
    }
}
