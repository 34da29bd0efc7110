package dev.tideline.operators.window;

import dev.tideline.columns.Batch;
import dev.tideline.columns.DoubleVector;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.Vector;
import dev.tideline.columns.VectorBuilder;
import dev.tideline.columns.WideVector;
import dev.tideline.plan.WindowCall;

/** A value from each of some frames, as LAG and FIRST_VALUE want it. */
final class Picks {
    private Picks() {}

    /** @param rows at least one */
    static Vector from(Batch rows, WindowCall.Pick pick, long[] starts, long[] ends) {
        int[] chosen = new int[starts.length];
        boolean[] nulls = new boolean[starts.length];
        for (int frame = 0; frame < starts.length; frame++) {
            long row = rowOf(pick, starts[frame], ends[frame]);
            nulls[frame] = row >>> 63 != 0;
            chosen[frame] = Math.max(0, (int) row);
        }
        Vector values = rows.column(pick.column()).gather(chosen, chosen.length);
        for (int frame = 0; values.nulls() != null && frame < nulls.length; frame++) {
            nulls[frame] |= values.nulls()[frame];
        }
        return switch (values) {
            case LongVector longs -> new LongVector(longs.values(), nulls, nulls.length);
            case DoubleVector doubles -> new DoubleVector(doubles.values(), nulls, nulls.length);
            case WideVector wide -> new WideVector(wide.high(), wide.low(), nulls, nulls.length);
            case TextVector text -> new TextVector(text.codes(), text.dictionary(), nulls, nulls.length);
        };
    }

    static Vector from(PagedRows.Reader rows, WindowCall.Pick pick, long[] starts, long[] ends) {
        VectorBuilder picked = new VectorBuilder(pick.result().type());
        for (int frame = 0; frame < starts.length; frame++) {
            long row = rowOf(pick, starts[frame], ends[frame]);
            if (row >= 0) {
                picked.add(rows.page(row).column(pick.column()), rows.offset(row));
            } else {
                picked.addNull();
            }
        }
        return picked.build();
    }

    /** -1 if the frame is too short. It is set by a mask, since short partitions would make a branch hard to guess. */
    private static long rowOf(WindowCall.Pick pick, long start, long end) {
        boolean last = pick.index() == WindowCall.Pick.LAST;
        long skipped = last ? 0 : Math.min(pick.index(), Long.MAX_VALUE / 2);
        long tooShort = (end - start - 1 - skipped) >> 63;
        return (last ? end - 1 : start + skipped) | tooShort;
    }
}
