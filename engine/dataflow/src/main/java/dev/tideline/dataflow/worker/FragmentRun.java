package dev.tideline.dataflow.worker;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.KeyRange;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.Sink;
import dev.tideline.columns.spill.RowBuffer;
import dev.tideline.dataflow.measure.Gauges;
import dev.tideline.dataflow.protocol.SplitData;
import dev.tideline.operators.Filter;
import dev.tideline.operators.Operator;
import dev.tideline.operators.OperatorFactory;
import dev.tideline.operators.OperatorSite;
import dev.tideline.operators.Operators;
import dev.tideline.operators.scan.RuntimeFilter;
import dev.tideline.operators.scan.Scanner;
import dev.tideline.operators.sort.RangeMarks;
import dev.tideline.operators.state.SharedTable;
import dev.tideline.operators.state.SizeHint;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.physical.Operation;
import dev.tideline.plan.physical.PlanFragment;
import dev.tideline.plan.source.FileSource;
import dev.tideline.plan.source.SeriesSource;
import dev.tideline.plan.source.SourceSplit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/** One attempt at one split: connects the fragment's operators from the top down, and pushes each leaf's rows through. */
final class FragmentRun {
    /** What the attempt needs of the task that it is part of. */
    interface Context {
        /** Enough rows have been found, so the split's data is only confirmed to be there, and nothing is finished. */
        boolean isRollCall();

        /** Reads the rows with these keys of the first of a scan's remaining morsels into the sink. */
        void scan(List<SplitData.Morsel> rest, KeyRange keys, Supplier<Scanner> scanner, boolean keepsRows, Sink sink);

        /** The scan wants no more morsels, whether or not it has had all. */
        void endScan();

        /** Reads the first of these splits of foreign files into the sink. */
        void scan(List<SourceSplit> rest, Supplier<Scanner> scanner, boolean keepsRows, Sink sink);

        /** The scanner that earlier splits left, or else a new one that later splits may use. */
        Scanner keptScanner(Supplier<Scanner> fresh);

        /** What this step's tables came to in earlier slices and splits. */
        SizeHint sizeHint(PlanFragment node);

        void beforeFinishing();
    }

    private final Fragment fragment;
    private final SplitData work;
    private final ShuffledInputs shuffled;
    private final MemoryBudget budget;
    private final Gauges gauges;
    private final Context context;

    /** From this split's own joins, by the id of the scan. */
    private final Map<Integer, List<RuntimeFilter>> filters = new HashMap<>();

    private ShardIndex index;

    FragmentRun(
            Fragment fragment,
            SplitData work,
            Map<Integer, ? extends Iterable<Batch>> shuffled,
            MemoryBudget budget,
            Gauges gauges,
            Context context) {
        this.fragment = fragment;
        this.work = work;
        this.shuffled = new ShuffledInputs(shuffled, fragment.job().increment(), gauges, this::site, this::finish);
        this.budget = budget;
        this.gauges = gauges;
        this.context = context;
    }

    /** @param kept stands for the fragment's indexed input, unless it is null */
    void run(ShardIndex kept, Sink out) {
        index = kept;
        run(fragment.job().fragment(), out.keepsBatches(), out);
    }

    /** @param keepsRows whether the sink holds on to batches, so that their arrays may not be reused */
    void run(PlanFragment node, boolean keepsRows, Sink sink) {
        Sink out = keepsRows ? gauges.giving(node, sink) : Sink.keepingNothing(gauges.giving(node, sink));
        switch (node.operation()) {
            case Operation.Scan _ when isPiled(node) -> feedPiled(node, out);
            case Operation.Scan read when read.scan().source() instanceof FileSource -> scanFiles(node, keepsRows, out);
            case Operation.Scan read
            when work instanceof SplitData.Sourced(var splits) -> read(node, read, splits, out);
            case Operation.Scan _ -> scan(node, keepsRows, out);
            case Operation.Exchange _
            when SplitSite.isShuffleByRanges(node) -> {
                shuffled.rows(node).forEach(marked -> out.accept(RangeMarks.removed(marked)));
                finish(out);
            }
            case Operation.Exchange _, Operation.Rounds _, Operation.FoundRows _ -> {
                (work instanceof SplitData.Inline inline ? inline.rows() : shuffled.rows(node)).forEach(out::accept);
                finish(out);
            }
            case Operation.Union _ -> run(node.input(), keepsRows, out);
            case Operation.Computed step -> compute(node, step, keepsRows, out);
            case Operation.Values _,
                    Operation.Recursion _,
                    Operation.WorkTable _,
                    Operation.RunAhead _,
                    Operation.Lookup _,
                    Operation.Partners _,
                    Operation.Write _ -> throw new IllegalArgumentException("A worker cannot run " + node.operation());
        }
    }

