package dev.tideline.dataflow.layout;

import dev.tideline.columns.Sink;
import dev.tideline.dataflow.gateway.Seal;
import dev.tideline.dataflow.protocol.Output;
import dev.tideline.plan.Plan;
import dev.tideline.plan.SortKey;
import dev.tideline.plan.certificate.Certificate;
import dev.tideline.plan.certificate.Release;
import dev.tideline.plan.certify.OverGroups;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;

/** A sort runs on the gateway. Its first rows leave early if segments' bounds show that nothing can precede them. */
record Sorts(Layout layout) {
    Feed place(Certificate step, boolean early) {
        Plan.Sort sort = ResumingSort.repeatable(layout.query, (Plan.Sort) step.plan());
        Output.Form form = sort.limit() == Plan.Sort.ALL
                ? Output.Form.Rows.ALL
                : new Output.Form.Top(new Plan.Sort(Exchanges.source(sort.input()), sort.keys(), sort.limit()));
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
            if (new Groupings(layout).areFew(groups.get().grouping())) {
                TableRead read = inOrder(groups.get().grouping().input(), bounds, key);
                return sink -> sendGroups(read, groups.get(), key, new SortedPrefix(layout, sort, out.apply(sink)));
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

    private void sendRows(TableRead read, Output.Form form, Release.ByBounds bounds, SortKey key, SortedPrefix prefix) {
        Frontier frontier = new Frontier(bounds.ordinals().getFirst(), key.descending(), read.segmentOfEachMorsel());
        layout.exchanges.send(read.byMorsel(), form, true, prefix, units -> {
            frontier.merged(units);
            // A tie could still be preceded, by a later key.
            prefix.release(frontier.unbeaten(prefix.firstKey(), false));
        });
    }

    private void sendGroups(TableRead read, OverGroups groups, SortKey key, SortedPrefix prefix) {
        Plan.Grouped grouping = groups.grouping();
        Supplier<Seal> seals = () -> new RangeSeal(groups.seal(), groups.seal().key(), read);
        RangeSeal seal = new RangeSeal(groups.seal(), groups.seal().key(), read);
        Sink sink = prefix;
        for (Plan step : groups.between().reversed()) {
            sink = Layout.rowByRow(step, layout.analysis.leaving(step, sink));
        }
        GatewayFirst.sealed(
                        layout,
                        grouping,
                        List.of(read.byMorsel()),
                        seal,
                        new SealedGrouping(layout, grouping, read, seals)::byReducers,
                        () -> prefix.release(seal.precedesUnmerged(prefix.firstKey(), key.descending())))
                .into(layout.analysis.leaving(grouping, sink));
    }

    private static Feed unsorted(Layout layout, Certificate sort, Output.Form form) {
        return layout.exchanges.gather(layout.place(Layout.input(sort), false), form, false);
    }
}
