package dev.tideline.operators.expression;

import dev.tideline.columns.Cancellation;
import dev.tideline.columns.LittleEndian;
import java.util.List;

/** A LIKE pattern whose only wildcard is %: runs of bytes that must come in order. It looks at eight places at a time. */
final class Fragments {
    private static final long ONES = 0x0101010101010101L;
    private static final long TOPS = ONES << 7;
    private static final int LONG_RUN = 64;

    /** At least two. The first must begin the text and the last end it, and either may be empty. */
    private final byte[][] runs;

    Fragments(List<byte[]> runs) {
        this.runs = runs.toArray(byte[][]::new);
    }

    boolean matches(byte[] text, int from, int to) {
        byte[] first = runs[0];
        byte[] last = runs[runs.length - 1];
        int at = from + first.length;
        int end = to - last.length;
        if (at > end || !isAt(first, text, from) || !isAt(last, text, end)) {
            return false;
        }
        for (int run = 1; run < runs.length - 1 && at >= 0; run++) {
            at = runs[run].length == 0 ? at : after(runs[run], text, at, end);
        }
        return at >= 0;
    }

    /** Where the run's first occurrence ends, or -1. Only places with the right first and last bytes are tried. */
    private static int after(byte[] run, byte[] text, int from, int to) {
        int reach = run.length - 1;
        long firsts = ONES * (run[0] & 0xFF);
        long lasts = ONES * (run[reach] & 0xFF);
        int at = from;
        for (; at < to - reach && at + reach <= text.length - Long.BYTES; at += Long.BYTES) {
            long differences = LittleEndian.getLong(text, at) ^ firsts | LittleEndian.getLong(text, at + reach) ^ lasts;
            for (long likely = differences - ONES & ~differences & TOPS; likely != 0; likely &= likely - 1) {
                int place = at + Long.numberOfTrailingZeros(likely) / Byte.SIZE;
                if (place < to - reach && isAt(run, text, place)) {
                    return place + run.length;
                }
            }
        }
        for (; at < to - reach; at++) {
            if (isAt(run, text, at)) {
                return at + run.length;
            }
        }
        return -1;
    }

    private static boolean isAt(byte[] run, byte[] text, int at) {
        if (run.length > LONG_RUN) {
            Cancellation.check();
        }
        for (int i = run.length - 1; i >= 0; i--) {
            if (text[at + i] != run[i]) {
                return false;
            }
        }
        return true;
    }
}