    /** Feeds an operator its inputs, one after the other: the last first, unless the step has an order of its own. */
    private void compute(PlanFragment node, Operation.Computed step, boolean keepsRows, Sink out) {
        OperatorFactory factory = Operators.of(step);
        OperatorSite.Split site = site(node);
        boolean keeps = factory.input().isKept(keepsRows);
        switch (step) {
            case Operation.Aggregate rows
            when isPiled(node) -> {
                Operation.Aggregate states = new Operation.Aggregate(rows.step(), true, rows.onSight(), rows.seal());
                feedPiled(node, Operators.create(states, site, out).input(0));
            }
            case Operation.NewRows _
            when site.sharedTable().isPresent() ->
                feed(node, 1, false, factory.create(site, out).input(0));
            case Operation.Computed _
            when site.sharedTable().isPresent() ->
                feed(node, 0, keeps, factory.create(site, out).input(0));
            case Operation.Join join -> join(node, join, keeps, out);
            case Operation.Narrow _, Operation.CountSlots _ ->
                feed(node, 0, keeps, factory.create(site, out).input(0));
            case Operation.Computed _ when shuffled.comeInPasses(node) -> shuffled.runPass(node, out);
            case Operation.Computed _ -> {
                Operator operator = factory.create(site, out);
                for (int input = node.inputs().size() - 1; input >= 0; input--) {
                    feed(node, input, keeps, operator.input(input));
                }
            }
        }
    }

    private void feed(PlanFragment node, int input, boolean keepsRows, Sink sink) {
        run(node.inputs().get(input), keepsRows, gauges.taking(node, sink));
    }

    private OperatorSite.Split site(PlanFragment node) {
        boolean isIndexed = node.operation() instanceof Operation.NewRows
                || node.operation() instanceof Operation.Join join && join.method() == Operation.Join.Method.INDEXED;
        Optional<SharedTable> shared =
                fragment.broadcastTable(node).or(() -> Optional.ofNullable(isIndexed ? index : null));
        // Whether such a join's tables were large last time says nothing of this time: each pass or round has other
        // rows.
        boolean isHinted = !(node.operation() instanceof Operation.Join join
                && (isTurned(join) || SplitSite.isShuffledFullJoin(node)));
        return new SplitSite(
                node, fragment.job(), work, budget, isHinted ? context.sizeHint(node) : SizeHint.NONE, shared);
    }

    /** With no index the table is built from the left: most rounds have far fewer rows than there are edges. */
    private static boolean isTurned(Operation.Join join) {
        return join.method() == Operation.Join.Method.INDEXED && join.step().kind() == JoinKind.INNER;
    }

    /** Whether a {@link PartitionPass} has made this node's input. */
    private boolean isPiled(PlanFragment node) {
        return shuffled.rows(node) != null;
    }

    private void feedPiled(PlanFragment node, Sink sink) {
        for (Batch rows : shuffled.rows(node)) {
            Cancellation.checkBetweenBatches();
            sink.accept(rows);
        }
        finish(sink);
    }

    private void join(PlanFragment node, Operation.Join join, boolean keepsRows, Sink out) {
        if (isTurned(join)) {
            Operator turned = Operators.create(join, site(node), out);
            feed(node, 0, false, turned.input(0));
            feed(node, 1, keepsRows, turned.input(1));
        } else if (SplitSite.isShuffledFullJoin(node)) {
            shuffled.runFullJoin(node, out);
        } else if (!fragment.passInputs().isEmpty()) {
            // Both sides have been scanned already, and any filtering was done in that pass.
            feed(node, 0, keepsRows, build(node, out).input(0));
        } else if (join.method() == Operation.Join.Method.CO_LOCATED_LEFT_FIRST) {
            leftFirst(node, out);
        } else {
            Operator built = build(node, out);
            filter(node.input(), RuntimeFilters.onLeft(node, built::keys));
            feed(node, 0, keepsRows, built.input(0));
        }
    }

