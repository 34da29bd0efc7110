package dev.tideline.plan.physical;

import dev.tideline.plan.physical.Distribution.Hashed;
import java.util.List;
import java.util.Optional;

/** Checks, before a plan runs, that every node's inputs lie as it needs them to. A mistake there is a wrong answer. */
public final class DistributionCheck {
    private DistributionCheck() {}

    public static Optional<String> objection(PhysicalPlan plan) {
        if (!plan.root().isOnGateway()) {
            return Optional.of("the result is not on the gateway");
        }
        for (PhysicalNode node : plan.root().subtree()) {
            if (!hasWhatItNeeds(node) || !inputsLineUp(node) || !takesPassesDirectly(node)) {
                return Optional.of("%s needs %s, but gets %s"
                        .formatted(
                                node.operation().getClass().getSimpleName(),
                                node.requires(),
                                node.inputs().stream().map(PhysicalNode::gives).toList()));
            }
        }
        return Optional.empty();
    }

    private static boolean hasWhatItNeeds(PhysicalNode node) {
        List<Distribution> needs = node.requires();
        boolean betweenPlaces = node.operation() instanceof Operation.Exchange
                || node.operation() instanceof Operation.Lookup
                || node.operation() instanceof Operation.Write;
        for (int index = 0; index < needs.size(); index++) {
            PhysicalNode input = node.inputs().get(index);
            boolean onGateway = betweenPlaces ? needs.get(index).equals(Distribution.SINGLE) : node.isOnGateway();
            if (!input.gives().satisfies(needs.get(index)) || input.isOnGateway() != onGateway) {
                return false;
            }
        }
        return needs.size() == node.inputs().size();
    }

    /** That each of two inputs keeps its keys together is not enough: equal keys must be in the same place. */
    private static boolean inputsLineUp(PhysicalNode node) {
        if (node.inputs().size() != 2
                || !(node.input().gives() instanceof Hashed left
                        && node.inputs().getLast().gives() instanceof Hashed right)) {
            return true;
        }
        return switch (node.operation()) {
            case Operation.Join join ->
                left.partitioning().linesUp(right.partitioning(), join.step().hashableKeys());
            case Operation.SetOperation _, Operation.NewRows _ ->
                left.partitioning().equals(right.partitioning());
            case Operation.CoLocatedUnion _ -> node.gives() instanceof Hashed both && !both.inPasses();
            default -> true;
        };
    }

    /** A step that keeps state can take its input in passes only from an exchange, which can give the earlier ones again. */
    private static boolean takesPassesDirectly(PhysicalNode node) {
        boolean keepsState = node.operation() instanceof Operation.Sealable
                || node.operation() instanceof Operation.SetOperation
                || node.operation() instanceof Operation.KeysSoFar;
        return !keepsState
                || node.inputs().stream()
                        .noneMatch(input -> input.gives() instanceof Hashed hashed
                                && hashed.inPasses()
                                && !(input.operation() instanceof Operation.Exchange));
    }
}
