package dev.tideline.dataflow.gateway;

import dev.tideline.dataflow.protocol.Job;
import dev.tideline.dataflow.protocol.Unit;
import dev.tideline.plan.Plan;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Steps that workers can run on each unit by itself.
 *
 * @param scanUnits the units, if the source is a table; a shuffle's are chosen once its size is known
 */
public record Pipeline(Job.Source source, List<Unit> scanUnits, Plan fragment, List<Input> inputs) {
    /** @param piecemeal the result for all of it is the union of the results for its parts */
    public record Input(int id, Side side, boolean piecemeal) {}

    public Pipeline then(UnaryOperator<Plan> step) {
        return new Pipeline(source, scanUnits, step.apply(fragment), inputs);
    }

    public Pipeline join(Plan.Join join, Side right, boolean piecemeal) {
        List<Input> extended = new ArrayList<>(inputs);
        int id = inputs.size() + 1;
        extended.add(new Input(id, right, piecemeal));
        Plan side = new Plan.Received(id, join.right().columns());
        return new Pipeline(
                source, scanUnits, new Plan.Join(join.kind(), fragment, side, join.keys(), join.residual()), extended);
    }
}
