package dev.tideline.plan.placement;

import dev.tideline.columns.SqlException;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.certify.PartitionKeys;
import dev.tideline.plan.physical.Operation;
import dev.tideline.plan.physical.PhysicalNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Where a recursion starts. The gateway keeps the rows found, and joins them to few edges itself, while those are still
 * arriving. To many edges it sends them. One that has outgrown the gateway goes to {@link RoundsPlacement}.
 */
final class RecursionPlacement {
    private final PhysicalPlanner planner;

    /** The recursion whose step is being placed, if any. */
    private Plan.Recursion current;

    RecursionPlacement(PhysicalPlanner planner) {
        this.planner = planner;
    }

    PhysicalNode place(Plan.Recursion recursion, Step step) {
        // A series needs no memory, and its readers like it in order.
        // An endless one stays where a LIMIT can stop it.
        boolean canMove = !recursion.columns().isEmpty()
                && !recursion.isEndless()
                && (recursion.distinct() || readsTable(recursion));
        if (canMove && planner.large.contains(recursion)) {
            return new RoundsPlacement(planner, step).place();
        }
        PhysicalNode seed = planner.gather(step.input(0));
        PhysicalNode derived = within(recursion, step.input(1));
        return planner.nodes
                .of(recursion, new Operation.Recursion(Plans.detached(recursion)), seed, derived)
                .thinkingSmall(canMove ? List.of(recursion) : List.of());
    }

    PhysicalNode placeWorkTable(Plan.WorkTable found) {
        if (current == null || current.id() != found.id()) {
            throw SqlException.notSupported("Mutual recursion");
        }
        return planner.nodes.of(found, new Operation.WorkTable(found));
    }

    boolean readsFound(Plan plan) {
        return current != null && reads(plan, current);
    }

    static boolean reads(Plan plan, Plan.Recursion recursion) {
        return plan instanceof Plan.WorkTable found && found.id() == recursion.id()
                || plan.inputs().stream().anyMatch(input -> reads(input, recursion));
    }

    private static boolean readsTable(Plan plan) {
        return plan instanceof Plan.Scan || plan.inputs().stream().anyMatch(RecursionPlacement::readsTable);
    }

    /** Whether this is a part of the step that does not depend on what the recursion finds. */
    boolean isFixedInput(Plan plan) {
        return current != null && !readsFound(plan);
    }

    PhysicalNode placeFixedInput(Step step) {
        return within(null, step);
    }

    /** Empty unless this is a join in the step, perhaps under filters and projections, with too many edges to gather. */
    Optional<PhysicalNode> placeLookup(Step top) {
        List<Plan> above = new ArrayList<>();
        Step step = top;
        for (; current != null && Plans.isRowByRow(step.plan()); step = step.input()) {
            above.addFirst(step.plan());
        }
        if (!(step.plan() instanceof Plan.Join join
                && join.kind() == JoinKind.INNER
                && !join.keys().isEmpty()
                && readsFound(join.left()))) {
            return Optional.empty();
        }
        List<Plan> tables = branches(join.right()).toList();
        if (!tables.stream().allMatch(table -> Plans.scanBeneath(table).isPresent())) {
            return Optional.empty();
        }
        List<PhysicalNode> edges = tables.stream().map(planner.scans::chain).toList();
        // Counted, not estimated: a guess that was too low would overfill the gateway.
        if (edges.stream()
                        .mapToLong(read -> planner.scans.segmentsOf(read).rows())
                        .sum()
                <= planner.capacity.mostGatheredEdges()) {
            return Optional.empty();
        }
        List<PhysicalNode> inputs = new ArrayList<>(List.of(planner.gather(step.input(0))));
        edges.forEach(read -> inputs.add(joinedWhereTheyLie(join, read, above)));
        List<List<Integer>> keys =
                tables.stream().map(table -> partitionKey(join, table)).toList();
        return Optional.of(planner.nodes.helper(
                new Operation.Lookup(keys, top.plan().columns()), planner.estimates.rows(top.plan()), inputs));
    }

    /** The join with the edges on its left, where a scan can drop those that no found row asks for. */
    private PhysicalNode joinedWhereTheyLie(Plan.Join join, PhysicalNode edges, List<Plan> above) {
        PhysicalNode partners = planner.nodes.helper(
                new Operation.Partners(join.left().columns()), planner.estimates.rows(join.left()), List.of());
        PhysicalNode node = turnedRound(join, Operation.Join.Method.BROADCAST, edges, partners);
        for (Plan next : above) {
            node = planner.nodes.rowByRow(next, node);
        }
        return node;
    }

    /** An inner join that is run with its inputs swapped, and gives its columns in their first order. */
    PhysicalNode turnedRound(Plan.Join join, Operation.Join.Method method, PhysicalNode right, PhysicalNode left) {
        int rightWidth = right.columns().size();
        Plan.Join turned = Plans.detached(Plans.turnedRound(JoinKind.INNER, join));
        PhysicalNode node = planner.nodes.of(join, new Operation.Join(turned, method), right, left);
        List<Integer> order = new ArrayList<>(Plans.positions(rightWidth, Plans.width(join)));
        order.addAll(Plans.positions(0, rightWidth));
        return Plans.select(turned, order) instanceof Plan.Project back
                ? planner.nodes.helper(
                        new Operation.Project(Plans.detached(back)),
                        node.origin().rows(),
                        List.of(node))
                : node;
    }

    /** The found rows' columns that the join equates with the table's partition key, if it does so with all of it. */
    private static List<Integer> partitionKey(Plan.Join join, Plan table) {
        Map<Integer, Integer> partners = new HashMap<>();
        join.keys().forEach(key -> partners.put(key.right(), key.left()));
        return PartitionKeys.of(table)
                .filter(partners.keySet()::containsAll)
                .map(columns -> columns.stream().map(partners::get).toList())
                .orElse(List.of());
    }

    /** Looks through unions, as in an undirected graph's two directions. */
    private static Stream<Plan> branches(Plan plan) {
        if (plan instanceof Plan.Union) {
            return plan.inputs().stream().flatMap(RecursionPlacement::branches);
        }
        return Plans.isRowByRow(plan)
                ? branches(plan.inputs().getFirst()).map(branch -> Plans.mapInputs(plan, _ -> branch))
                : Stream.of(plan);
    }

    /** Places a step on the gateway, as a part of this recursion or of none. */
    PhysicalNode within(Plan.Recursion recursion, Step step) {
        Plan.Recursion outer = current;
        current = recursion;
        PhysicalNode rows = planner.gather(step);
        current = outer;
        return rows;
    }
}
