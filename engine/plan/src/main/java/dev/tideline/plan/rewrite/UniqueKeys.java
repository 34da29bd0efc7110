package dev.tideline.plan.rewrite;

import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import java.util.BitSet;
import java.util.List;

/** Which columns tell a step's rows apart, as far as its shape shows. */
final class UniqueKeys {
    private UniqueKeys() {}

    /** Whether it gives each left row exactly once, as the join for a subquery's value does. */
    static boolean isLookup(Plan.Join join) {
        if (join.kind() == JoinKind.INNER) {
            return Projector.view(join.right()).input() instanceof Plan.Aggregate total
                    && total.keys().isEmpty()
                    && join.keys().isEmpty()
                    && Expressions.isTrue(join.residual());
        }
        return join.kind() == JoinKind.LEFT
                && matchOnce(Lists.join(Equality.keysOf(join), Expressions.conjuncts(join.residual())), join);
    }

    /** Whether no left row meets these conditions with two right rows. */
    static boolean matchOnce(List<Expression> conditions, Plan.Join join) {
        int leftWidth = Plans.width(join.left());
        BitSet fixed = new BitSet();
        for (Expression condition : conditions) {
            if (Equality.of(condition, leftWidth).map(Equality::right).orElse(null) instanceof Reference key) {
                fixed.set(key.column());
            }
        }
        return isKey(fixed, join.right());
    }

    /** Whether no two rows agree in all these columns. */
    private static boolean isKey(BitSet columns, Plan plan) {
        return switch (plan) {
            case Plan.Filter filter -> isKey(columns, filter.input());
            case Plan.Project project -> {
                BitSet beneath = new BitSet();
                for (int column : Lists.of(columns)) {
                    if (project.expressions().get(column) instanceof Reference copied) {
                        beneath.set(copied.column());
                    }
                }
                yield isKey(beneath, project.input());
            }
            case Plan.Aggregate groups ->
                Plans.positions(0, groups.keys().size()).stream()
                        .allMatch(key -> columns.get(key)
                                || Projector.view(groups.input())
                                                .expressions()
                                                .get(groups.keys().get(key))
                                        instanceof Literal);
            default -> false;
        };
    }
}
