package dev.tideline.plan.placement;

import dev.tideline.plan.AggregateCall;
import dev.tideline.plan.PercentileStep;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.certificate.Prospect;
import dev.tideline.plan.certificate.Release;
import dev.tideline.plan.certificate.Release.ByFrontier;
import dev.tideline.plan.certificate.Wait;
import dev.tideline.plan.certify.PartitionKeys;
import dev.tideline.plan.estimate.Bounds;
import dev.tideline.plan.physical.Operation;
import dev.tideline.plan.physical.Operation.Aggregate.OnSight;
import dev.tideline.plan.physical.OutputForm;
import dev.tideline.plan.physical.PhysicalNode;
import java.util.List;
import java.util.Optional;

/**
 * Where groups are merged: where their rows lie if each key's are together already, on the gateway if they are few or
 * can leave early, and otherwise on reducers.
 */
final class GroupingPlacement {
    private final PhysicalPlanner planner;
    private final Step step;
    private final Plan.Grouped grouped;

    GroupingPlacement(PhysicalPlanner planner, Step step) {
        this.planner = planner;
        this.step = step;
        this.grouped = (Plan.Grouped) step.plan();
    }

    static OutputForm partials(Plan.Grouped grouped) {
        return new OutputForm.Partials(PercentileStep.statesOf(Plans.detached(grouped)));
    }

    PhysicalNode place() {
        if (grouped.unmergeable().isPresent()) {
            return ofRawRows();
        }
        boolean waitsThoughWanted = step.early()
                && !(step.release() instanceof Release.AtOnce)
                && !step.prospect().exists();
        if (PartitionKeys.of(grouped).isPresent() && !waitsThoughWanted && !planner.cautious) {
            PartitionChain chain = new PartitionChain(planner, step);
            return step.early() ? chain.place() : chain.placeAround(this::asUsual);
        }
        return asUsual();
    }

    private PhysicalNode asUsual() {
        if (PercentileStep.of(grouped).isPresent()) {
            return new PercentilePlacement(planner, step).place();
        }

        if (step.release() instanceof Release.ByPending) {
            // In rounds, the gateway sees none of the rows that are pending.
            PhysicalNode input = planner.place(step.input());
            return input.isOnGateway() && !isLarge()
                    ? onGateway(input, OnSight.UNBEATEN, Optional.empty())
                    : atEnd(input);
        }
        if (step.release() instanceof Release.AtOnce) {
            return atOnce();
        }
        // On reducers, each pass that goes by values merges all the earlier states again. Only extremes repay that.
        boolean isWorthPasses = step.prospect().kind() != Prospect.Kind.VALUES
                || hasFewGroups()
                || grouped.calls().stream().allMatch(AggregateCall::isExtreme);
        return step.prospect().exists()
                        && isWorthPasses
                        && Plans.scanBeneath(grouped.input()).isPresent()
                ? sealed()
                : atEnd(planner.place(step.input()));
    }

    private boolean hasFewGroups() {
        return grouped.keys().isEmpty()
                || !isLarge()
                        && planner.estimates.distinct(grouped.input(), grouped.keys())
                                <= planner.capacity.mostGatewayGroups();
    }

    private boolean mergesUpTheTree() {
        return hasFewGroups() || !isLarge() && new MergeTree(planner.estimates, planner.capacity).suits(grouped);
    }

    /** States whose laws are not proved cannot be merged, so a group's rows themselves must meet. */
    private PhysicalNode ofRawRows() {
        PhysicalNode input = planner.place(step.input());
        boolean onGateway =
                grouped.keys().isEmpty() || planner.mustStay(input) || !isLarge() && planner.isSmall(grouped.input());
        PhysicalNode rows = onGateway
                ? planner.nodes.gather(input, OutputForm.Rows.ALL, false)
                : new CoLocation(planner, true)
                        .together(step, input, grouped.keys())
                        .orElseGet(() -> planner.nodes.shuffle(input, OutputForm.Rows.ALL, grouped.keys(), false));
        return aggregate(rows, false, OnSight.NONE, Optional.empty());
    }

    private PhysicalNode atEnd(PhysicalNode input) {
        if (grouped.keys().isEmpty() || input.isOnGateway() && !isLarge() || planner.mustStay(input)) {
            return onGateway(input, OnSight.NONE, Optional.empty());
        }
        return inPlace(input)
                .orElseGet(() -> mergesUpTheTree()
                        ? onGateway(input, OnSight.NONE, Optional.empty())
                        : onReducers(input, OnSight.NONE, Optional.empty()));
    }

