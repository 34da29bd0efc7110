package dev.tideline.plan.rewrite;

import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * A view that is joined to a recursion's rows may have outputs that can fail. As in PostgreSQL, they are worked out after
 * the join, and so only for rows that match. Nothing is read twice, and the join streams as it did.
 */
record ValuesAfterJoin(FailingSteps failures) {
    boolean mayHelp(Plan.Join join) {
        return isRecursive(join)
                && join.inputs().stream().anyMatch(input -> !isRecursive(input) && failures.within(input));
    }

    /** The same join, or a projection of another. */
    Plan apply(Plan.Join join) {
        return mayHelp(join) ? afterJoin(join) : join;
    }

    private static boolean isRecursive(Plan plan) {
        return Askers.hasRecursion(plan) || Plans.readsFound(plan);
    }

    private Plan afterJoin(Plan.Join join) {
        if (join.kind() != JoinKind.INNER && join.kind() != JoinKind.LEFT) {
            return join;
        }
        Side left = side(join.left());
        Side right = side(join.right());
        if (!left.waits() && !right.waits()) {
            return join;
        }
        List<Plan.Join.Key> keys = Lists.map(
                join.keys(),
                key -> new Plan.Join.Key(left.column(key.left()), right.column(key.right()), key.nullsMatch()));
        int leftWidth = left.before().width();
        UnaryOperator<Expression> moved = value -> Expressions.remap(value, column -> column + leftWidth);
        List<Expression> outputs = new ArrayList<>(left.after());
        for (Expression value : right.after()) {
            outputs.add(
                    join.kind() == JoinKind.LEFT && value instanceof Call
                            ? ifMatched(leftWidth + right.before().add(Expression.TRUE), moved.apply(value))
                            : moved.apply(value));
        }
        Expression residual =
                Expressions.substitute(join.residual(), Lists.join(left.after(), Lists.map(right.after(), moved)));
        Plan joined =
                new Plan.Join(join.kind(), left.before().build(), right.before().build(), keys, residual);
        return new Plan.Project(joined, outputs, join.columns());
    }

    /** An input of a join, cut in two. Only the values that can fail are calls in the second part. */
    private record Side(Projector before, List<Expression> after) {
        boolean waits() {
            return after.stream().anyMatch(Call.class::isInstance);
        }

        /** A key cannot wait. */
        int column(int key) {
            return before.add(after.get(key));
        }
    }

    private Side side(Plan input) {
        if (isRecursive(input) || !(raised(input) instanceof Plan.Project view) || !failures.at(view)) {
            return new Side(Projector.extending(input), Expressions.references(input.columns()));
        }
        Projector before = Projector.extending(view.input());
        return new Side(
                before,
                Lists.map(
                        view.expressions(),
                        value -> failures.of(view.input(), value)
                                ? value
                                : new Reference(before.add(value), value.type())));
    }

    /** A view may itself join views. */
    private Plan raised(Plan view) {
        if (!failures.within(view)) {
            return view;
        }
        return switch (view) {
            case Plan.Project _ -> MergeProjections.apply(Plans.mapInputs(view, this::raised));
            case Plan.Join join -> afterJoin(join);
            default -> view;
        };
    }

    private static Expression ifMatched(int mark, Expression value) {
        List<Expression> branches = List.of(new Reference(mark, Type.BOOLEAN), value, new Literal(null, value.type()));
        return new Call(Function.CASE, branches, value.type());
    }
}
