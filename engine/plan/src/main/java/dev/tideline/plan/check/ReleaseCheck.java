package dev.tideline.plan.check;

import static dev.tideline.plan.check.Objection.require;

import dev.tideline.plan.Plan;
import dev.tideline.plan.certificate.Certificate;
import dev.tideline.plan.certificate.Release;
import dev.tideline.plan.check.Location.ByHash;
import dev.tideline.plan.physical.Distribution;
import dev.tideline.plan.physical.Operation;
import dev.tideline.plan.physical.PhysicalNode;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Checks that no node lets rows go, or drops them, on other grounds than those that were certified for its step. */
final class ReleaseCheck {
    /** A step that a plan uses twice has two certificates. */
    private final Map<Plan, List<Certificate>> certified = new IdentityHashMap<>();

    private final LocationCheck locations;

    ReleaseCheck(Certificate certificate, LocationCheck locations) {
        this.locations = locations;
        index(certificate);
    }

    private void index(Certificate step) {
        certified.computeIfAbsent(step.plan(), _ -> new ArrayList<>()).add(step);
        step.inputs().forEach(this::index);
    }

    /** @param served the step of the nearest node above that has one, for a node that only helps */
    void verify(PhysicalNode node, Plan served) {
        Plan step = node.origin().step().orElse(served);
        switch (node.operation()) {
            case Operation.Aggregate grouping ->
                require(mayReleaseOnSight(node, grouping, step), node, "be certified to give groups on sight");
            case Operation.KeysSoFar _ ->
                require(isCertified(step, Release.AtOnce.class::isInstance), node, "have a certified threshold");
            case Operation.OfStep operation
            when operation.step() instanceof Plan.Recursion recursion ->
                require(
                        certified.containsKey(step)
                                && step instanceof Plan.Recursion checked
                                && checked.best().equals(recursion.best()),
                        node,
                        "drop only the rows that its USING KEY was checked for");
            default -> {}
        }
        if (node.operation() instanceof Operation.Sealable sealable
                && sealable.seal().isPresent()) {
            require(followsScans(node.input()), node, "have a split's rows before it hears that the split is counted");
            require(sealHolds(node, sealable.seal().get(), step), node, "have the seal that was certified");
        }
        node.inputs().forEach(input -> verify(input, step));
    }

    private boolean mayReleaseOnSight(PhysicalNode node, Operation.Aggregate grouping, Plan step) {
        return switch (grouping.onSight()) {
            case NONE -> true;
            case PROVED -> isCertified(step, Release.AtOnce.class::isInstance);
            case UNBEATEN -> isCertified(step, Release.ByPending.class::isInstance) && readsGatewayRecursion(node);
            case DECIDED ->
                isCertified(step, release -> release instanceof Release.ByBounds bounds && bounds.areTruths());
        };
    }

    /** Only there is every row that has been found merged at once. */
    private static boolean readsGatewayRecursion(PhysicalNode node) {
        return switch (node.input().operation()) {
            case Operation.Filter _, Operation.Project _ -> readsGatewayRecursion(node.input());
            case Operation other -> other instanceof Operation.Recursion;
        };
    }

    private boolean sealHolds(PhysicalNode node, Release seal, Plan step) {
        if (seal instanceof Release.ByPartition(List<Integer> positions)) {
            return holdPartitionKey(node, positions);
        }
        if (step instanceof Plan.Sort && seal instanceof Release.ByRanges) {
            return isCertified(step, Release.ByBounds.class::isInstance);
        }
        // A DISTINCT may give its keys at any time, so no seal can be too soon for it.
        return isCertified(step, release -> release.equals(seal) || release instanceof Release.AtOnce);
    }

    /** Follows the keys at these positions down to the scan. Partial states begin with the keys of their groups. */
    private boolean holdPartitionKey(PhysicalNode node, List<Integer> positions) {
        Plan step = ((Operation.Sealable) node.operation()).step();
        List<Integer> keys = step instanceof Plan.Window window ? window.partition() : ((Plan.Grouped) step).keys();
        return positions.stream().allMatch(position -> position >= 0 && position < keys.size())
                && asStored(node.input()) instanceof ByHash rows
                && rows.hasKey(positions.stream().map(keys::get).toList());
    }

    /** Where a node's rows would be if no exchange had moved them. */
    private Location asStored(PhysicalNode node) {
        return switch (node.operation()) {
            case Operation.Scan _ -> locations.of(node);
            case Operation.Exchange _, Operation.Filter _, Operation.Window _ -> asStored(node.input());
            case Operation.Project(var step) ->
                LocationCheck.copied(asStored(node.input()), LocationCheck.sources(step));
            case Operation.Aggregate grouping ->
                LocationCheck.copied(asStored(node.input()), grouping.step().keys());
            default -> Location.Plain.ANYWHERE;
        };
    }

    /** Whether nothing between the scans and here holds back rows of a split that has been counted, other than by a seal. */
    private static boolean followsScans(PhysicalNode node) {
        return switch (node.operation()) {
            case Operation.Scan read -> read.scan().isStored();
            case Operation.Filter _, Operation.Project _, Operation.Union _ ->
                node.inputs().stream().allMatch(ReleaseCheck::followsScans);
            case Operation.Exchange exchange ->
                exchange.eager()
                        && (exchange.to() instanceof Distribution.Single
                                || exchange.to() instanceof Distribution.Hashed)
                        && followsScans(node.input());
            case Operation.Join join ->
                join.method() == Operation.Join.Method.BROADCAST
                        && node.inputs().getLast().operation() instanceof Operation.Exchange right
                        && !right.eager()
                        && followsScans(node.input());
            // Above a sealed step on a reducer, one without a seal has all of a key's rows in the same pass.
            case Operation.Sealable step ->
                (step.seal().isPresent() || !node.isOnGateway()) && followsScans(node.input());
            default -> false;
        };
    }

    private boolean isCertified(Plan step, Predicate<Release> wanted) {
        return certified.getOrDefault(step, List.of()).stream()
                .map(Certificate::release)
                .anyMatch(wanted);
    }
}