    private void leftFirst(PlanFragment node, Sink out) {
        RowBuffer left = new RowBuffer(budget);
        run(node.input(), true, Sink.of(left::add, () -> {}));
        if (left.rows() == 0 || context.isRollCall()) {
            finish(out);
            return;
        }
        if (!left.hasSpilled()) {
            List<Batch> all = new ArrayList<>();
            left.forEach(all::add);
            filter(node.inputs().getLast(), RuntimeFilters.onRight(node, all));
        }
        Sink probe = gauges.taking(node, build(node, out).input(0));
        if (!context.isRollCall()) {
            left.drain(probe::accept);
            finish(probe);
        }
    }

    /** A join that has had the whole of its right input. */
    private Operator build(PlanFragment node, Sink out) {
        Operator join = Operators.create((Operation.Join) node.operation(), site(node), out);
        feed(node, 1, false, join.input(1));
        return join;
    }

    /** Has the scan that is the source of a side drop the rows that these reject. */
    void filter(PlanFragment side, List<RuntimeFilter> more) {
        filters.computeIfAbsent(side.source().id(), _ -> new ArrayList<>()).addAll(more);
    }

    private void scan(PlanFragment node, boolean keepsRows, Sink out) {
        SplitData.Scan scan = (SplitData.Scan) work;
        boolean isSource = node.id() == fragment.job().fragment().source().id();
        Supplier<Scanner> scanner;
        // A scanner can serve the next split only if nothing of this one's is built into it.
        if (isSource && filters.isEmpty() && scan.partners().isEmpty()) {
            scanner = () -> context.keptScanner(() -> fragment.newScanner(node, List.of()));
        } else {
            Scanner own = fragment.newScanner(node, filters.getOrDefault(node.id(), List.of()));
            scanner = () -> own;
        }
        List<SplitData.Morsel> morsels = fragment.morsels(node, scan);
        try {
            for (int next = 0; next < morsels.size(); next++) {
                List<SplitData.Morsel> rest = morsels.subList(next, morsels.size());
                Runnable reading = () -> context.scan(rest, scan.range(), scanner, keepsRows, out);
                gauges.scanning(
                        node,
                        rest.getFirst().toRow() - rest.getFirst().fromRow(),
                        gauges == Gauges.OFF
                                ? reading
                                : () -> gauges.skipped(node, scanner.get().skippedRowsIn(reading)));
            }
        } finally {
            context.endScan();
        }
        finish(out);
    }

    private void scanFiles(PlanFragment node, boolean keepsRows, Sink out) {
        List<SourceSplit> splits = ((SplitData.Sourced) work).splits();
        Supplier<Scanner> scanner = () -> context.keptScanner(() -> fragment.newScanner(node, List.of()));
        for (int next = 0; next < splits.size() && !context.isRollCall(); next++) {
            List<SourceSplit> rest = splits.subList(next, splits.size());
            gauges.scanning(node, rest.getFirst().rows(), () -> context.scan(rest, scanner, keepsRows, out));
        }
        finish(out);
    }

    private void read(PlanFragment node, Operation.Scan read, List<SourceSplit> splits, Sink out) {
        Sink kept = Sink.of(rows -> out.accept(new Batch(rows.size(), rows.columns(read.kept()))), () -> {});
        Sink filter = Expressions.isTrue(read.condition()) ? kept : new Filter(read.condition(), kept);
        for (SourceSplit split : splits) {
            if (!context.isRollCall()) {
                gauges.scanning(
                        node,
                        split.rows(),
                        () -> ((SeriesSource.Part) split).read(read.scan().ordinals(), rows -> {
                            Cancellation.checkBetweenBatches();
                            filter.accept(rows);
                        }));
            }
        }
        finish(out);
    }

    /** A roll call that began midway has left the split's groups incomplete. */
    private void finish(Sink sink) {
        context.beforeFinishing();
        if (!context.isRollCall()) {
            sink.finish();
        }
    }
}