    /** Once it has proved large, whole partitions will not do. */
    private Optional<PhysicalNode> inPlace(PhysicalNode input) {
        return new CoLocation(planner, !hasFewGroups())
                .together(step, input, grouped.keys())
                .filter(rows -> !isLarge() || CoLocation.isInKeyRanges(rows))
                .map(rows ->
                        aggregate(rows, false, OnSight.NONE, Optional.empty()).thinkingSmall(List.of(grouped)));
    }

    private PhysicalNode atOnce() {
        PhysicalNode input = planner.place(step.input());
        return (hasFewGroups() ? Optional.<PhysicalNode>empty() : inPlace(input)).orElseGet(() -> onSight(input));
    }

    /** However many groups there may be, they start on the gateway, where the first of them are found soonest. */
    private PhysicalNode onSight(PhysicalNode input) {
        if (!isLarge() || grouped.keys().isEmpty() || planner.mustStay(input)) {
            return onGateway(input, OnSight.PROVED, Optional.empty());
        }
        if (!(grouped instanceof Plan.Having having && new Bounds(planner.snapshot).mayFailMidway(having))) {
            return onReducers(input, OnSight.PROVED, Optional.empty());
        }
        // A pass knows which keys have left only by working it out again, which a passing error would upset. So each
        // pass gives them all, and a DISTINCT drops the repeats.
        List<Integer> keys = Plans.positions(0, having.keys().size());
        PhysicalNode soFar = planner.nodes.helper(
                new Operation.KeysSoFar(Plans.detached(having)),
                planner.estimates.rows(having),
                List.of(planner.nodes.shuffle(input, partials(having), keys, true)));
        Plan.Grouped distinct = Plans.detached((Plan.Grouped) Plans.distinct(having));
        return planner.nodes.of(
                having,
                new Operation.Aggregate(distinct, true, OnSight.PROVED, Optional.empty()),
                planner.nodes.shuffle(soFar, partials(distinct), keys, true));
    }

    /** Over one scan, whose order can be chosen, groups settle all along. That is worth passes while the scan runs. */
    private PhysicalNode sealed() {
        ByFrontier seal = (ByFrontier) step.release();
        PhysicalNode input = planner.scans.chain(grouped.input());
        // Start a truly sealed grouping on the gateway even if it may be large: its first groups then leave
        // without waiting for a shuffle.
        if (mergesUpTheTree() || !isLarge() && step.certificate().waits() != Wait.BARRIER) {
            return onGateway(input, OnSight.NONE, Optional.of(seal));
        }
        // A pass that goes by values must merge all the earlier states again, and one that goes by keys only skips
        // them.
        boolean byValues = seal.prospect().kind() == Prospect.Kind.VALUES;
        return onReducers(
                input, OnSight.NONE, Optional.of(byValues ? seal : ByFrontier.byKeys(seal.keys(), seal.prospect())));
    }

    private PhysicalNode onGateway(PhysicalNode input, OnSight onSight, Optional<ByFrontier> seal) {
        PhysicalNode gathered =
                planner.nodes.gather(input, partials(grouped), onSight != OnSight.NONE || seal.isPresent());
        return aggregate(gathered, !input.isOnGateway(), onSight, seal);
    }

    /** If groups can leave early, reducers make passes while states still arrive, each giving the groups that are new. */
    private PhysicalNode onReducers(PhysicalNode input, OnSight onSight, Optional<ByFrontier> seal) {
        List<Integer> keys = Plans.positions(0, grouped.keys().size());
        return aggregate(
                planner.nodes.shuffle(input, partials(grouped), keys, onSight != OnSight.NONE || seal.isPresent()),
                true,
                onSight,
                seal);
    }

    private PhysicalNode aggregate(
            PhysicalNode input, boolean mergesStates, OnSight onSight, Optional<ByFrontier> seal) {
        PhysicalNode node = planner.nodes.of(
                grouped, new Operation.Aggregate(Plans.detached(grouped), mergesStates, onSight, seal), input);
        return node.isOnGateway() && !grouped.keys().isEmpty() ? node.thinkingSmall(List.of(grouped)) : node;
    }

    private boolean isLarge() {
        return planner.large.contains(grouped);
    }
}
