package dev.tideline.dataflow.outlook;

import dev.tideline.algebra.AggregateFunction;
import dev.tideline.algebra.AggregateFunction.BuiltIn;
import dev.tideline.columns.Type;
import dev.tideline.plan.AggregateCall;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.physical.Operation;
import dev.tideline.plan.physical.PhysicalNode;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Finds a grouping whose values are only added up again by one above it, as when rows are grouped before a join. Each of
 * its groups might get all the rows to come, but they cannot all do so. The grouping above can take those rows one by one.
 */
final class Subtotals {
    private Subtotals() {}

    static Optional<PhysicalNode> beneath(PhysicalNode node, Plan.Aggregate step) {
        if (step.calls().isEmpty()
                || step.calls().stream().anyMatch(call -> call.arguments().size() != 1)) {
            return Optional.empty();
        }
        BitSet read = new BitSet();
        step.keys().forEach(read::set);
        List<Integer> combined =
                step.calls().stream().map(call -> call.arguments().getFirst()).toList();
        return find(node.input(), step.calls(), combined, read);
    }

    /**
     * @param combined the column of this node that each call combines
     * @param read its columns that anything else above depends on
     */
    private static Optional<PhysicalNode> find(
            PhysicalNode node, List<AggregateCall> calls, List<Integer> combined, BitSet read) {
        switch (node.operation()) {
            case Operation.Project(var project) -> {
                BitSet below = new BitSet();
                read.stream()
                        .forEach(column ->
                                Expressions.addColumnsUsed(project.expressions().get(column), below));
                List<Integer> copied = combined.stream()
                        .map(column -> project.expressions().get(column) instanceof Expression.Reference copy
                                ? copy.column()
                                : -1)
                        .toList();
                return copied.contains(-1) ? Optional.empty() : find(node.input(), calls, copied, below);
            }
            case Operation.Join(var join, var _)
            when join.kind() == JoinKind.INNER -> {
                int leftWidth = join.left().columns().size();
                Expressions.addColumnsUsed(join.residual(), read);
                join.keys().forEach(key -> read.set(key.left()));
                return combined.stream().allMatch(column -> column < leftWidth)
                        ? find(node.input(), calls, combined, read.get(0, leftWidth))
                        : Optional.empty();
            }
            case Operation.Aggregate grouping
            when grouping.step() instanceof Plan.Aggregate inner -> {
                int keys = inner.keys().size();
                boolean onlyCombined = keys > 0
                        && read.length() <= keys
                        && IntStream.range(0, calls.size())
                                .allMatch(call -> combined.get(call) >= keys
                                        && combines(
                                                calls.get(call).function(),
                                                inner.calls().get(combined.get(call) - keys)));
                return onlyCombined ? Optional.of(node) : Optional.empty();
            }
            default -> {
                return Optional.empty();
            }
        }
    }

    /** A sum of doubles is rounded, so it matters how its rows are grouped. */
    private static boolean combines(AggregateFunction outer, AggregateCall inner) {
        return switch (inner.function()) {
            case BuiltIn.COUNT, BuiltIn.SUM ->
                outer == BuiltIn.SUM && inner.result().type().layout() != Type.Layout.DOUBLE;
            case BuiltIn.MIN, BuiltIn.MAX, BuiltIn.BOOL_AND, BuiltIn.BOOL_OR -> outer == inner.function();
            default -> false;
        };
    }
}
