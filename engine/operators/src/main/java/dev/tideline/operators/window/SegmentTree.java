package dev.tideline.operators.window;

import dev.tideline.algebra.Aggregate;
import dev.tideline.algebra.state.Accumulator;
import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.operators.state.Room;
import dev.tideline.plan.AggregateCall;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/**
 * An aggregate over any stretches of rows. Each level holds the merged states of runs of the level
 * below, so a stretch is the merge of a few states from each level. That needs only the algebra's
 * laws: no aggregate has to undo a row, and a sliding sum of doubles is as exact as any other.
 */
final class SegmentTree {
    private static final int FAN_OUT = 4;

    /** Stretches start in one part of a level and end in another, so each side has a reader of its own. */
    private record Level(PagedRows entries, PagedRows.Reader starts, PagedRows.Reader ends) {
        Level(PagedRows entries) {
            this(entries, entries.reader(), entries.reader());
        }
    }

    private final Aggregate aggregate;
    private final List<Integer> arguments;
    private final List<WantedRows.Gap> gaps;
    private final LongConsumer onGrowth;

    /** The rows, then ever coarser states, kept wherever the rows are. Built only as high as the stretches need. */
    private final List<Level> levels = new ArrayList<>();

    private long heldBytes;

    /** @param onGrowth told the bytes that the tree holds in memory */
    SegmentTree(
            AggregateCall call, List<Type> types, PagedRows rows, List<WantedRows.Gap> gaps, LongConsumer onGrowth) {
        this.gaps = gaps;
        this.aggregate = call.bind(types);
        this.arguments = call.arguments();
        this.onGrowth = onGrowth;
        levels.add(new Level(rows));
    }

