package dev.tideline.dataflow.layout;

import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.Sink;
import dev.tideline.dataflow.gateway.Pipeline;
import dev.tideline.dataflow.gateway.Shuffle;
import dev.tideline.dataflow.protocol.Job;
import dev.tideline.dataflow.protocol.OutputSpec;
import dev.tideline.operators.group.Grouping;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.certificate.Certificate;
import dev.tideline.plan.certificate.Release;
import dev.tideline.plan.certificate.Wait;
import dev.tideline.plan.certify.OverDistinct;
import dev.tideline.plan.certify.PartitionKeys;
import dev.tideline.plan.certify.StoredColumns;
import dev.tideline.plan.estimate.Bounds;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Where groups are merged: within their partition if they hold its key, on the gateway if they are few
 * or can leave early, and otherwise by reducers, to which they also move if they outgrow the gateway.
 */
record Groupings(Layout layout) {
    Placed place(Certificate step, boolean early) {
        return place(step, early, _ -> {});
    }

    /** @param whenReleased hears, over unions and joins, each time that all the groups that a seal has settled are out */
    Placed place(Certificate step, boolean early, Consumer<RangeSeal> whenReleased) {
        Plan.Grouped grouped = (Plan.Grouped) step.plan();
        if (grouped.unmergeable().isPresent()) {
            Feed rows = layout.gather(Layout.input(step), false);
            return Placed.onGateway(onGateway(grouped, Placed.onGateway(rows), false, List.of()));
        }
        boolean leavesEarly = early && !(step.release() instanceof Release.AtEnd);
        if (PartitionKeys.of(grouped).isPresent() && leavesEarly == early) {
            PartitionChain chain = new PartitionChain(layout, step);
            // If some partitions are large, and no row is wanted early, reducers do better.
            if (early || !chain.hasScattered()) {
                return chain.place();
            }
        }
        boolean large = layout.surprises.isLarge(grouped);
        boolean few = areFew(grouped);
        Optional<OverDistinct> nested = step.release() instanceof Release.ByRange range
                ? OverDistinct.of(grouped.input(), grouped.keys().get(range.key()))
                : Optional.empty();
        if (early && few && nested.isPresent()) {
            return Placed.onGateway(overDistinct(grouped, (Release.ByRange) step.release(), nested.get()));
        }
        boolean onlyTruths = step.release() instanceof Release.ByBounds
                && StoredColumns.scanBeneath(grouped.input()).isEmpty();
        if (early && few && onlyTruths) {
            return Placed.onGateway(truths(grouped, layout.place(Layout.input(step), true)));
        }
        if (early
                && nested.isEmpty()
                && !onlyTruths
                && SealedGrouping.of(layout, step).orElse(null) instanceof SealedGrouping sealed) {
            // However many groups a true seal has, the first of them are worth the gateway's while.
            return few || !large && step.waits() != Wait.BARRIER
                    ? Placed.onGateway(sealed.onGateway())
                    : Placed.spread(sealed.byReducers());
        }
        boolean atOnce = early && step.release() instanceof Release.AtOnce;
        Placed input = layout.place(Layout.input(step), atOnce);
        if (grouped.keys().isEmpty() || !input.isAllSpread()) {
            return Placed.onGateway(onGateway(grouped, input, atOnce, List.of()));
        }
        if (early
                && few
                && step.release() instanceof Release.ByRanges ranges
                && ScansBeneath.seal(grouped, ranges, input).orElse(null) instanceof RangeSeal seal) {
            return Placed.onGateway(GatewayFirst.sealed(
                    layout,
                    grouped,
                    input.pipelines(),
                    seal,
                    () -> byReducers(grouped, input.pipelines(), false),
                    () -> whenReleased.accept(seal)));
        }
        Optional<Pipeline> local =
                early || large ? Optional.empty() : new WholePartitions(layout).group(grouped, input);
        if (local.isPresent()) {
            layout.surprises.doubt(List.of(grouped));
            return Placed.spread(local.get());
        }
        if (atOnce && !large) {
            return Placed.onGateway(
                    GatewayFirst.atOnce(layout, grouped, input, () -> byReducers(grouped, input.pipelines(), true)));
        }
        return few
                ? Placed.onGateway(onGateway(grouped, input, false, List.of(grouped)))
                : Placed.spread(byReducers(grouped, input.pipelines(), atOnce));
    }

