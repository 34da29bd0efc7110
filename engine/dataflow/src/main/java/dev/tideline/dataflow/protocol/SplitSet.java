package dev.tideline.dataflow.protocol;

import dev.tideline.columns.wire.WireReader;
import dev.tideline.columns.wire.WireWriter;
import java.util.Arrays;
import java.util.BitSet;

/** A set of split numbers as gaps and lengths, so that a whole cell's take a few bytes. */
public final class SplitSet {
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

    /** A bit for each, since five bytes may stand for millions. */
    public static BitSet unpack(byte[] runs) {
        WireReader in = new WireReader(runs);
        BitSet splits = new BitSet();
        for (int end = 0; in.remaining() > 0; ) {
            int start = end + in.readBelow(ClaimedCounts.MOST_SPLITS);
            end = start + in.readBelow(ClaimedCounts.MOST_SPLITS);
            ClaimedCounts.splits(end);
            splits.set(start, end);
        }
        return splits;
    }
}
