package dev.tideline.plan.rewrite;

import dev.tideline.columns.Column;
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
import java.util.Optional;

/**
 * A semi join on "{@code i.code::int = o.k}, or else the cast fails" would try all pairs. This makes it a hash join. A left
 * row whose key fails gets NULL for it, and a mark. Each right row comes twice: with its key, and with NULL and that mark.
 *
 * <p>Only {@link Askers} makes such joins, and it has no need to drop a row that fails. So one key that fails excuses a
 * row from all such keys. An asker whose own key fails may need any row, so if there is one, all rows get the mark.
 */
record KeysThatMayFail(FailingSteps failures) {
    private static final Plan BOTH_MARKS =
            new Plan.Rows(List.of(new Column("succeeds", Type.BOOLEAN, false)), List.of(List.of(1L), List.of(0L)));

    /** Each side is over its own input's columns. */
    private record Equality(Expression asking, Expression asked, boolean nullsMatch) {}

    /**
     * Whether it is {@link Correlations#orFails} of an equality between the two sides. Askers whose key can fail
     * are read once more, so they must hold no recursion.
     *
     * @param askers whose columns come first in the condition
     */
    boolean isKey(Expression condition, Plan askers) {
        return equality(condition, askers).isPresent();
    }

    Plan apply(Plan step) {
        if (!(step instanceof Plan.Join join && join.kind() == JoinKind.SEMI)) {
            return step;
        }
        Plan askers = join.right();
        Plan.Join turned = Plans.turnedRound(JoinKind.INNER, join);
        List<Equality> equalities = new ArrayList<>();
        List<Expression> others = new ArrayList<>();
        List<Expression> conditions = Expressions.conjuncts(turned.residual());
        for (Expression condition : conditions) {
            equality(condition, askers)
                    .filter(it -> !failures.of(askers, it.asking()))
                    .ifPresentOrElse(equalities::add, () -> others.add(condition));
        }
        if (equalities.isEmpty()) {
            // These stay among the others too, since an asker that fails must not widen what the rest ask for.
            conditions.forEach(condition -> equality(condition, askers).ifPresent(equalities::add));
        }
        return equalities.isEmpty() ? step : hashed(turned, equalities, others);
    }

    private Plan hashed(Plan.Join turned, List<Equality> equalities, List<Expression> others) {
        int width = Plans.width(turned.left());
        Expression mark = new Reference(width, Type.BOOLEAN);
        List<Expression> succeeding = Lists.map(equalities, it -> Expressions.test(Function.SUCCEEDS, it.asked()));
        List<Expression> askerSucceeds = equalities.stream()
                .filter(it -> failures.of(turned.left(), it.asking()))
                .map(it -> Expressions.test(Function.SUCCEEDS, it.asking()))
                .toList();
        Plan asked = turned.right();
        if (!askerSucceeds.isEmpty()) {
            Expression fails = Expressions.test(Function.NOT, Expressions.and(askerSucceeds));
            succeeding.add(Expressions.test(Function.IS_NULL, new Reference(Plans.width(asked), Type.BOOLEAN)));
            asked = KeysForOuterJoins.withWhetherAny(asked, new Plan.Filter(turned.left(), fails));
        }
        Expression succeeds = Expressions.and(succeeding);
        Expression hasKey = Expressions.and(Lists.join(List.of(mark), askerSucceeds));
        Projector twice = Projector.extending(
                new Plan.Join(JoinKind.INNER, turned.left(), BOTH_MARKS, List.of(), Expression.TRUE));
        Projector marked = Projector.extending(asked);
        List<Plan.Join.Key> keys = new ArrayList<>(turned.keys());
        keys.add(new Plan.Join.Key(width, marked.add(succeeds), false));
        List<Expression> residual = new ArrayList<>();
        for (Equality equality : equalities) {
            int key = twice.add(onlyIf(hasKey, equality.asking()));
            keys.add(new Plan.Join.Key(key, marked.add(onlyIf(succeeds, equality.asked())), true));
            if (!equality.nullsMatch()) {
                residual.add(Expressions.test(
                        Function.OR,
                        Expressions.test(Function.NOT, mark),
                        Expressions.test(
                                Function.IS_NOT_NULL,
                                new Reference(key, equality.asking().type()))));
            }
        }
        int added = twice.width() - width;
        others.forEach(it -> residual.add(Expressions.remap(it, column -> column < width ? column : column + added)));
        Plan.Join pairs = new Plan.Join(JoinKind.INNER, twice.build(), marked.build(), keys, Expressions.and(residual));
        return Plans.select(Plans.turnedRound(JoinKind.SEMI, pairs), Plans.positions(0, Plans.width(turned.right())));
    }

    private Optional<Equality> equality(Expression condition, Plan askers) {
        if (!(Correlations.tried(condition).orElse(null) instanceof Call call)
                || call.function() != Function.EQUAL && call.function() != Function.NOT_DISTINCT) {
            return Optional.empty();
        }
        int width = Plans.width(askers);
        for (List<Expression> sides : List.of(call.arguments(), call.arguments().reversed())) {
            if (Expressions.readsOnly(sides.getFirst(), 0, width)
                    && Expressions.readsOnly(sides.getLast(), width, Integer.MAX_VALUE)
                    && !(failures.of(askers, sides.getFirst()) && Askers.hasRecursion(askers))) {
                return Optional.of(new Equality(
                        sides.getFirst(),
                        Expressions.remap(sides.getLast(), column -> column - width),
                        call.function() == Function.NOT_DISTINCT));
            }
        }
        return Optional.empty();
    }

    private static Expression onlyIf(Expression condition, Expression value) {
        return new Call(Function.CASE, List.of(condition, value, new Literal(null, value.type())), value.type());
    }
}
