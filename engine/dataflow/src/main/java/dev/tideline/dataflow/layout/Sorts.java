package dev.tideline.dataflow.layout;

import dev.tideline.columns.Sink;
import dev.tideline.dataflow.protocol.OutputSpec;
import dev.tideline.plan.Plan;
import dev.tideline.plan.SortKey;
import dev.tideline.plan.certificate.Certificate;
import dev.tideline.plan.certificate.Release;
import dev.tideline.plan.certify.OverGroups;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;

/** A sort runs on the gateway. Its first rows leave early if segments' bounds show that nothing can precede them. */
record Sorts(Layout layout) {
    Feed place(Certificate step, boolean early) {
        Plan.Sort sort = ResumingSort.repeatable(layout.query, (Plan.Sort) step.plan());
        OutputSpec.Form form = sort.limit() == Plan.Sort.ALL
                ? OutputSpec.Form.Rows.ALL
                : new OutputSpec.Form.Top(new Plan.Sort(Exchanges.source(sort.input()), sort.keys(), sort.limit()));
        Feed inputAgain = sink -> unsorted(new Layout(layout.query, layout.snapshot, layout.surprises), step, form)
                .into(sink);
        Function<Sink, ResumingSort> out = sink -> new ResumingSort(layout.query, sort, inputAgain, sink);
        if (early && step.release() instanceof Release.ByBounds bounds) {
            SortKey key = sort.keys().getFirst();
            Optional<OverGroups> groups = OverGroups.of(Layout.input(step), key.column());
            if (groups.isEmpty()) {
                TableRead read = inOrder(sort.input(), bounds, key);
                return sink -> sendRows(read, form, bounds, key, new SortedPrefix(layout, sort, out.apply(sink)));
            }
            // Many groups belong on reducers, where the gateway cannot tell when all those before a bound have left.
            if (new Groupings(layout)
                    .areFew((Plan.Grouped) groups.get().grouping().plan())) {
                return sortedGroups(
                        groups.get(), bounds, key, form, sink -> new SortedPrefix(layout, sort, out.apply(sink)));
            }
        }
        return unsorted(layout, step, form).through(sink -> out.apply(sink).sorter(sort));
    }

    private TableRead inOrder(Plan rows, Release.ByBounds bounds, SortKey key) {
        TableRead asStored = TableRead.chain(rows, layout);
        return key.descending()
                ? asStored
                : asStored.lowestFirst(bounds.ordinals().getFirst());
    }

    private void sendRows(
            TableRead read, OutputSpec.Form form, Release.ByBounds bounds, SortKey key, SortedPrefix prefix) {
        UnmergedBound unmergedBound =
                new UnmergedBound(bounds.ordinals().getFirst(), key.descending(), read.segmentOfEachMorsel());
        layout.exchanges.send(read.byMorsel(), form, true, prefix, splits -> {
            unmergedBound.merged(splits);
            // A tie could still be preceded, by a later key.
            prefix.release(unmergedBound.unbeaten(prefix.firstKey(), false));
        });
    }

    private Feed sortedGroups(
            OverGroups groups,
            Release.ByBounds bounds,
            SortKey key,
            OutputSpec.Form form,
            Function<Sink, SortedPrefix> sorter) {
        AtomicReference<SortedPrefix> prefix = new AtomicReference<>();
        Consumer<RangeSeal> whenReleased =
                seal -> prefix.get().release(seal.precedesUnmerged(prefix.get().firstKey(), key.descending()));
        Plan.Grouped grouping = (Plan.Grouped) groups.grouping().plan();
        Placed rows = layout.measured(
                grouping,
                groups.grouping().release() instanceof Release.ByRange range
                        ? Placed.onGateway(
                                ofOneScan(grouping, range, inOrder(grouping.input(), bounds, key), whenReleased))
                        : new Groupings(layout).place(groups.grouping(), true, whenReleased));
        for (Plan step : groups.between()) {
            rows = layout.measured(step, Layout.rowByRow(step, rows));
        }
        return layout.exchanges.gather(rows, form, false).through(sink -> {
            prefix.set(sorter.apply(sink));
            return prefix.get();
        });
    }

    private Feed ofOneScan(
            Plan.Grouped grouping, Release.ByRange range, TableRead read, Consumer<RangeSeal> whenReleased) {
        RangeSeal seal = new RangeSeal(range, range.key(), read);
        SealedGrouping moved =
                new SealedGrouping(layout, grouping, read, () -> new RangeSeal(range, range.key(), read));
        return GatewayFirst.sealed(
                layout, grouping, List.of(read.byMorsel()), seal, moved::byReducers, () -> whenReleased.accept(seal));
    }

    private static Feed unsorted(Layout layout, Certificate sort, OutputSpec.Form form) {
        return layout.exchanges.gather(layout.place(Layout.input(sort), false), form, false);
    }
}
