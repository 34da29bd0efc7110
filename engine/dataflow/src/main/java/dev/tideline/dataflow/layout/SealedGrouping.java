package dev.tideline.dataflow.layout;

import dev.tideline.dataflow.gateway.Pipeline;
import dev.tideline.dataflow.gateway.Seal;
import dev.tideline.dataflow.gateway.Shuffle;
import dev.tideline.dataflow.protocol.Job;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.certificate.Certificate;
import dev.tideline.plan.certificate.Release;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * A grouping whose groups are settled by the statistics of the segments still unmerged. The same seal serves the
 * gateway, which asks it after every piece, and reducers, which make passes while the states arrive.
 */
record SealedGrouping(Layout layout, Plan.Grouped step, TableRead read, Supplier<Seal> seals) {
    static Optional<SealedGrouping> of(Layout layout, Certificate certificate) {
        Plan.Grouped step = (Plan.Grouped) certificate.plan();
        Supplier<TableRead> stored = () -> TableRead.chain(step.input(), layout);
        return Optional.ofNullable(
                switch (certificate.release()) {
                    case Release.ByRange range -> byRange(layout, step, range);
                    case Release.ByBounds bounds -> {
                        TableRead read = stored.get();
                        yield new SealedGrouping(
                                layout, step, read, () -> new ExtremeSeal(step, bounds, read.segmentOfEachMorsel()));
                    }
                    case Release.ByMargin margin -> {
                        TableRead read = stored.get();
                        yield new SealedGrouping(
                                layout, step, read, () -> new MarginSeal((Plan.Having) step, margin, read));
                    }
                    default -> null;
                });
    }

    static SealedGrouping byRange(Layout layout, Plan.Grouped step, Release.ByRange range) {
        TableRead read = TableRead.chain(step.input(), layout).lowestFirst(range.ordinal());
        return new SealedGrouping(layout, step, read, () -> new RangeSeal(range, range.key(), read));
    }

    Feed onGateway() {
        return GatewayFirst.sealed(layout, step, List.of(read.byMorsel()), seals.get(), this::byReducers, () -> {});
    }

    Pipeline byReducers() {
        Shuffle states = layout.exchanges.shuffle(
                List.of(read.byMorsel()),
                Groupings.partials(step),
                Plans.positions(0, step.keys().size()),
                Optional.of(seals.get()));
        return Exchanges.reduce(states, step.input(), new Job.Source.Settling(Expression.FALSE, Expression.TRUE), true)
                .then(source -> Plans.withInputs(step, List.of(source)));
    }
}