    /** The result over each stretch. Neighbours with the same stretch share the work. Overwrites both arrays. */
    Vector totals(long[] starts, long[] ends) {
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
            long[] someStarts = Arrays.copyOfRange(starts, from, to);
            long[] someEnds = Arrays.copyOfRange(ends, from, to);
            Accumulator states = accumulator(to - from);
            gaps.forEach(gap -> addGap(states, gap, someStarts.length, at -> spans(someStarts[at], someEnds[at], gap)));
            merge(states, someStarts, someEnds, to - from, 0);
            Vector totals = states.finish(Room.sequence(0, to - from), to - from);
            results.add(new Batch(to - from, List.of(totals)));
        }
        return Batches.concatenate(results).column(0).gather(stretchOfRow, stretchOfRow.length);
    }

    /** The result over each stretch without its hole: the merge of what lies before that and after it. */
    Vector totals(long[] starts, long[] ends, Holes holes) {
        List<Batch> results = new ArrayList<>();
        for (int from = 0; from < starts.length; from += Batch.USUAL_ROWS) {
            int count = Math.min(starts.length - from, Batch.USUAL_ROWS);
            Accumulator states = accumulator(count);
            long[][] partStarts = new long[3][count];
            long[][] partEnds = new long[3][count];
            for (int at = 0, row = from; at < count; at++, row++) {
                long own = holes.firstRow() + row;
                partStarts[0][at] = starts[row];
                partEnds[0][at] = Math.min(ends[row], holes.starts()[row]);
                partStarts[1][at] = Math.max(starts[row], holes.ends()[row]);
                partEnds[1][at] = ends[row];
                partStarts[2][at] = Math.max(starts[row], own);
                partEnds[2][at] = Math.min(ends[row], own + 1);
            }
            for (WantedRows.Gap gap : gaps) {
                int first = from;
                addGap(
                        states,
                        gap,
                        count,
                        at -> spans(starts[first + at], ends[first + at], gap)
                                && !spans(holes.starts()[first + at], holes.ends()[first + at], gap));
            }
            for (int part = 0; part < (holes.keepsOwnRows() ? 3 : 2); part++) {
                merge(states, partStarts[part], partEnds[part], count, 0);
            }
            results.add(new Batch(count, List.of(states.finish(Room.sequence(0, count), count))));
        }
        return Batches.concatenate(results).column(0);
    }

    /** Adds the ragged ends of every stretch of a level to its total, and leaves its aligned middle to the next level. */
    private void merge(Accumulator totals, long[] starts, long[] ends, int count, int level) {
        long[] entries = new long[(FAN_OUT - 1) * count];
        int[] groups = new int[entries.length];
        int taken = 0;
        for (int stretch = 0; stretch < count; stretch++) {
            while (starts[stretch] < ends[stretch] && (starts[stretch] & FAN_OUT - 1) != 0) {
                entries[taken] = starts[stretch]++;
                groups[taken++] = stretch;
            }
        }
        add(totals, groups, entries, taken, level, level(level).starts);
        taken = 0;
        for (int stretch = 0; stretch < count; stretch++) {
            while (starts[stretch] < ends[stretch] && (ends[stretch] & FAN_OUT - 1) != 0) {
                entries[taken] = --ends[stretch];
                groups[taken++] = stretch;
            }
        }
        add(totals, groups, entries, taken, level, level(level).ends);
        mergeMiddles(totals, starts, ends, count, level + 1);
    }

    /** Neighbours mostly have the same middle, which is merged once. So each level has fewer stretches than the last. */
    private void mergeMiddles(Accumulator totals, long[] starts, long[] ends, int count, int level) {
        int[] owners = new int[count];
        int[] middleOfOwner = new int[count];
        int ownerCount = 0;
        int middles = 0;
        for (int stretch = 0; stretch < count; stretch++) {
            long start = starts[stretch] / FAN_OUT;
            long end = ends[stretch] / FAN_OUT;
            if (start < end) {
                if (middles == 0 || start != starts[middles - 1] || end != ends[middles - 1]) {
                    starts[middles] = start;
                    ends[middles++] = end;
                }
                owners[ownerCount] = stretch;
                middleOfOwner[ownerCount++] = middles - 1;
            }
        }
        if (middles > 0) {
            Accumulator states = accumulator(middles);
            merge(states, starts, ends, middles, level);
            Batch merged = new Batch(middles, states.export(Room.sequence(0, middles), middles));
            totals.merge(
                    owners, ownerCount, merged.gather(middleOfOwner, ownerCount).columns());
        }
    }

    /** A gap is in every stretch that has the rows on both its sides. */
    private static boolean spans(long start, long end, WantedRows.Gap gap) {
        return start < gap.nextRow() && gap.nextRow() < end;
    }

    private static void addGap(Accumulator totals, WantedRows.Gap gap, int stretches, IntPredicate hasIt) {
        int[] groups = IntStream.range(0, stretches).filter(hasIt).toArray();
        totals.merge(
                groups,
                groups.length,
                gap.state().gather(new int[groups.length], groups.length).columns());
    }

    /** Adds each entry to its group, a page's worth at a time. */
    private void add(Accumulator target, int[] groups, long[] entries, int count, int level, PagedRows.Reader reader) {
        long pageRows = level(level).entries.pageRows();
        int[] offsets = new int[count];
        for (int from = 0, to = 0; from < count; from = to) {
            for (; to < count && (entries[to] ^ entries[from]) < pageRows; to++) {
                offsets[to - from] = (int) (entries[to] & pageRows - 1);
            }
            Batch chosen = entries(level, reader.page(entries[from])).gather(offsets, to - from);
            add(target, from == 0 ? groups : Arrays.copyOfRange(groups, from, to), level, chosen);
        }
    }

    private Level level(int level) {
        if (level == levels.size()) {
            PagedRows below = levels.getLast().entries;
            PagedRows.Reader reader = below.reader();
            PagedRows coarser = below.another();
            int step = (int) Math.min(Math.min(below.pageRows(), below.size()), FAN_OUT * Batch.USUAL_ROWS);
            int[] groups = new int[step];
            Arrays.setAll(groups, entry -> entry / FAN_OUT);
            for (long from = 0; from < below.size(); from += step) {
                int size = (int) Math.min(step, below.size() - from);
                int count = Math.ceilDiv(size, FAN_OUT);
                Accumulator states = accumulator(count);
                add(
                        states,
                        groups,
                        level - 1,
                        Batches.slice(entries(level - 1, reader.page(from)), reader.offset(from), size));
                Batch merged = new Batch(count, states.export(Room.sequence(0, count), count));
                coarser.add(merged);
                if (coarser.isInMemory()) {
                    onGrowth.accept(heldBytes += 2 * Batches.bytes(merged));
                }
            }
            coarser.seal();
            levels.add(new Level(coarser));
        }
        return levels.get(level);
    }

    private Batch entries(int level, Batch page) {
        return level == 0 ? new Batch(page.size(), page.columns(arguments)) : page;
    }

    private Accumulator accumulator(int groups) {
        Cancellation.check();
        Accumulator accumulator = aggregate.newAccumulator();
        accumulator.ensureGroups(groups);
        return accumulator;
    }

    private static void add(Accumulator target, int[] groups, int level, Batch entries) {
        if (level == 0) {
            target.add(groups, entries.size(), entries.columns());
        } else {
            target.merge(groups, entries.size(), entries.columns());
        }
    }
}
