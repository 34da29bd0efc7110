package dev.tideline.plan.rewrite;

import dev.tideline.columns.Cancellation;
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
import dev.tideline.plan.estimate.Bounds;
import dev.tideline.plan.estimate.Estimates;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;

/**
 * An outer or anti join on an equality that can fail, such as {@code a.code::int = b.k}, would try all pairs. This makes it
 * a hash join. All pairs work out a row's key if the row meets its guards, and some row of the other input meets its own.
 * So does this, and gives the other rows NULL for a key: they match nothing, but may have to be kept.
 */
record KeysForOuterJoins(Bounds bounds, Estimates estimates) {
    private static final Set<JoinKind> KINDS = EnumSet.of(JoinKind.LEFT, JoinKind.FULL, JoinKind.ANTI);

    /** The copy that asks for any row may hold earlier copies, so a chain of joins could double the plan with each. */
    private static final int MOST_READS_COPIED = 32;

    /** Asking the other input for a row reads it again, and waits for all of it. So few rows had better try all pairs. */
    private static final int FEW_ROWS = 1000;

    /**
     * A join's conditions that read only one input.
     *
     * @param safe cannot fail, so they may be tried first
     * @param risky can fail, and are written before the equality
     */
    private record Guards(List<Expression> safe, List<Expression> risky) {}

    /** An input, with expressions over its own columns. */
    private record Side(Plan rows, Guards guards, Expression key) {}

    private record Keyed(Plan rows, int key) {}

    Plan apply(Plan plan) {
        return apply(plan, false);
    }

    /** @param mayStopEarly whether a LIMIT above may be met before the plan has read all its input */
    private Plan apply(Plan plan, boolean mayStopEarly) {
        Cancellation.check();
        boolean readsAll = plan instanceof Plan.Sort
                || plan instanceof Plan.Grouped grouped && !grouped.calls().isEmpty();
        boolean inputsMayStopEarly = plan instanceof Plan.Limit || mayStopEarly && !readsAll;
        return withKeys(Plans.mapInputs(plan, input -> apply(input, inputsMayStopEarly)), mayStopEarly);
    }

    private Plan withKeys(Plan step, boolean mayStopEarly) {
        if (!(step instanceof Plan.Join join && triesAllPairs(join))) {
            return step;
        }
        int leftWidth = Plans.width(join.left());
        Plan pairs = new Plan.Join(JoinKind.INNER, join.left(), join.right(), List.of(), Expression.TRUE);
        Guards guards = new Guards(new ArrayList<>(), new ArrayList<>());
        List<Expression> others = new ArrayList<>();
        for (Expression conjunct : Expressions.conjuncts(join.residual())) {
            boolean readsOneInput = onLeft(conjunct, leftWidth) || onRight(conjunct, leftWidth);
            if (readsOneInput && !bounds.mayFail(pairs, conjunct)) {
                guards.safe().add(conjunct);
            } else {
                (readsOneInput && others.isEmpty() ? guards.risky() : others).add(conjunct);
            }
        }
        // A condition on both inputs that came before the equality might be its guard too.
        if (others.isEmpty()
                || !(others.removeFirst() instanceof Call equality)
                || equality.function() != Function.EQUAL && equality.function() != Function.NOT_DISTINCT) {
            return step;
        }
        for (List<Expression> keys :
                List.of(equality.arguments(), equality.arguments().reversed())) {
            if (onLeft(keys.getFirst(), leftWidth) && onRight(keys.getLast(), leftWidth)) {
                Side left = side(join.left(), 0, guards, keys.getFirst());
                Side right = side(join.right(), leftWidth, guards, keys.getLast());
                Optional<Keyed> first = keyed(left, right, mayStopEarly);
                Optional<Keyed> second = keyed(right, left, mayStopEarly);
                List<Expression> residual = Lists.join(Lists.join(guards.safe(), guards.risky()), others);
                return first.isEmpty() || second.isEmpty()
                        ? step
                        : hashed(
                                join,
                                first.get(),
                                second.get(),
                                equality.function() == Function.NOT_DISTINCT,
                                residual);
            }
        }
        return step;
    }

    private static boolean triesAllPairs(Plan.Join join) {
        return KINDS.contains(join.kind())
                && join.keys().isEmpty()
                && !join.mayBeACheck()
                && join.inputs().stream().noneMatch(Plans::hasAtMostOneRow)
                && !Plans.readsFound(join);
    }

    private static Plan hashed(Plan.Join join, Keyed left, Keyed right, boolean nullsMatch, List<Expression> residual) {
        int leftWidth = Plans.width(join.left());
        int added = Plans.width(left.rows()) - leftWidth;
        IntUnaryOperator moved = column -> column < leftWidth ? column : column + added;
        Plan joined = new Plan.Join(
                join.kind(),
                left.rows(),
                right.rows(),
                List.of(new Plan.Join.Key(left.key(), right.key(), nullsMatch)),
                Expressions.remap(Expressions.and(residual), moved));
        return Plans.select(joined, Lists.map(Plans.positions(0, Plans.width(join)), moved::applyAsInt));
    }

