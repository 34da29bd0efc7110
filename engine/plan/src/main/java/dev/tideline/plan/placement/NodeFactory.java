package dev.tideline.plan.placement;

import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.SortKey;
import dev.tideline.plan.estimate.Estimates;
import dev.tideline.plan.physical.Distribution;
import dev.tideline.plan.physical.Operation;
import dev.tideline.plan.physical.OutputForm;
import dev.tideline.plan.physical.PhysicalNode;
import dev.tideline.plan.physical.PhysicalNode.Origin;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Makes and numbers the nodes of one physical plan. */
final class NodeFactory {
    private final Estimates estimates;
    private final boolean allBarriers;
    private int lastId;

    NodeFactory(Estimates estimates, boolean allBarriers) {
        this.estimates = estimates;
        this.allBarriers = allBarriers;
    }

    /** A node that gives the rows of a logical step. */
    PhysicalNode of(Plan step, Operation operation, PhysicalNode... inputs) {
        return PhysicalNode.of(
                ++lastId, operation, List.of(inputs), new Origin(Optional.of(step), estimates.rows(step), List.of()));
    }

    /** A node that only helps another. */
    PhysicalNode helper(Operation operation, double rows, List<PhysicalNode> inputs) {
        return PhysicalNode.of(++lastId, operation, inputs, new Origin(Optional.empty(), rows, List.of()));
    }

    PhysicalNode rowByRow(Plan step, PhysicalNode input) {
        return of(
                step,
                step instanceof Plan.Filter filter
                        ? new Operation.Filter(Plans.detached(filter))
                        : new Operation.Project(Plans.detached((Plan.Project) step)),
                input);
    }

    /** If any input is spread over the workers, those that are on the gateway go out to join it. */
    PhysicalNode union(Optional<Plan> step, List<PhysicalNode> inputs, boolean eager) {
        List<PhysicalNode> alike = inputs.stream().allMatch(PhysicalNode::isOnGateway)
                ? inputs
                : inputs.stream().map(input -> spread(input, eager)).toList();
        double rows =
                step.map(estimates::rows).orElse(inputs.getFirst().origin().rows());
        Operation union = new Operation.Union(
                step.map(Plan::columns).orElse(inputs.getFirst().columns()));
        return PhysicalNode.of(++lastId, union, alike, new Origin(step, rows, List.of()));
    }

    PhysicalNode barrier(PhysicalNode input) {
        return helper(new Operation.Barrier(input.columns()), input.origin().rows(), List.of(input));
    }

    /** Brings rows to the gateway. Those that are there already stay as they are, and do not take the form. */
    PhysicalNode gather(PhysicalNode input, OutputForm form, boolean eager) {
        if (input.isOnGateway()) {
            return input;
        }
        if (!(form instanceof OutputForm.Partials) && comesPartlyFromGateway(input)) {
            // Rows need not leave the gateway only to come straight back.
            List<PhysicalNode> gathered = branches(input).stream()
                    .map(branch -> gather(branch, form, eager))
                    .toList();
            return helper(new Operation.Union(input.columns()), input.origin().rows(), gathered);
        }
        PhysicalNode arriving = exchange(input, Distribution.SINGLE, form, eager);
        return allBarriers ? barrier(arriving) : arriving;
    }

    /** Brings a step's rows to the gateway only so that its readers can share them. */
    PhysicalNode gatherShared(PhysicalNode input, Plan step) {
        return exchange(input, Distribution.SINGLE, OutputForm.Rows.ALL, false).thinkingSmall(List.of(step));
    }

    PhysicalNode shuffle(PhysicalNode input, OutputForm form, List<Integer> keys, boolean eager) {
        return exchange(spread(input, eager), Distribution.shuffledBy(keys, eager), form, eager);
    }

    /** @param enough once so many rows have been shuffled, whichever they are, no more are needed */
    PhysicalNode ranges(PhysicalNode input, List<SortKey> keys, long enough) {
        return exchange(input, new Distribution.Ranged(keys), new OutputForm.Rows(enough), false);
    }

    PhysicalNode broadcast(PhysicalNode input, boolean eager) {
        return exchange(gather(input, OutputForm.Rows.ALL, eager), Distribution.REPLICATED, OutputForm.Rows.ALL, eager);
    }

    /** Has workers take over rows that are on the gateway. */
    PhysicalNode spread(PhysicalNode input, boolean eager) {
        return input.isOnGateway()
                ? exchange(input, Distribution.ARBITRARY, OutputForm.Rows.ALL, eager)
                        .thinkingSmall(movableSteps(input).toList())
                : input;
    }

    /** The steps on the gateway that make these rows, and that workers could take over. */
    private static Stream<Plan> movableSteps(PhysicalNode node) {
        if (!node.origin().thoughtSmall().isEmpty()) {
            return node.origin().step().isPresent() || !(node.operation() instanceof Operation.Exchange)
                    ? node.origin().step().stream()
                    : node.origin().thoughtSmall().stream();
        }
        return node.operation() instanceof Operation.Exchange
                ? Stream.empty()
                : node.inputs().stream().flatMap(NodeFactory::movableSteps);
    }

    PhysicalNode exchange(PhysicalNode input, Distribution to, OutputForm form, boolean eager) {
        return helper(
                new Operation.Exchange(to, form, eager, input.columns()),
                input.origin().rows(),
                List.of(input));
    }

    private static boolean comesPartlyFromGateway(PhysicalNode node) {
        return switch (node.operation()) {
            case Operation.Exchange exchange -> exchange.to().equals(Distribution.ARBITRARY);
            case Operation.Filter _, Operation.Project _, Operation.Union _ ->
                node.inputs().stream().anyMatch(NodeFactory::comesPartlyFromGateway);
            default -> false;
        };
    }

    /** Nodes whose rows together are this one's, each wholly on the gateway or wholly on workers. */
    private List<PhysicalNode> branches(PhysicalNode node) {
        if (!comesPartlyFromGateway(node)) {
            return List.of(node);
        }
        return node.operation() instanceof Operation.Exchange
                ? node.inputs()
                : node.inputs().stream()
                        .flatMap(input -> branches(input).stream())
                        .map(branch -> PhysicalNode.of(++lastId, node.operation(), List.of(branch), node.origin()))
                        .toList();
    }
}
