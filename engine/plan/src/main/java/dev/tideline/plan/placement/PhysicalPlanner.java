package dev.tideline.plan.placement;

import dev.tideline.columns.table.Snapshot;
import dev.tideline.columns.table.Table;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.RankLimit;
import dev.tideline.plan.RepeatedSteps;
import dev.tideline.plan.certificate.Certificate;
import dev.tideline.plan.certificate.Release;
import dev.tideline.plan.certificate.Wait;
import dev.tideline.plan.estimate.Bounds;
import dev.tideline.plan.estimate.Estimates;
import dev.tideline.plan.estimate.Samples;
import dev.tideline.plan.physical.Operation;
import dev.tideline.plan.physical.OutputForm;
import dev.tideline.plan.physical.PhysicalNode;
import dev.tideline.plan.physical.PhysicalPlan;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Decides where each step of a certified plan runs. A step stays with its input's rows if they lie as it needs, and
 * otherwise gets an exchange: to the gateway if it is thought small, and else a shuffle.
 */
public final class PhysicalPlanner {
    final Snapshot snapshot;
    final Capacity capacity;
    final LargeSteps large;
    final Estimates estimates;
    final NodeFactory nodes;
    final ScanPlacement scans;

    /** The checker has rejected the usual plan, so this one relies on no partition key, and gives no row early. */
    final boolean cautious;

    /** What the filters placed so far ask of the windows beneath them. */
    final Map<Plan, RankLimit> rankLimits = new IdentityHashMap<>();

    /** The last step, if an earlier run has given rows to the gateway. Should it be a LIMIT, it must go on from those. */
    Optional<Plan> resumed = Optional.empty();

    /** See {@link HugeProducts}. */
    Set<Plan> hugeProducts = Set.of();

    private RepeatedSteps repeated = RepeatedSteps.NONE;

    final RecursionPlacement recursions = new RecursionPlacement(this);

    PhysicalPlanner(
            Snapshot snapshot,
            Samples samples,
            Capacity capacity,
            boolean allBarriers,
            LargeSteps large,
            boolean cautious) {
        this.cautious = cautious;
        this.snapshot = snapshot;
        this.capacity = capacity;
        this.large = large;
        this.estimates = new Estimates(snapshot, samples, large::contains);
        this.nodes = new NodeFactory(estimates, allBarriers);
        this.scans = new ScanPlacement(snapshot, nodes);
    }

    /** @param allBarriers as a conventional engine would: every exchange waits for all its input */
    public static PhysicalPlan plan(
            Certificate root, Snapshot snapshot, Capacity capacity, boolean allBarriers, LargeSteps large) {
        return plan(root, snapshot, Samples.NONE, capacity, allBarriers, large);
    }

    public static PhysicalPlan plan(
            Certificate root,
            Snapshot snapshot,
            Samples samples,
            Capacity capacity,
            boolean allBarriers,
            LargeSteps large) {
        return checked(root, !allBarriers, cautious -> {
            PhysicalPlanner planner = new PhysicalPlanner(snapshot, samples, capacity, allBarriers, large, cautious);
            return planner.planOf(root, allBarriers);
        });
    }

    /**
     * For rows that have the table's columns. Unless its root is a write, the plan gives them to the gateway to store.
     *
     * @param gatewayHasRows an earlier run has given it some. Only the gateway can leave those out, so it must get the rest.
     */
    public static PhysicalPlan planInto(
            Table target,
            boolean gatewayHasRows,
            Certificate root,
            Snapshot snapshot,
            Samples samples,
            Capacity capacity,
            boolean allBarriers,
            LargeSteps large) {
        return checked(root, false, cautious -> {
            PhysicalPlanner planner = new PhysicalPlanner(snapshot, samples, capacity, allBarriers, large, cautious);
            planner.repeated = RepeatedSteps.of(root.plan());
            return planner.withScans(new WritePlacement(planner, target).place(new Step(root, false), gatewayHasRows));
        });
    }

    private static PhysicalPlan checked(Certificate root, boolean streams, Function<Boolean, PhysicalPlan> planning) {
        PhysicalPlan plan = CheckedPlans.choose(root, planning.apply(false), streams, () -> planning.apply(true));
        // Tests run with assertions, and must not pass on a plan that only the checker has saved. Nodes run without, so
        // that a mistake of the planner's costs nobody an answer: use -ea only to hunt for such mistakes. No gain was
        // measured. See journal/decisions/streaming/proving-frontiers.md.
        assert plan.overruling().isEmpty() : plan.overruling().get().reason();
        return plan;
    }

    PhysicalPlan planOf(Certificate root, boolean allBarriers) {
        repeated = RepeatedSteps.of(root.plan());
        hugeProducts = allBarriers || cautious ? Set.of() : HugeProducts.in(root.plan(), estimates, large);
        PhysicalNode result = gather(new Step(root, !allBarriers));
        PhysicalPlan plan = withScans(allBarriers ? nodes.barrier(result) : result);
        boolean sharesFirst = estimates.hasSamples() && root.waits() == Wait.BARRIER;
        return allBarriers || cautious
                ? plan
                : Following.addedTo(
                        plan, root, new Bounds(snapshot), step -> sharesFirst && repeated.hasManyReaders(step));
    }

    private PhysicalPlan withScans(PhysicalNode root) {
        return new PhysicalPlan(root, scans.inputs(), Optional.empty(), Set.of());
    }

