package dev.tideline.proofs.plan;

import dev.tideline.columns.table.SegmentList;
import dev.tideline.dataflow.frontier.Edge;
import dev.tideline.dataflow.frontier.Frontier;
import dev.tideline.dataflow.frontier.PlanFrontiers;
import dev.tideline.dataflow.protocol.SplitData;
import dev.tideline.dataflow.protocol.SplitListing;
import dev.tideline.dataflow.roster.FreshScans;
import dev.tideline.dataflow.roster.ScanSplits;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Plan;
import dev.tideline.plan.physical.Operation;
import dev.tideline.plan.physical.PhysicalNode;
import dev.tideline.plan.physical.PhysicalPlan;
import dev.tideline.plan.physical.PlanFragment;
import dev.tideline.plan.source.ScanInput;
import dev.tideline.proofs.plan.RandomSteps.Step;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Carries the engine's own frontiers up random plans, from the statistics of real segments. At every step Coq is asked whether
 * the engine let go only what the proved rule does, and whether its frontier has all that the proved transfer gives.
 */
final class RandomFrontiers {
    static final int STEPS = 1000;

    /** @param releases whether the engine had a condition that lets some row go, and holds back another */
    record Comparison(String kind, boolean releases, String coq) {}

    private record Flow(PhysicalNode node, Frontier pending) {
        int width() {
            return node.columns().size();
        }
    }

    /** A join pairs the boxes of its inputs, and Coq their rows, so plans with more than this go no further. */
    private static final int MOST_BOXES = 8;

    private static final int MOST_ROWS_GOT = 8;

    private final Random random;
    private final RandomSteps steps;
    private final Map<Integer, ScanInput> scans = new HashMap<>();
    private final List<Comparison> comparisons = new ArrayList<>();
    private int lastId;

    private RandomFrontiers(long seed) {
        random = new Random(seed);
        steps = new RandomSteps(random);
    }

    static List<Comparison> all() {
        RandomFrontiers maker = new RandomFrontiers(Long.getLong("firstSeed", 1));
        while (maker.comparisons.size() < STEPS) {
            maker.plan(3);
            maker.rareShape();
        }
        return maker.comparisons.subList(0, STEPS);
    }

    /** A Coq file that compiles only if the engine is at least as cautious as the proofs in all of these. */
    static String asCoq(List<Comparison> some) {
        StringBuilder source = new StringBuilder("From Tideline Require Import Comparisons.\nOpen Scope Z_scope.\n");
        some.forEach(comparison -> source.append(CoqText.agreement(comparison.coq(), true)));
        return source.toString();
    }

    /** What whole plans seldom come upon: a margin over counted rows, and so many segments that their boxes are merged. */
    private void rareShape() {
        switch (random.nextInt(6)) {
            case 0 ->
                over(scan(Dice.oneOf(random, 30, 120)), random.nextBoolean() ? steps.grouping(false) : steps.window());
            case 1, 2 -> over(scan(random.nextInt(1, 4)), steps.grouping(true));
            default -> over(over(scan(random.nextInt(3, 7)), steps.filter()), steps.grouping(random.nextBoolean()));
        }
    }

    /** A plan with two columns and few boxes. */
    private Flow plan(int depth) {
        Flow flow = switch (depth == 0 ? 0 : random.nextInt(18)) {
            case 0 -> scan(random.nextInt(1, 5));
            case 1 -> over(plan(depth - 1), steps.filter());
            case 2 -> over(plan(depth - 1), steps.project(2));
            case 3, 4 -> over(plan(depth - 1), steps.setOperation(), plan(0));
            case 5, 6, 7, 8, 9, 10 -> over(plan(random.nextInt(depth)), steps.join(), plan(random.nextInt(depth)));
            case 11, 12 -> over(plan(depth - 1), steps.window());
            case 13 -> over(plan(depth - 1), steps.sort());
            default -> over(plan(depth - 1), steps.grouping(false));
        };
        if (Stream.of(flow.pending, all(flow))
                .anyMatch(frontier -> frontier.stream().count() > MOST_BOXES)) {
            return plan(0);
        }
        return flow.width() == 2 ? flow : over(flow, steps.project(flow.width()));
    }

