package dev.tideline.operators.expression;

import dev.tideline.columns.ByteSearch;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.Dictionary;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** A LIKE pattern whose only wildcard is %: runs of bytes that must come in order.  */
final class Fragments {

    private static final int LONG_RUN = 64;
    private static final int LEAST_RARE_RUN = 3;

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

    /**
     * Which entries match. One search runs through all of them for the longest run, and only those that have it are
     * looked at. Null if no run is long enough to be rare.
     */
    boolean[] matchAll(Dictionary dictionary) {
        byte[] run = Collections.max(List.of(runs), Comparator.comparingInt(each -> each.length));
        if (run.length < LEAST_RARE_RUN) {
            return null;
        }
        byte[] text = dictionary.bytes();
        int[] offsets = dictionary.offsets();
        int end = offsets[dictionary.size()];
        boolean[] verdicts = new boolean[dictionary.size()];
        for (int at = offsets[0], entry = 0; (at = ByteSearch.indexOf(text, at, end, run, 0, run.length)) >= 0; ) {
            while (offsets[entry + 1] <= at) {
                entry++;
            }
            at = offsets[entry + 1];
            verdicts[entry] = matches(text, offsets[entry], at);
        }
        return verdicts;
    }

    /** Whether it must search each text, and not only compare its ends. */
    boolean searches() {
        return runs.length > 2;
    }

    /** Where the run's first occurrence ends, or -1. */
    private static int after(byte[] run, byte[] text, int from, int to) {
        int at = ByteSearch.indexOf(text, from, to, run, 0, run.length);
        return at < 0 ? -1 : at + run.length;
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
