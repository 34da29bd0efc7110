package dev.tideline.dataflow.layout;

import dev.tideline.algebra.Aggregates;
import dev.tideline.columns.Sink;
import dev.tideline.dataflow.gateway.Shuffle;
import dev.tideline.dataflow.protocol.Output;
import dev.tideline.operators.group.Grouping;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.certify.Certificate;
import dev.tideline.plan.certify.PartitionKeys;
import dev.tideline.plan.certify.Release;
import dev.tideline.plan.certify.Wait;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Where groups are merged: within their partition if they hold its key, on the gateway if they are few
 * or can leave early, and otherwise by reducers.
 */
record Groupings(Layout layout) {

    Placed place(Certificate step, boolean early) {
        Plan.Grouped grouped = (Plan.Grouped) step.plan();
        if (!isMergeable(grouped)) {
            Feed rows = layout.gather(Layout.input(step), false);
            return Placed.onGateway(onGateway(grouped, Placed.onGateway(rows), false));
        }
        boolean leavesEarly = early && !(step.release() instanceof Release.AtEnd);
        if (PartitionKeys.of(grouped).isPresent() && leavesEarly == early) {
            Optional<Placed> local = new PartitionGroupings(layout, step).place(early);
            if (local.isPresent()) {
                return local.get();
            }
        }
        boolean few = grouped.keys().isEmpty()
                || layout.estimates.distinct(grouped.input(), grouped.keys())
                        <= layout.query.sizes().mostGatewayGroups();
        if (early && step.release() instanceof Release.ByRange range && (few || step.waits() != Wait.BARRIER)) {
            return Placed.onGateway(byRange(grouped, range));
        }
        boolean atOnce = early && step.release() instanceof Release.AtOnce;
        Placed input = layout.place(Layout.input(step), atOnce);
        if (few || atOnce || !input.isAllSpread()) {
            return Placed.onGateway(onGateway(grouped, input, atOnce));
        }
        Shuffle partials = layout.exchanges.shuffle(
                input.pipelines(),
                partials(grouped),
                IntStream.range(0, grouped.keys().size()).boxed().toList());
        return Placed.spread(Exchanges.reduce(partials, grouped.input(), true, false)
                .then(source -> Plans.withInputs(grouped, List.of(source))));
    }

    Feed onGateway(Plan.Grouped grouped, Placed input, boolean atOnce) {
        return sink -> {
            Grouping grouping = new Grouping(grouped, atOnce, layout.query.budget(), sink);
            Countdown open =
                    new Countdown(input.feeds().size() + input.pipelines().size(), grouping::finish);
            input.feeds().forEach(feed -> feed.into(Sink.of(grouping::addRows, open)));
            input.pipelines()
                    .forEach(pipeline -> layout.exchanges
                            .gather(Placed.spread(pipeline), partials(grouped), atOnce)
                            .into(Sink.of(grouping::addPartials, open)));
        };
    }

    static Output.Form partials(Plan.Grouped grouped) {
        return new Output.Form.Partials(
                (Plan.Grouped) Plans.withInputs(grouped, List.of(Exchanges.source(grouped.input()))));
    }

    static boolean isMergeable(Plan.Grouped grouped) {
        return grouped.calls().stream()
                .allMatch(call -> Aggregates.bind(
                                call.function(),
                                call.arguments().stream()
                                        .map(grouped.input().types()::get)
                                        .toList())
                        .mergeable());
    }

    private Feed byRange(Plan.Grouped grouped, Release.ByRange range) {
        TableRead read = TableRead.chain(grouped.input(), layout.snapshot).lowestFirst(range.ordinal());
        return sink -> {
            Grouping grouping = new Grouping(grouped, false, layout.query.budget(), sink);
            RangeSeal seal = new RangeSeal(range, read.segmentOfEachMorsel(), grouping);
            layout.exchanges.send(
                    read.byMorsel(),
                    partials(grouped),
                    true,
                    Sink.of(grouping::addPartials, grouping::finish),
                    seal::merged);
        };
    }
}
