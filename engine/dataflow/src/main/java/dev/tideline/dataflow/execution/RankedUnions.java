package dev.tideline.dataflow.execution;

import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.physical.Operation;
import dev.tideline.plan.physical.OutputForm;
import dev.tideline.plan.physical.PhysicalNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Finds the unions that can take their {@link BranchesInTurn}: a sort keeps one of their rows, and goes first by a
 * constant that rises from branch to branch.
 */
final class RankedUnions {
    /** The least and the greatest value that a node's rows can have in a column. */
    private record Ranks(long least, long greatest) {}

    private RankedUnions() {}

    /** The ids of those beneath a sort. */
    static List<Integer> beneath(PhysicalNode node, Plan.Sort sort) {
        List<Integer> unions = new ArrayList<>();
        if (sort.limit() == 1
                && !sort.keys().isEmpty()
                && !sort.keys().getFirst().descending()) {
            collect(node.input(), sort.keys().getFirst().column(), unions);
        }
        return unions;
    }

    /** Goes only through steps that drop no row, so a branch that has a row has one for the sort. */
    private static void collect(PhysicalNode node, int column, List<Integer> unions) {
        if (node.operation() instanceof Operation.Project(var project)
                && project.expressions().get(column) instanceof Expression.Reference(int from, var _)) {
            collect(node.input(), from, unions);
        } else if (node.operation() instanceof Operation.Union
                && ranks(node, column).isPresent()) {
            unions.add(node.id());
            node.inputs().forEach(branch -> collect(branch, column, unions));
        }
    }

    /** Empty unless the column is made of BIGINT constants, which rise from each branch of a union to the next. */
    private static Optional<Ranks> ranks(PhysicalNode node, int column) {
        return switch (node.operation()) {
            case Operation.Project(var project) ->
                switch (project.expressions().get(column)) {
                    case Expression.Literal(Long rank, Type type)
                    when type.equals(Type.BIGINT) -> Optional.of(new Ranks(rank, rank));
                    case Expression.Reference(int from, var _) -> ranks(node.input(), from);
                    default -> Optional.empty();
                };
            case Operation.Exchange exchange
            when exchange.form() instanceof OutputForm.Rows || exchange.form() instanceof OutputForm.Top ->
                ranks(node.input(), column);
            case Operation.Filter _, Operation.Barrier _, Operation.Limit _, Operation.Sort _ ->
                ranks(node.input(), column);
            case Operation.Join join when join.step().kind() == JoinKind.SEMI -> ranks(node.input(), column);
            case Operation.Union _ -> ofBranches(node.inputs(), column);
            default -> Optional.empty();
        };
    }

    private static Optional<Ranks> ofBranches(List<PhysicalNode> branches, int column) {
        Optional<Ranks> soFar = ranks(branches.getFirst(), column);
        for (PhysicalNode branch : branches.subList(1, branches.size())) {
            soFar = soFar.flatMap(before -> ranks(branch, column)
                    .filter(next -> next.least() > before.greatest())
                    .map(next -> new Ranks(before.least(), next.greatest())));
        }
        return soFar;
    }
}