    /** @param from where the input's columns start in a pair */
    private static Side side(Plan rows, int from, Guards guards, Expression key) {
        UnaryOperator<List<Expression>> own = all -> all.stream()
                .filter(guard -> Expressions.readsOnly(guard, from, from + Plans.width(rows)))
                .map(guard -> Expressions.remap(guard, column -> column - from))
                .toList();
        return new Side(
                rows,
                new Guards(own.apply(guards.safe()), own.apply(guards.risky())),
                Expressions.remap(key, column -> column - from));
    }

    /** Empty if the key can fail, and the other input would have to be read again, but that is not safe or does not pay. */
    private Optional<Keyed> keyed(Side side, Side other, boolean mayStopEarly) {
        if (!bounds.mayFail(side.rows(), side.key())) {
            return Optional.of(withKey(side.rows(), side.key()));
        }
        Plan any = PruneColumns.apply(Plans.select(
                emptyAlike(Plans.filter(other.rows(), other.guards().safe())), List.of()));
        if (!other.guards().risky().isEmpty()) {
            return Optional.empty();
        }
        if (surelyHasARow(any)) {
            return Optional.of(withGuardedKey(side.rows(), side, List.of()));
        }
        if (mayStopEarly
                || estimates.rows(side.rows()) <= FEW_ROWS
                || !Plans.hasOneAnswer(any)
                || Askers.hasRecursion(any)
                || Askers.reads(any) > MOST_READS_COPIED) {
            return Optional.empty();
        }
        Expression mark = new Reference(Plans.width(side.rows()), Type.BOOLEAN);
        return Optional.of(withGuardedKey(withWhetherAny(side.rows(), any), side, List.of(mark)));
    }

    private boolean surelyHasARow(Plan plan) {
        return switch (emptyAlike(plan)) {
            case Plan.Scan scan ->
                Bounds.statistics(bounds.snapshot(), scan)
                        .filter(table -> table.rows() > 0)
                        .isPresent();
            case Plan.Rows listed -> !listed.rows().isEmpty();
            default -> false;
        };
    }

    /** @param marks further guards, which read the columns that {@code rows} adds to the side's own */
    private static Keyed withGuardedKey(Plan rows, Side side, List<Expression> marks) {
        List<Expression> guards = Lists.join(
                Lists.join(side.guards().safe(), marks), side.guards().risky());
        if (guards.isEmpty()) {
            return withKey(rows, side.key());
        }
        // An AND that is worked out as a value goes on past a NULL.
        Expression isTried = Expressions.and(Lists.map(guards, guard -> Expressions.test(Function.IS_TRUE, guard)));
        Type type = side.key().type();
        return withKey(rows, new Call(Function.CASE, List.of(isTried, side.key(), new Literal(null, type)), type));
    }

    /** The rows, with a last column that is true if the other plan has any row, and otherwise NULL. */
    static Plan withWhetherAny(Plan rows, Plan other) {
        Plan mark = new Plan.Project(
                new Plan.Limit(Plans.select(other, List.of()), 0, 1),
                List.of(Expression.TRUE),
                List.of(new Column("any", Type.BOOLEAN, false)));
        return new Plan.Join(JoinKind.LEFT, rows, mark, List.of(), Expression.TRUE);
    }

    private static Keyed withKey(Plan rows, Expression key) {
        Projector projector = Projector.extending(rows);
        int column = projector.add(key);
        return new Keyed(projector.build(), column);
    }

    /** A cheaper plan that has a row if and only if this one has. */
    private static Plan emptyAlike(Plan plan) {
        boolean followsFirstInput = switch (plan) {
            case Plan.Project _, Plan.Window _, Plan.Recursion _ -> true;
            case Plan.Aggregate groups -> !groups.keys().isEmpty();
            case Plan.Sort sort -> sort.limit() > 0;
            case Plan.Limit limit -> limit.offset() == 0 && limit.count() > 0;
            case Plan.Join join -> join.kind() == JoinKind.LEFT;
            default -> false;
        };
        return followsFirstInput ? emptyAlike(plan.inputs().getFirst()) : plan;
    }

    private static boolean onLeft(Expression expression, int leftWidth) {
        return Expressions.readsOnly(expression, 0, leftWidth);
    }

    private static boolean onRight(Expression expression, int leftWidth) {
        return !onLeft(expression, leftWidth) && Expressions.readsOnly(expression, leftWidth, Integer.MAX_VALUE);
    }
}
