package dev.tideline.plan.placement;

import dev.tideline.columns.table.Cells;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.Witness;
import dev.tideline.plan.estimate.Bounds;
import dev.tideline.plan.estimate.Broadcasts;
import dev.tideline.plan.physical.Distribution;
import dev.tideline.plan.physical.Operation;
import dev.tideline.plan.physical.Operation.Join.Method;
import dev.tideline.plan.physical.OutputForm;
import dev.tideline.plan.physical.PhysicalNode;
import java.util.List;
import java.util.Optional;

/**
 * Where a join runs: within each partition if it can, on the gateway if it is small, beside the left rows if only the
 * right side is, and else on reducers.
 */
final class JoinPlacement {
    /** A semi join's right side is often far smaller than estimated, and then filters the left scan. */
    private static final int SEMI_JOIN_DOUBT = 20;

    /** So many cost each node under a millisecond to build. */
    private static final int FEW_ROWS = 20_000;

    private final PhysicalPlanner planner;
    private final Step step;
    private final Plan.Join join;
    private final boolean rightStreams;
    private final Optional<Plan.Sort> witness;

    JoinPlacement(PhysicalPlanner planner, Step step) {
        this.planner = planner;
        this.step = step;
        this.join = (Plan.Join) step.plan();
        this.rightStreams = step.input(1).early();
        this.witness = Witness.best(join);
    }

    PhysicalNode place() {
        PhysicalNode left = planner.place(step.input(0));
        PhysicalNode allRight = planner.place(step.input(1));
        PhysicalNode right = witness.map(order -> best(order, allRight)).orElse(allRight);
        if (step.early() && planner.hugeProducts.contains(join)) {
            return onGateway(left, right, List.of());
        }
        return coLocated(left, right, false).orElseGet(() -> {
            if (planner.mustStay(left) || planner.mustStay(right) || staysOnGateway(left)) {
                return onGateway(left, right, planner.recursions.readsFound(join) ? List.of() : hopedSmall());
            }
            // Rows that are on the gateway are already hoped to be few, and one stage from the workers.
            boolean hopeful = right.isOnGateway() && !planner.large.contains(join.right());
            boolean tooLarge =
                    hasKeys() ? isTooLargeToBroadcast() : planner.large.contains(join.right()) && witness.isEmpty();
            boolean shuffles = join.kind() == JoinKind.FULL || !hopeful && tooLarge;
            return shuffles
                    ? coLocated(left, right, true).orElseGet(() -> shuffled(left, right))
                    : broadcast(left, right);
        });
    }

    private Optional<PhysicalNode> coLocated(PhysicalNode left, PhysicalNode right, boolean mayDivide) {
        return new CoLocation(planner, mayDivide).join(join, left, right, step.early());
    }

    private boolean staysOnGateway(PhysicalNode left) {
        if (planner.recursions.readsFound(join)) {
            return true;
        }
        if (join.kind() == JoinKind.FULL && !hasKeys()) {
            return join.inputs().stream().noneMatch(planner.large::contains);
        }
        boolean smallLeft = left.isOnGateway() ? !planner.large.contains(join.left()) : planner.isSmall(join.left());
        if (!hasSmallRight()) {
            // Once the left rows are all there, the right ones only pass through.
            return smallLeft && !hasKeys();
        }
        // A few rows can make very many. Workers share that out, but none of a task's rows can leave before it ends.
        return smallLeft
                && !filtersAScanThatWaits(left)
                && !planner.large.contains(join)
                && (step.early() || planner.estimates.rows(join) <= planner.capacity.mostBroadcastRows());
    }

    /**
     * Whether the right side picks a few rows of a table, and the left side's stage waits for a broadcast anyway. One more
     * then costs no time, and its keys drop rows in the scan, however many more of them there are than was thought.
     */
    private boolean filtersAScanThatWaits(PhysicalNode left) {
        return planner.estimates.hasSamples()
                && !step.early()
                && (join.kind() == JoinKind.INNER || join.kind() == JoinKind.SEMI)
                && hasKeys()
                && rightRows() <= Math.max(FEW_ROWS, planner.estimates.rows(join.left()))
                && Plans.scanBeneath(join.right())
                        .filter(table -> rightRows() < planner.estimates.rows(table))
                        .isPresent()
                && waitsForABroadcast(left);
    }

    private static boolean waitsForABroadcast(PhysicalNode node) {
        return node.operation() instanceof Operation.Exchange exchange
                ? exchange.to().equals(Distribution.REPLICATED)
                : node.inputs().stream().anyMatch(JoinPlacement::waitsForABroadcast);
    }