    boolean areFew(Plan.Grouped grouped) {
        return grouped.keys().isEmpty()
                || !layout.surprises.isLarge(grouped)
                        && layout.estimates.distinct(grouped.input(), grouped.keys())
                                <= layout.query.sizes().mostGatewayGroups();
    }

    private Feed truths(Plan.Grouped grouped, Placed input) {
        return input.isAllSpread()
                ? GatewayFirst.ofTruths(layout, grouped, input, () -> byReducers(grouped, input.pipelines(), false))
                : sink -> {
                    MemoryBudget kept = layout.query.budget().child();
                    Grouping grouping = new Grouping(grouped, false, kept, sink);
                    grouping.releaseOnSight(ExtremeSeal.ofTruths(grouped));
                    fill(grouping, grouped, input, true, UnaryOperator.identity());
                };
    }

    /** Reducers give the distinct rows of one stretch of keys at a time, and each stretch's groups then leave. */
    private Feed overDistinct(Plan.Grouped grouped, Release.ByRange range, OverDistinct nested) {
        Release.ByRange inner = new Release.ByRange(nested.key(), range.ordinal(), range.mapping());
        Pipeline rows = SealedGrouping.byRange(layout, nested.distinct(), inner).byReducers();
        layout.analysis.giving(nested.distinct(), rows.fragment());
        for (Plan step : nested.between()) {
            rows = rows.then(fragment -> layout.atop(fragment, step));
        }
        List<Pipeline> input = List.of(rows);
        return GatewayFirst.settledBelow(layout, grouped, rows, range.key(), () -> byReducers(grouped, input, false));
    }

    /** With {@code atOnce}, reducers make passes while states still arrive, each giving the keys that are new. */
    private Pipeline byReducers(Plan.Grouped grouped, List<Pipeline> input, boolean atOnce) {
        Shuffle partials = layout.exchanges.shuffle(
                input,
                partials(grouped),
                IntStream.range(0, grouped.keys().size()).boxed().toList());
        // A pass knows which keys have left only by working it out again, which a passing error would upset. Then
        // each pass gives them all, and a DISTINCT drops the repeats.
        boolean repeatsKeys =
                atOnce && grouped instanceof Plan.Having having && new Bounds(layout.snapshot).mayFailMidway(having);
        Job.Source states = repeatsKeys ? new Job.Source.StatesSoFar(true) : new Job.Source.Shuffle(true);
        Pipeline keys = Exchanges.reduce(partials, grouped.input(), states, atOnce)
                .then(source -> Plans.withInputs(grouped, List.of(source)));
        return repeatsKeys ? byReducers((Plan.Grouped) Plans.distinct(grouped), List.of(keys), true) : keys;
    }

    /** @param movable the step itself, if reducers could take it over */
    private Feed onGateway(Plan.Grouped grouped, Placed input, boolean atOnce, List<Plan> movable) {
        return sink -> {
            MemoryBudget kept = layout.query.budget().child();
            Grouping grouping = new Grouping(grouped, atOnce, kept, sink);
            fill(grouping, grouped, input, atOnce, partials -> layout.surprises.watch(partials, kept, movable));
        };
    }

    private void fill(Grouping grouping, Plan.Grouped grouped, Placed input, boolean early, UnaryOperator<Sink> watch) {
        Countdown open = new Countdown(input.feeds().size() + input.pipelines().size(), grouping::finish);
        input.feeds().forEach(feed -> feed.into(Sink.of(grouping::addRows, open)));
        input.pipelines()
                .forEach(pipeline -> layout.exchanges
                        .gather(Placed.spread(pipeline), partials(grouped), early)
                        .into(watch.apply(Sink.of(grouping::addPartials, open))));
    }

    static OutputSpec.Form partials(Plan.Grouped grouped) {
        return new OutputSpec.Form.Partials(
                (Plan.Grouped) Plans.withInputs(grouped, List.of(Exchanges.source(grouped.input()))));
    }
}