    private Flow scan(int segments) {
        RandomTable table = RandomTable.of(random, segments);
        boolean byPartition = random.nextInt(4) == 0;
        Operation.Scan.Cut cut = byPartition ? new Operation.Scan.WholePartitions() : new Operation.Scan.RowRanges();
        Plan.Scan step = new Plan.Scan(table.snapshot().table(), List.of(0, 1));
        PhysicalNode node = node(new Operation.Scan(step, Expression.TRUE, List.of(0, 1), cut), List.of());
        scans.put(
                node.id(),
                new ScanInput.Segments(table.snapshot(), table.snapshot().segments()));

        List<SegmentList.Slice> slices = table.snapshot().segments().slices();
        ScanSplits splits = byPartition
                ? ScanSplits.byPartition(
                        List.copyOf(slices.stream()
                                .collect(Collectors.groupingBy(
                                        slice -> slice.page().partition()))
                                .values()),
                        FreshScans.of(Map.of()))
                : ScanSplits.byMorsel(
                        slices, SplitListing.Cut.AS_LISTED, ScanSplits.MOST_SPLITS_PER_NODE, 2 * (node.id() % 3));
        BitSet uncounted = new BitSet();
        List<String> unread = new ArrayList<>();
        for (int split = 0; split < splits.size(); split++) {
            if (random.nextInt(3) > 0) {
                uncounted.set(split);
                for (SplitData.Morsel morsel :
                        ((SplitData.Scan) splits.get(split).work()).morsels()) {
                    unread.add("exactly " + SmallRows.inCoq(table.rows().get((int) morsel.segment())));
                }
            }
        }
        Frontier pending = frontiers(node)
                .ofStage(new PlanFragment(node.id(), node.operation(), List.of()), splits)
                .apply(uncounted, Map.of());
        // Scans are so many that they would crowd out the other steps.
        if (segments > MOST_BOXES || random.nextInt(5) == 0) {
            comparisons.add(new Comparison(
                    "scan", false, "includes %s %s".formatted(SmallRows.inCoq(pending), CoqText.list(unread))));
        }
        return new Flow(node, pending);
    }

    private Flow over(Flow first, Step step, Flow... others) {
        List<Flow> flows = Stream.concat(Stream.of(first), Stream.of(others)).toList();
        PhysicalNode node =
                node(step.operation(), flows.stream().map(Flow::node).toList());
        PlanFrontiers frontiers = frontiers(node);
        List<Look.Input> atStart = new ArrayList<>();
        List<Look.Input> now = new ArrayList<>();
        List<Edge> edges = new ArrayList<>();
        for (Flow flow : flows) {
            Frontier pending = flows.size() > 1 && random.nextInt(10) == 0 ? Frontier.ENDED : flow.pending;
            List<List<Long>> got =
                    flow.width() == 2 ? Dice.someOf(random, SmallRows.within(all(flow), 2), MOST_ROWS_GOT) : List.of();
            atStart.add(Look.input(flow.width(), all(flow), List.of()));
            now.add(Look.input(flow.width(), pending, got));
            edges.add(frontiers.edge(flow.node.id(), pending));
        }
        Look look = step.follows()
                ? Look.following(step.operation(), now, edges)
                : new Look(now, frontiers.after(node.id(), step.operation(), edges));
        // The first frontier must have every row of the step, since later ones are cut from it.
        Look start = new Look(atStart, frontiers.all(node.id()));
        boolean releases = look.first().settled().stream().anyMatch(Expression.Call.class::isInstance);
        comparisons.add(new Comparison(
                step.kind(),
                releases,
                "(%s) && (%s)"
                        .formatted(step.isSafe().apply(look), step.isSafe().apply(start))));
        return new Flow(node, look.rest());
    }

    private Frontier all(Flow flow) {
        return frontiers(flow.node).all(flow.node.id());
    }

    private PlanFrontiers frontiers(PhysicalNode root) {
        return new PlanFrontiers(new PhysicalPlan(root, scans, Optional.empty(), Set.of()));
    }

    private PhysicalNode node(Operation operation, List<PhysicalNode> inputs) {
        return PhysicalNode.of(++lastId, operation, inputs, new PhysicalNode.Origin(Optional.empty(), 1, List.of()));
    }
}
