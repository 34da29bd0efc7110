package dev.tideline.dataflow.gateway;

import dev.tideline.dataflow.protocol.Job;
import dev.tideline.dataflow.protocol.Unit;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Steps that workers can run on each unit by itself.
 *
 * @param scanUnits the units, if the source is a table; a shuffle's are chosen once its size is known
 */
public record Pipeline(Job.Source source, List<Unit> scanUnits, Plan fragment, List<Input> inputs) {
    /** @param piecemeal more of it only adds rows, so it can be taken in parts */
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

    /**
     * The fragment for a pass that starts partway through an input. If that is the right side of a semi join,
     * earlier passes have already given the left rows that match its earlier part, so those are taken out first.
     * Empty if the pass has no need of that earlier part.
     */
    Optional<Plan> fragmentAfterEarlierPasses(Input input) {
        if (input.id() == Job.SOURCE && source.equals(new Job.Source.Shuffle(true))) {
            // A streaming grouping needs the earlier states, to add to and to know which keys have left.
            return Optional.of(fragment);
        }
        Plan changed = Plans.transformUp(fragment, step -> {
            if (step instanceof Plan.Join(JoinKind kind, Plan left, Plan.Received right, var keys, var residual)
                    && kind == JoinKind.SEMI
                    && right.id() == input.id()) {
                Plan earlier = new Plan.Received(Job.earlier(right.id()), right.columns());
                return new Plan.Join(
                        kind, new Plan.Join(JoinKind.ANTI, left, earlier, keys, residual), right, keys, residual);
            }
            return step;
        });
        return changed.equals(fragment) ? Optional.empty() : Optional.of(changed);
    }

    /** The inputs of a shuffled join that can be cut anywhere, each part meeting the whole of the other input. */
    Set<Integer> divisibleInputs() {
        Plan lowest = fragment;
        while (!lowest.inputs().isEmpty()
                && !lowest.inputs().getFirst().inputs().isEmpty()) {
            lowest = lowest.inputs().getFirst();
        }
        if (!(lowest instanceof Plan.Join join) || join.kind() == JoinKind.FULL) {
            return Set.of();
        }
        return join.kind() == JoinKind.INNER
                ? Set.of(Job.SOURCE, ((Plan.Received) join.right()).id())
                : Set.of(Job.SOURCE);
    }
}
