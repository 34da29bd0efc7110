package dev.tideline.plan.physical;

import dev.tideline.columns.Column;
import dev.tideline.plan.Plan;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * One step of a physical plan. It is immutable, and knows nothing of any running query.
 *
 * @param id above zero, and unique in its plan
 * @param gives where its rows are, which {@link Distributions} works out from its operation and its inputs
 */
public record PhysicalNode(int id, Operation operation, List<PhysicalNode> inputs, Distribution gives, Origin origin) {
    /**
     * What the planner knew of a node.
     *
     * @param step the logical step whose rows it gives, unless it only helps another node
     * @param rows an estimate
     * @param thoughtSmall the steps to plan for as large, if this node proves too large for where it was put
     */
    public record Origin(Optional<Plan> step, double rows, List<Plan> thoughtSmall) {}

    public static PhysicalNode of(int id, Operation operation, List<PhysicalNode> inputs, Origin origin) {
        return new PhysicalNode(id, operation, inputs, Distributions.given(operation, inputs), origin);
    }

    public PhysicalNode input() {
        return inputs.getFirst();
    }

    public List<Column> columns() {
        return operation.columns();
    }

    public boolean isOnGateway() {
        return gives instanceof Distribution.Single;
    }

    /** Whether its rows come in one total order. On workers, that is split after split. */
    public boolean isSorted() {
        return switch (operation) {
            case Operation.Sort _ -> true;
            case Operation.Project _, Operation.Filter _, Operation.Limit _, Operation.Barrier _ -> input().isSorted();
            case Operation.Exchange exchange ->
                isOnGateway() && exchange.form() instanceof OutputForm.Rows && input().isSorted();
            default -> false;
        };
    }

    public PhysicalNode withInputs(List<PhysicalNode> others) {
        return of(id, operation, others, origin);
    }

    public PhysicalNode thinkingSmall(List<Plan> steps) {
        return new PhysicalNode(id, operation, inputs, gives, new Origin(origin.step, origin.rows, steps));
    }

    /** This node and all beneath it, each before its inputs. */
    public List<PhysicalNode> subtree() {
        List<PhysicalNode> all = new ArrayList<>();
        addSubtree(all);
        return all;
    }

    private void addSubtree(List<PhysicalNode> all) {
        all.add(this);
        inputs.forEach(input -> input.addSubtree(all));
    }
}
