package dev.tideline.plan.rewrite;

import dev.tideline.plan.Expression;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.estimate.Bounds;
import java.util.List;
import java.util.Optional;
import java.util.function.IntUnaryOperator;

/**
 * A join whose only equality can fail, such as {@code a.code::int = b.k}, would try all pairs. This makes it a hash
 * join, which works out the key of every row that meets its own input's guards. Other rows get NULL.
 *
 * @param hopes whether to do so even if all pairs might have spared some key, as when the other input is empty or a
 *     guard reads it. An error is then no verdict, and the query must go on with its {@link CarefulPlan}.
 */
record KeysThatCanFail(Bounds bounds, boolean hopes) {
    Plan apply(Plan step) {
        if (step instanceof Plan.Join join) {
            return hashed(join).orElse(step);
        }
        // An inner join's conditions that can fail are in a filter above it.
        Plan beneath = step instanceof Plan.Filter filter ? filter.input() : step;
        if (step instanceof Plan.Filter filter
                && (beneath instanceof Plan.Project project ? project.input() : beneath) instanceof Plan.Join join
                && join.kind() == JoinKind.INNER
                && join.keys().isEmpty()
                && Projector.onlyCopies(Projector.view(beneath))) {
            Plan.Project between = Projector.view(beneath);
            Expression whole = Expressions.and(
                    List.of(join.residual(), Expressions.substitute(filter.condition(), between.expressions())));
            return hashed(new Plan.Join(JoinKind.INNER, join.left(), join.right(), List.of(), whole))
                    .map(joined -> Plans.withInputs(between, List.of(joined)))
                    .orElse(step);
        }
        return step;
    }

    boolean appliesTo(Plan.Join join) {
        return hashed(join).isPresent();
    }

    private Optional<Plan> hashed(Plan.Join join) {
        if (!join.keys().isEmpty() || join.inputs().stream().anyMatch(Plans::hasAtMostOneRow)) {
            return Optional.empty();
        }
        int leftWidth = Plans.width(join.left());
        List<Expression> others = Expressions.conjuncts(join.residual());
        int place = (int) others.stream()
                .takeWhile(it -> Equality.of(it, leftWidth).isEmpty())
                .count();
        if (place == others.size()) {
            return Optional.empty();
        }
        Equality equality = Equality.of(others.remove(place), leftWidth).orElseThrow();
        Plan pairs = new Plan.Join(JoinKind.INNER, join.left(), join.right(), List.of(), Expression.TRUE);
        List<Expression> safe =
                others.stream().filter(it -> !bounds.mayFail(pairs, it)).toList();
        List<Expression> guards =
                Lists.join(safe, others.subList(0, place)).stream().distinct().toList();
        List<Expression> onLeft = own(guards, 0, leftWidth);
        List<Expression> onRight = own(guards, leftWidth, Plans.width(pairs));
        Expression leftKey = guarded(join.left(), equality.left(), onLeft);
        Expression rightKey = guarded(join.right(), equality.right(), onRight);
        if (!hopes
                && !(isSure(join.left(), leftKey, onLeft.size() == guards.size(), join.right())
                        && isSure(join.right(), rightKey, onRight.size() == guards.size(), join.left()))) {
            return Optional.empty();
        }

        Projector left = Projector.extending(join.left());
        Projector right = Projector.extending(join.right());
        Plan.Join.Key key = new Plan.Join.Key(left.add(leftKey), right.add(rightKey), equality.nullsMatch());
        IntUnaryOperator moved = column -> column < leftWidth ? column : column - leftWidth + left.width();
        others.removeAll(safe);
        List<Expression> tests = Lists.map(Lists.join(safe, others), it -> Expressions.remap(it, moved));
        int inJoin = join.kind() == JoinKind.INNER ? safe.size() : tests.size();
        Plan joined = new Plan.Join(
                join.kind(), left.build(), right.build(), List.of(key), Expressions.and(tests.subList(0, inJoin)));
        return Optional.of(Plans.select(
                Plans.filter(joined, tests.subList(inJoin, tests.size())),
                Lists.map(Plans.positions(0, Plans.width(join)), moved::applyAsInt)));
    }

    private static List<Expression> own(List<Expression> guards, int from, int to) {
        return guards.stream()
                .filter(guard -> Expressions.readsOnly(guard, from, to))
                .map(guard -> Expressions.remap(guard, column -> column - from))
                .toList();
    }

    private Expression guarded(Plan rows, Expression key, List<Expression> guards) {
        // An AND that is worked out as a value goes on past a NULL.
        return bounds.mayFail(rows, key)
                ? HiddenErrors.onlyIf(
                        Expressions.and(Lists.map(guards, it -> Expressions.test(Function.IS_TRUE, it))), key)
                : key;
    }

    /** Whether the key fails only where all pairs would. */
    private boolean isSure(Plan rows, Expression key, boolean hasAllGuards, Plan other) {
        return !bounds.mayFail(rows, key) || (hasAllGuards && surelyHasARow(other));
    }

    private boolean surelyHasARow(Plan plan) {
        return switch (plan) {
            case Plan.Scan scan -> bounds.surelyHasARow(scan);
            case Plan.Rows listed -> !listed.rows().isEmpty();
            case Plan.Project _, Plan.Window _, Plan.Recursion _, Plan.Aggregate _ ->
                surelyHasARow(plan.inputs().getFirst());
            case Plan.Join join -> join.kind() == JoinKind.LEFT && surelyHasARow(join.left());
            default -> false;
        };
    }
}
