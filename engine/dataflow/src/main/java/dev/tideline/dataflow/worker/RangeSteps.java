package dev.tideline.dataflow.worker;

import dev.tideline.columns.Batch;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.RowHash;
import dev.tideline.columns.Sink;
import dev.tideline.columns.Vector;
import dev.tideline.dataflow.protocol.Job;
import dev.tideline.dataflow.protocol.SplitData;
import dev.tideline.operators.Limiter;
import dev.tideline.operators.sort.RangeBounds;
import dev.tideline.operators.sort.Sorter;
import dev.tideline.operators.window.Outlining;
import dev.tideline.operators.window.RangeWindowing;
import dev.tideline.plan.Plan;
import dev.tideline.plan.SortKey;
import dev.tideline.plan.physical.Distribution;
import dev.tideline.plan.physical.Operation;
import dev.tideline.plan.physical.PlanFragment;
import java.util.ArrayList;
import java.util.List;

/** The steps on either side of a shuffle by ranges, for one split. */
record RangeSteps(Job job, SplitData work, MemoryBudget budget) {
    static boolean runs(PlanFragment node) {
        return switch (node.operation()) {
            case Operation.OfRanges _, Operation.Sort _, Operation.Limit _ -> true;
            case Operation.Window _ ->
                node.input().operation() instanceof Operation.Exchange exchange
                        && exchange.to() instanceof Distribution.Ranged;
            default -> false;
        };
    }

    static Batch unmarked(Batch marked) {
        return new Batch(
                marked.size(), marked.columns().subList(0, marked.columns().size() - 1));
    }

    Sink input(Operation operation, Sink out) {
        return switch (operation) {
            case Operation.MarkRanges marking -> marking(marking.keys(), out);
            case Operation.OutlineRanges(var window) -> new Outlining(window, budget, out);
            case Operation.Sort(var sort, var _) -> {
                long wanted = work instanceof SplitData.Ranges own
                        ? own.skipped() + Math.min(own.kept(), own.rows())
                        : sort.limit();
                yield new Sorter(new Plan.Sort(sort.input(), sort.keys(), Math.min(wanted, sort.limit())), budget, out);
            }
            case Operation.Limit(var limit)
            when work instanceof SplitData.Ranges own ->
                new Limiter(new Plan.Limit(limit.input(), own.skipped(), own.kept()), () -> {}, out);
            case Operation.Window window
            when work instanceof SplitData.Ranges own ->
                new RangeWindowing(
                        window.step(), own.before(), own.after(), own.rows(), own.skipped(), own.kept(), budget, out);
            default -> throw new IllegalArgumentException("Not a step over ranges: " + operation);
        };
    }

    private Sink marking(List<SortKey> keys, Sink out) {
        List<Batch> bounds = job.broadcasts().get(Job.UNPLANNED);
        RangeBounds cuts = bounds.isEmpty() ? null : new RangeBounds(keys, bounds.getFirst());
        long lot = lot();
        return Sink.of(
                rows -> {
                    long[] marks = new long[rows.size()];
                    if (cuts != null) {
                        int[] ranges = cuts.rangesOf(rows, lot);
                        long marksPerRange =
                                SplitData.Buckets.MARKS / (bounds.getFirst().size() + 1);
                        for (int row = 0; row < marks.length; row++) {
                            marks[row] = ranges[row] * marksPerRange;
                        }
                    }
                    List<Vector> columns = new ArrayList<>(rows.columns());
                    columns.add(new LongVector(marks, null, marks.length));
                    out.accept(new Batch(rows.size(), columns));
                },
                out::finish);
    }

    /** Differs from split to split, and is the same at every attempt. */
    private long lot() {
        if (work instanceof SplitData.Scan scan) {
            return scan.morsels().stream()
                            .mapToLong(morsel -> RowHash.mix(morsel.segment()) + morsel.fromRow())
                            .sum()
                    + scan.range().from();
        }
        return work.shuffled()
                .map(buckets -> RowHash.mix(buckets.from()) + buckets.share().number())
                .orElse(work.weight());
    }
}
