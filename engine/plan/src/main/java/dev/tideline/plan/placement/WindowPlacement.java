package dev.tideline.plan.placement;

import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.RankLimit;
import dev.tideline.plan.SortKey;
import dev.tideline.plan.WindowCall;
import dev.tideline.plan.certificate.Prospect;
import dev.tideline.plan.certificate.Release.ByFrontier;
import dev.tideline.plan.certify.PartitionKeys;
import dev.tideline.plan.physical.Distribution;
import dev.tideline.plan.physical.Operation;
import dev.tideline.plan.physical.OutputForm;
import dev.tideline.plan.physical.PhysicalNode;
import java.util.List;
import java.util.Optional;
import java.util.function.IntUnaryOperator;

/**
 * Where a window runs: where its partitions lie, on the gateway if its input is small, and else on reducers. Those get
 * their rows by hash, unless its partitions are too few or too uneven for that, and are cut into ranges.
 */
final class WindowPlacement {
    /** A hash cannot spread fewer partitions evenly. */
    private static final int LEAST_PARTITIONS_PER_NODE = 4;

    private final PhysicalPlanner planner;
    private final Step step;
    private final Plan.Window window;

    WindowPlacement(PhysicalPlanner planner, Step step) {
        this.planner = planner;
        this.step = step;
        this.window = (Plan.Window) step.plan();
    }

    /**
     * The window, detached, with ties broken by the whole row if their order could show. A task may run twice, with its
     * rows arriving in another order, and later stages may read a part of each result.
     */
    static Plan.Window repeatable(Plan.Window window) {
        return window.isRepeatable() ? Plans.detached(window) : withoutTies(window, window.calls());
    }

    static Operation.Window operation(Plan.Window detached, Optional<ByFrontier> seal, PhysicalNode input) {
        boolean inOrder = seal.isEmpty()
                && !input.isOnGateway()
                && detached.tieBreakers().isEmpty()
                && comesFromWindow(input, detached.partition(), detached.order());
        return new Operation.Window(detached, seal, inOrder);
    }

    /** Whether a window of the same stage has left these rows in this order, within each of these partitions. */
    private static boolean comesFromWindow(PhysicalNode rows, List<Integer> partition, List<SortKey> order) {
        return switch (rows.operation()) {
            case Operation.Window(var step, var _, var _) ->
                step.partition().equals(partition)
                        && order.size() <= step.order().size()
                        && order.equals(step.order().subList(0, order.size()));
            case Operation.Filter _ -> comesFromWindow(rows.input(), partition, order);
            case Operation.Project(var step) -> {
                IntUnaryOperator copied = column ->
                        step.expressions().get(column) instanceof Expression.Reference copy ? copy.column() : -1;
                List<Integer> theirPartition =
                        partition.stream().map(copied::applyAsInt).toList();
                List<SortKey> theirOrder = order.stream()
                        .map(key -> new SortKey(copied.applyAsInt(key.column()), key.descending(), key.nullsFirst()))
                        .toList();
                yield !theirPartition.contains(-1)
                        && theirOrder.stream().allMatch(key -> key.column() >= 0)
                        && comesFromWindow(rows.input(), theirPartition, theirOrder);
            }
            default -> false;
        };
    }

    private static Plan.Window withoutTies(Plan.Window window, List<WindowCall> calls) {
        return new Plan.Window(
                        Plans.detached(window).input(), window.partition(), window.order(), window.tieBreakers(), calls)
                .withoutTies();
    }

    PhysicalNode place() {
        if (!planner.cautious
                && step.certificate().release().prospect().kind() == Prospect.Kind.PARTITIONS
                && PartitionKeys.of(window).isPresent()) {
            PartitionChain chain = new PartitionChain(planner, step);
            return step.early() || !chain.hasHotPartition() ? chain.place() : chain.placeAround(this::asUsual);
        }
        return asUsual();
    }

    private PhysicalNode asUsual() {
        if (step.prospect().kind() == Prospect.Kind.RANGES
                && Plans.scanBeneath(window.input()).isPresent()) {
            return sealed(
                    ByFrontier.byKeys(Plans.positions(0, window.partition().size()), step.prospect()));
        }
        PhysicalNode input = planner.place(step.input());
        boolean keyed = !window.partition().isEmpty();
        if (!keyed
                && (input.isOnGateway()
                        || planner.large.isResumed(window)
                        || input.isSorted() && window.sortKeys().isEmpty() && !window.isRepeatable())) {
            return wholeOnGateway(input);
        }
        if (keyed && (Distribution.keepsTogether(input.gives(), window.partition()) || isWorthCuttingByKey())) {
            Optional<PhysicalNode> together = new CoLocation(planner, true).together(step, input, window.partition());
            if (together.isPresent()) {
                return node(repeatable(window), together.get(), Optional.empty());
            }
        }
        if (planner.large.isSkewed(window) && !input.isOnGateway()) {
            return inRanges(input);
        }
        return Optional.ofNullable(planner.rankLimits.get(window))
                .filter(_ -> !input.isOnGateway() && (keyed || !isLarge()))
                .map(limit -> ofFirstRows(input, limit))
                .orElseGet(() -> ofAllRows(input));
    }