    PhysicalNode gather(Step step) {
        return nodes.gather(place(step), OutputForm.Rows.ALL, step.early());
    }

    PhysicalNode place(Step step) {
        if (recursions.isFixedInput(step.plan())) {
            return recursions.placeFixedInput(step);
        }
        if (needsBarrier(step)) {
            return nodes.barrier(gather(step.wanted(false)));
        }
        PhysicalNode placed =
                recursions.placeLookup(step).or(() -> scans.match(step.plan())).orElseGet(() -> byKind(step));
        return isGatheredForAll(step) && !placed.isOnGateway() ? nodes.gatherShared(placed, step.plan()) : placed;
    }

    /** Its readers then all begin at the same exchange, which runs once. */
    private boolean isGatheredForAll(Step step) {
        return !step.early()
                && repeated.hasManyReaders(step.plan())
                && estimates.isWorthGathering(step.plan())
                && repeated.copies(step.plan()).stream().noneMatch(large::contains);
    }

    /** Whether a step's rows are few enough to be worked on by the gateway. */
    boolean isSmall(Plan step) {
        return !large.contains(step) && estimates.rows(step) <= capacity.mostGatewayRows();
    }

    /** Whether these rows are on the gateway, and may not leave it again. */
    boolean mustStay(PhysicalNode rows) {
        return large.overflowedGateway() && rows.isOnGateway();
    }

    /** Whether a step with so many rows repays a sample, and the round trips that cutting it into ranges takes. */
    boolean isWorthRanges(double rows) {
        return rows > capacity.mostBroadcastRows();
    }

    private PhysicalNode byKind(Step step) {
        return switch (step.plan()) {
            case Plan.Rows rows -> nodes.of(rows, new Operation.Values(rows));
            case Plan.Filter filter -> {
                RankLimit.of(filter).ifPresent(limit -> rankLimits.put(limit.window(), limit));
                yield nodes.rowByRow(filter, place(step.input()));
            }
            case Plan.Project project -> nodes.rowByRow(project, place(step.input()));
            case Plan.Unnest unnest ->
                nodes.of(unnest, new Operation.Unnest(Plans.detached(unnest)), place(step.input()));
            case Plan.Union union -> union(union, step);
            case Plan.Grouped _ -> new GroupingPlacement(this, step).place();
            case Plan.Join _ -> new JoinPlacement(this, step).place();
            case Plan.Window _ -> new WindowPlacement(this, step).place();
            case Plan.Sort _ -> new SortPlacement(this, step).place();
            case Plan.Limit _ -> new LimitPlacement(this, step).place();
            case Plan.SetOperation operation -> setOperation(operation, step);
            case Plan.Recursion recursion -> recursions.place(recursion, step);
            case Plan.WorkTable found -> recursions.placeWorkTable(found);
            case Plan.Scan _, Plan.RemoteSource _ ->
                throw new IllegalArgumentException("Not a step to place: " + step.plan());
        };
    }

    /** Whether the certificate makes a step wait that would not do so by itself. */
    private boolean needsBarrier(Step step) {
        if (cautious) {
            // A last LIMIT stays above the barrier, where a query that starts over resumes it.
            return step.early() && !(step.plan() instanceof Plan.Project || step.plan() instanceof Plan.Limit);
        }
        boolean waitsByNature = step.plan() instanceof Plan.Grouped
                || step.plan() instanceof Plan.Sort
                || step.plan() instanceof Plan.Window;
        return step.early()
                && step.release() instanceof Release.AtEnd
                && !waitsByNature
                && !recursions.readsFound(step.plan());
    }

    private PhysicalNode union(Plan.Union union, Step step) {
        List<PhysicalNode> inputs = IntStream.range(0, union.inputs().size())
                .mapToObj(index -> place(step.input(index)))
                .toList();
        if (inputs.stream().anyMatch(this::mustStay)) {
            inputs = inputs.stream()
                    .map(input -> nodes.gather(input, OutputForm.Rows.ALL, step.early()))
                    .toList();
        }
        return nodes.union(Optional.of(union), inputs, step.early());
    }

    private PhysicalNode setOperation(Plan.SetOperation operation, Step step) {
        List<Integer> row = Plans.positions(0, Plans.width(operation));
        boolean onGateway = row.isEmpty()
                || large.overflowedGateway()
                || recursions.readsFound(operation)
                || !large.contains(operation) && operation.inputs().stream().allMatch(this::isSmall);
        List<PhysicalNode> placed = List.of(place(step.input(0)), place(step.input(1)));
        if (!onGateway) {
            Optional<PhysicalNode> inPlace =
                    new CoLocation(this, true).setOperation(operation, placed.getFirst(), placed.getLast());
            if (inPlace.isPresent()) {
                return inPlace.get();
            }
        }
        PhysicalNode[] inputs = IntStream.range(0, 2)
                .mapToObj(index -> onGateway
                        ? nodes.gather(
                                placed.get(index),
                                OutputForm.Rows.ALL,
                                step.input(index).early())
                        : nodes.shuffle(
                                placed.get(index),
                                OutputForm.Rows.ALL,
                                row,
                                step.input(index).early()))
                .toArray(PhysicalNode[]::new);
        return nodes.of(operation, new Operation.SetOperation(Plans.detached(operation)), inputs)
                .thinkingSmall(onGateway ? List.of(operation) : List.of());
    }
}
