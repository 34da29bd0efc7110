package dev.tideline.dataflow.protocol;

import dev.tideline.columns.wire.MalformedException;
import dev.tideline.columns.wire.WireReader;
import dev.tideline.columns.wire.WireWriter;
import java.util.Arrays;
import java.util.stream.IntStream;

/** A set of unit numbers as gaps and lengths, so that a whole cell's take a few bytes. */
public final class Runs {
    private static final int MOST_UNITS = 1 << 25;

    private Runs() {}

    public static byte[] pack(int[] units) {
        int[] sorted = units.clone();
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
        IntStream.Builder units = IntStream.builder();
        for (int end = 0; in.remaining() > 0; ) {
            int start = end + in.readBelow(MOST_UNITS);
            end = start + in.readBelow(MOST_UNITS);
            if (end > MOST_UNITS) {
                throw new MalformedException("No job has so many units");
            }
            IntStream.range(start, end).forEach(units);
        }
        return units.build().toArray();
    }
}