    /** If only the first rows of a few keys are wanted, workers can drop nearly all the others wherever they read them. */
    private boolean isWorthCuttingByKey() {
        return !planner.large.isSkewed(window)
                && !planner.isSmall(window.input())
                && (!planner.rankLimits.containsKey(window) || partitions() > planner.capacity.mostGatewayRows());
    }

    private PhysicalNode ofAllRows(PhysicalNode input) {
        double rows = planner.estimates.rows(window.input());
        if (window.partition().isEmpty()) {
            return isLarge() || planner.isWorthRanges(rows)
                    ? inRanges(input)
                    : wholeOnGateway(input).thinkingSmall(List.of(window));
        }
        if (planner.mustStay(input) || !isLarge() && (input.isOnGateway() || planner.isSmall(window.input()))) {
            return node(repeatable(window), gather(input, false), Optional.empty());
        }
        return !input.isOnGateway()
                        && planner.isWorthRanges(rows / partitions())
                        && partitions() < LEAST_PARTITIONS_PER_NODE * planner.capacity.nodes()
                ? inRanges(input)
                : node(repeatable(window), shuffle(input, false), Optional.empty());
    }

    /** Workers drop most of the later rows. Which others reach the window varies, so they are dropped before anything sees them. */
    private PhysicalNode ofFirstRows(PhysicalNode input, RankLimit limit) {
        OutputForm form = new OutputForm.TopPerKey(
                withoutTies(window, List.of(window.calls().get(limit.call()))), limit.most());
        double rows = Math.min(partitions() * limit.most(), input.origin().rows());
        boolean small = window.partition().isEmpty() || !isLarge() && rows <= planner.capacity.mostGatewayRows();
        PhysicalNode numbered = node(
                        repeatable(window),
                        small
                                ? planner.nodes.gather(input, form, false)
                                : planner.nodes.shuffle(input, form, window.partition(), false),
                        Optional.empty())
                .thinkingSmall(small ? List.of(window) : List.of());
        Expression wanted = Expressions.test(
                Function.LESS_OR_EQUAL,
                Expressions.references(window.columns()).get(Plans.width(window.input()) + limit.call()),
                new Expression.Literal(limit.most(), Type.BIGINT));
        return planner.nodes.helper(
                new Operation.Filter(Plans.detached(new Plan.Filter(window, wanted))), rows, List.of(numbered));
    }

    /**
     * Ties are broken here as they would be anywhere else, since a query that starts over may have sent rows under another
     * plan. Only OVER () takes its rows as they come.
     */
    private PhysicalNode wholeOnGateway(PhysicalNode input) {
        Plan.Window detached = window.sortKeys().isEmpty() ? Plans.detached(window) : repeatable(window);
        return node(detached, gather(input, false), Optional.empty());
    }

    private PhysicalNode inRanges(PhysicalNode input) {
        Plan.Window total = withoutTies(window, window.calls());
        return node(total, planner.nodes.ranges(input, total.sortKeys(), Plan.Sort.ALL), Optional.empty());
    }

    private boolean isLarge() {
        return planner.large.contains(window);
    }

    private double partitions() {
        return planner.estimates.distinct(window.input(), window.partition());
    }

    /** The gateway keeps only the rows that are not settled yet, so it starts there however many there are in all. */
    private PhysicalNode sealed(ByFrontier seal) {
        PhysicalNode input = planner.scans.chain(window.input());
        return node(
                repeatable(window),
                planner.large.contains(window) ? shuffle(input, true) : gather(input, true),
                Optional.of(seal));
    }

    private PhysicalNode gather(PhysicalNode input, boolean eager) {
        return planner.nodes.gather(input, OutputForm.Rows.ALL, eager);
    }

    private PhysicalNode shuffle(PhysicalNode input, boolean eager) {
        return planner.nodes.shuffle(input, OutputForm.Rows.ALL, window.partition(), eager);
    }

    private PhysicalNode node(Plan.Window detached, PhysicalNode input, Optional<ByFrontier> seal) {
        PhysicalNode node = planner.nodes.of(window, operation(detached, seal, input), input);
        return node.isOnGateway() && !window.partition().isEmpty() ? node.thinkingSmall(List.of(window)) : node;
    }
}