    private boolean hasSmallRight() {
        return rightRows() <= planner.capacity.mostBroadcastRows();
    }

    /**
     * Whether a shuffle can spread it.  Without keys, a shuffle is the last
     * resort: its rows are all one hot key, so reducers share out one input, and each gets the whole of the other.
     */
    private boolean hasKeys() {
        return !join.hashableKeys().isEmpty();
    }

    private double rightRows() {
        if (witness.isPresent()) {
            return 1;
        }
        return planner.large.contains(join.right()) ? Double.POSITIVE_INFINITY : planner.estimates.rows(join.right());
    }

    private boolean isTooLargeToBroadcast() {
        long mostRows = planner.capacity.mostBroadcastRows();
        Broadcasts broadcasts = new Broadcasts(planner.capacity.nodes(), mostRows);
        boolean hasRoom = volume(join.right()) * Long.BYTES <= (double) planner.capacity.mostKeptBytes();
        if (hasRoom && (broadcasts.areKept(join.right(), rightRows(), volume(join.right())) || goesToFewNodes())) {
            return false;
        }
        return rightStreams
                        && join.kind() == JoinKind.SEMI
                        && !(planner.estimates.hasSamples() && join.left() instanceof Plan.Grouped)
                ? rightRows() > SEMI_JOIN_DOUBT * mostRows
                : broadcasts.shuffleIsBetter(
                        rightRows(),
                        volume(join.right()),
                        volume(join.left()),
                        planner.estimates.hasSamples() && !step.early());
    }

    /** Only the nodes that scan the left side get a broadcast. If a few of many do, it costs less than a shuffle's two hops. */
    private boolean goesToFewNodes() {
        return planner.capacity.nodes() > Cells.MOST_DIRECT_HOLDERS
                && volume(join.right()) <= (double) planner.capacity.mostBroadcastRows()
                && hasSmallRight()
                && Plans.scanBeneath(join.left())
                        .flatMap(scan -> Bounds.statistics(planner.snapshot, scan))
                        .filter(table -> table.parts() <= Cells.NODES_PER_CELL)
                        .isPresent();
    }

    private double volume(Plan input) {
        return planner.estimates.rows(input)
                * input.types().stream().mapToInt(Broadcasts::weight).sum();
    }

    /** Each piece brings only its best row, and that goes on only if it is the best so far. */
    private PhysicalNode best(Plan.Sort order, PhysicalNode rows) {
        Plan.Sort first = Plans.detached(order);
        return planner.nodes.helper(
                new Operation.Best(first),
                1,
                List.of(planner.nodes.gather(rows, new OutputForm.Top(first), rightStreams)));
    }

    private PhysicalNode onGateway(PhysicalNode left, PhysicalNode right, List<Plan> hopedSmall) {
        return joined(
                        Method.ON_GATEWAY,
                        planner.nodes.gather(left, OutputForm.Rows.ALL, step.early()),
                        planner.nodes.gather(right, OutputForm.Rows.ALL, rightStreams))
                .thinkingSmall(hopedSmall);
    }

    /** Rows that stream to the client pass through the gateway anyway, so there may be any number of them. */
    private List<Plan> hopedSmall() {
        return step.early() ? join.inputs() : List.of(join.left(), join.right(), join);
    }

    private PhysicalNode broadcast(PhysicalNode left, PhysicalNode right) {
        return joined(
                Method.BROADCAST,
                planner.nodes.spread(left, step.early()),
                planner.nodes.broadcast(right, rightStreams).thinkingSmall(join.inputs()));
    }

    private PhysicalNode shuffled(PhysicalNode left, PhysicalNode right) {
        // A full join pads right rows, so it can take its left input in parts only if it puts the padding off.
        boolean leftStreams = join.kind() == JoinKind.FULL ? rightStreams : step.early();
        List<Integer> leftKeys =
                join.hashableKeys().stream().map(Plan.Join.Key::left).toList();
        List<Integer> rightKeys =
                join.hashableKeys().stream().map(Plan.Join.Key::right).toList();
        return joined(
                Method.SHUFFLED,
                planner.nodes.shuffle(left, OutputForm.Rows.ALL, leftKeys, leftStreams),
                planner.nodes.shuffle(right, OutputForm.Rows.ALL, rightKeys, rightStreams));
    }

    private PhysicalNode joined(Method method, PhysicalNode left, PhysicalNode right) {
        return planner.nodes.of(join, new Operation.Join(Plans.detached(join), method), left, right);
    }
}
