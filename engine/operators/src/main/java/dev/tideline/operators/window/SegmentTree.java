package dev.tideline.operators.window;

import dev.tideline.algebra.Aggregate;
import dev.tideline.algebra.state.Accumulator;
import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.operators.state.Room;
import dev.tideline.plan.AggregateCall;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * An aggregate over any stretches of rows. Each level holds the merged states of runs of the level
 * below, so a stretch is the merge of a few states from each level. That needs only the algebra's
 * laws: no aggregate has to undo a row, and a sliding sum of doubles is as exact as any other.
 */
final class SegmentTree {
    private static final int FAN_OUT = 4;

    private final Aggregate aggregate;
    private final LongConsumer onWork;
    /** The aggregate's arguments, then ever coarser states. Built only as high as the stretches need. */
    private final List<Batch> levels = new ArrayList<>();

    private long heldBytes;

    /** @param onWork told the bytes held, between pieces of work; it may stop the work by throwing */
    SegmentTree(AggregateCall call, List<Type> types, Batch rows, LongConsumer onWork) {
        this.aggregate = call.bind(types);
        this.onWork = onWork;
        levels.add(new Batch(rows.size(), rows.columns(call.arguments())));
    }

    /** The result over each stretch. Neighbours with the same stretch share the work. Overwrites both arrays. */
    Vector totals(int[] starts, int[] ends) {
        int[] stretchOfRow = new int[starts.length];
        int stretches = 0;
        for (int row = 0; row < starts.length; row++) {
            if (row == 0 || starts[row] != starts[stretches - 1] || ends[row] != ends[stretches - 1]) {
                starts[stretches] = starts[row];
                ends[stretches++] = ends[row];
            }
            stretchOfRow[row] = stretches - 1;
        }
        List<Batch> results = new ArrayList<>();
        for (int from = 0; from < stretches; from += Batch.USUAL_ROWS) {
            int to = Math.min(stretches, from + Batch.USUAL_ROWS);
            Vector totals = merge(Arrays.copyOfRange(starts, from, to), Arrays.copyOfRange(ends, from, to));
            results.add(new Batch(to - from, List.of(totals)));
        }
        return Batches.concatenate(results).column(0).gather(stretchOfRow, stretchOfRow.length);
    }

    /** At each level, takes the ragged ends of every stretch and leaves its aligned middle to the next. */
    private Vector merge(int[] starts, int[] ends) {
        int count = starts.length;
        Accumulator totals = accumulator(count);
        int[] entries = new int[2 * FAN_OUT * count];
        int[] groups = new int[entries.length];
        boolean open = true;
        for (int level = 0; open; level++) {
            open = false;
            int taken = 0;
            for (int stretch = 0; stretch < count; stretch++) {
                while (starts[stretch] < ends[stretch]
                        && (starts[stretch] % FAN_OUT != 0 || ends[stretch] % FAN_OUT != 0)) {
                    entries[taken] = starts[stretch] % FAN_OUT != 0 ? starts[stretch]++ : --ends[stretch];
                    groups[taken++] = stretch;
                }
                boolean remains = starts[stretch] < ends[stretch];
                starts[stretch] /= FAN_OUT;
                ends[stretch] = remains ? ends[stretch] / FAN_OUT : 0;
                open |= remains;
            }
            add(totals, groups, level, level(level).gather(entries, taken));
        }
        return totals.finish(Room.sequence(0, count), count);
    }

    private Batch level(int level) {
        if (level == levels.size()) {
            Batch below = levels.getLast();
            int[] groups = new int[FAN_OUT * Math.min(Batch.USUAL_ROWS, below.size())];
            Arrays.setAll(groups, entry -> entry / FAN_OUT);
            List<Batch> parts = new ArrayList<>();
            for (int from = 0; from < below.size(); from += groups.length) {
                Batch entries = Batches.slice(below, from, Math.min(groups.length, below.size() - from));
                int count = Math.ceilDiv(entries.size(), FAN_OUT);
                Accumulator states = accumulator(count);
                add(states, groups, level - 1, entries);
                parts.add(new Batch(count, states.export(Room.sequence(0, count), count)));
                heldBytes += 2 * Batches.bytes(parts.getLast());
            }
            levels.add(Batches.concatenate(parts));
        }
        return levels.get(level);
    }

    private Accumulator accumulator(int groups) {
        onWork.accept(heldBytes);
        Accumulator accumulator = aggregate.newAccumulator();
        accumulator.ensureGroups(groups);
        return accumulator;
    }

    private static void add(Accumulator target, int[] groups, int level, Batch entries) {
        if (entries.size() > 0 && level == 0) {
            target.add(groups, entries.size(), entries.columns());
        } else if (entries.size() > 0) {
            target.merge(groups, entries.size(), entries.columns());
        }
    }
}
