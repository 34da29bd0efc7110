package dev.tideline.dataflow.protocol;

import dev.tideline.columns.wire.WireReader;
import dev.tideline.columns.wire.WireWriter;
import java.nio.IntBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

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

    public static byte[] pack(BitSet splits) {
        WireWriter out = new WireWriter();
        for (int end = 0, start = splits.nextSetBit(0); start >= 0; start = splits.nextSetBit(end)) {
            out.writeUnsigned(start - end);
            end = splits.nextClearBit(start);
            out.writeUnsigned(end - start);
        }
        return out.toBytes();
    }

    /** A bit for each, since five bytes may stand for millions. */
    public static BitSet unpack(byte[] runs) {
        BitSet splits = new BitSet();
        forEachRun(runs, splits::set);
        return splits;
    }

    /** Their numbers in rising order, which takes no longer if those are high. There may be at most so many. */
    static int[] numbers(byte[] runs, int most) {
        int[] count = {0};
        forEachRun(runs, (start, end) -> count[0] += end - start);
        ClaimedCounts.within(count[0], 0, most, "The count of a piece's splits");
        IntBuffer numbers = IntBuffer.allocate(count[0]);
        forEachRun(runs, (start, end) -> IntStream.range(start, end).forEach(numbers::put));
        return numbers.array();
    }

    private interface Runs {
        void accept(int start, int end);
    }

    private static void forEachRun(byte[] runs, Runs taker) {
        WireReader in = new WireReader(runs);
        for (int end = 0; in.remaining() > 0; ) {
            int start = end + in.readBelow(ClaimedCounts.MOST_SPLITS);
            end = start + in.readBelow(ClaimedCounts.MOST_SPLITS);
            ClaimedCounts.splits(end);
            taker.accept(start, end);
        }
    }
}
