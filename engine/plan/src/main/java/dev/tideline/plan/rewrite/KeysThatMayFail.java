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
 * row from all such keys.
 */
record KeysThatMayFail(FailingSteps failures) {
    private static final Plan BOTH_MARKS =
            new Plan.Rows(List.of(new Column("succeeds", Type.BOOLEAN, false)), List.of(List.of(1L), List.of(0L)));

    /** Each side is over its own input's columns. */
    private record Equality(Expression asking, Expression asked, boolean nullsMatch) {}

    /**
     * Whether it is {@link Correlations#orFails} of an equality that only the asked side can make fail.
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
        for (Expression condition : Expressions.conjuncts(turned.residual())) {
            equality(condition, askers).ifPresentOrElse(equalities::add, () -> others.add(condition));
        }
        return equalities.isEmpty() ? step : hashed(turned, equalities, others);
    }

    private static Plan hashed(Plan.Join turned, List<Equality> equalities, List<Expression> others) {
        int width = Plans.width(turned.left());
        Expression mark = new Reference(width, Type.BOOLEAN);
        Expression succeeds =
                Expressions.and(Lists.map(equalities, it -> Expressions.test(Function.SUCCEEDS, it.asked())));
        Projector twice = Projector.extending(
                new Plan.Join(JoinKind.INNER, turned.left(), BOTH_MARKS, List.of(), Expression.TRUE));
        Projector marked = Projector.extending(turned.right());
        List<Plan.Join.Key> keys = new ArrayList<>(turned.keys());
        keys.add(new Plan.Join.Key(width, marked.add(succeeds), false));
        List<Expression> residual = new ArrayList<>();
        for (Equality equality : equalities) {
            keys.add(new Plan.Join.Key(
                    twice.add(onlyIf(mark, equality.asking())), marked.add(onlyIf(succeeds, equality.asked())), true));
            if (!equality.nullsMatch()) {
                residual.add(Expressions.test(
                        Function.OR,
                        Expressions.test(Function.NOT, mark),
                        Expressions.test(Function.IS_NOT_NULL, equality.asking())));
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
                    && !failures.of(askers, sides.getFirst())) {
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
