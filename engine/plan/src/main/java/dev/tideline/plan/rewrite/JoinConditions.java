package dev.tideline.plan.rewrite;

import dev.tideline.plan.Comparison;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.estimate.Bounds;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;

/**
 * Finds the place for each condition in or above a join: on one input, as a key, or where it was. A
 * conjunct that can fail stays behind, because an input holds rows that the join would have dropped.
 */
final class JoinConditions {
    private final Bounds bounds;
    /** Has the columns that a residual sees, whatever the join's kind. */
    private final Plan.Join pairs;

    private final int leftWidth;
    private final int width;
    private final JoinKind kind;
    private final List<Expression> left = new ArrayList<>();
    private final List<Expression> right = new ArrayList<>();
    private final List<Equality> equalities = new ArrayList<>();
    private final List<Expression> residual = new ArrayList<>();
    private final List<Expression> above = new ArrayList<>();

    /** A conjunct that can fail, and that is tried first on every pair of rows from the two inputs. */
    private Expression unguarded;

    JoinConditions(Plan.Join join, List<Expression> filter, Bounds bounds) {
        this.bounds = bounds;
        this.pairs = new Plan.Join(JoinKind.INNER, join.left(), join.right(), join.keys(), Expression.TRUE);
        this.leftWidth = Plans.width(join.left());
        this.width = Plans.width(pairs);
        this.kind = withoutDoomedPadding(join.kind(), filter);
        List<Expression> matching = Expressions.conjuncts(join.residual());
        if (kind == JoinKind.INNER) {
            matching.addAll(filter);
        }
        matching.forEach(this::placeMatchCondition);
        matching.forEach(this::placeCommonPart);
        if (kind != JoinKind.INNER) {
            filter.forEach(this::placeFilter);
        }
    }

    /** Padding that the filter is sure to drop need not be made, so its wait goes too. */
    private JoinKind withoutDoomedPadding(JoinKind written, List<Expression> filter) {
        JoinKind needed = written;
        if (needed == JoinKind.FULL && Bounds.rejectsNulls(Expressions.and(filter), 0, leftWidth)) {
            needed = JoinKind.LEFT;
        }
        if (needed == JoinKind.LEFT && Bounds.rejectsNulls(Expressions.and(filter), leftWidth, width)) {
            needed = JoinKind.INNER;
        }
        return needed;
    }

    private void placeFilter(Expression conjunct) {
        // A left join drops no left row. Beneath it, an equality that can fail may be the key that a product lacks.
        boolean meetsSameRows = kind == JoinKind.LEFT && above.isEmpty() && isProduct(pairs.left());
        boolean moves =
                kind != JoinKind.FULL && onLeft(conjunct) && (meetsSameRows || !bounds.mayFail(pairs, conjunct));
        (moves ? left : above).add(conjunct);
    }

    private static boolean isProduct(Plan plan) {
        return plan instanceof Plan.Join join
                && (join.kind() == JoinKind.LEFT
                        ? isProduct(join.left())
                        : join.kind() == JoinKind.INNER && join.keys().isEmpty());
    }

    /** A row that can match nothing may be dropped early, unless the join keeps unmatched rows of that side. */
    private void placeMatchCondition(Expression conjunct) {
        if (bounds.mayFail(pairs, conjunct)) {
            unguarded = above.isEmpty() && residual.isEmpty() ? conjunct : unguarded;
            (kind == JoinKind.INNER ? above : residual).add(conjunct);
        } else if (onLeft(conjunct) && dropsUnmatchedLeft()) {
            left.add(conjunct);
        } else if (onRight(conjunct) && kind != JoinKind.FULL) {
            right.add(overRight(conjunct));
        } else if (kind == JoinKind.NOT_IN || !addEquality(conjunct)) {
            residual.add(conjunct);
        }
    }

    /** What every branch of an OR demands, the OR demands. It is often the join's key. */
    private void placeCommonPart(Expression conjunct) {
        if (conjunct instanceof Call call && call.function() == Function.OR && !onLeft(call) && !onRight(call)) {
            List<Expression> common = Expressions.conjuncts(call.arguments().getFirst());
            call.arguments().forEach(branch -> common.retainAll(Expressions.conjuncts(branch)));
            common.removeIf(part -> bounds.mayFail(pairs, part));
            common.forEach(this::placeMatchCondition);
            placeImplied(call, common, this::onLeft);
            placeImplied(call, common, this::onRight);
        }
    }

    /** If every branch demands something more of one input, that input's rows must meet one of those demands. */
    private void placeImplied(Call either, List<Expression> common, Predicate<Expression> onOneSide) {
        List<Expression> demands = new ArrayList<>();
        for (Expression branch : either.arguments()) {
            List<Expression> parts = Expressions.conjuncts(branch);
            parts.removeIf(part -> !onOneSide.test(part) || common.contains(part) || bounds.mayFail(pairs, part));
            if (parts.isEmpty()) {
                return;
            }
            demands.add(Expressions.and(parts));
        }
        placeMatchCondition(new Call(Function.OR, demands, either.type()));
    }

    private boolean addEquality(Expression conjunct) {
        return Equality.of(conjunct, leftWidth).map(equalities::add).isPresent();
    }

    List<Expression> forLeft() {
        return dropsUnmatchedLeft() ? Lists.join(left, carried(right, false, left)) : left;
    }

    List<Expression> forRight() {
        return kind == JoinKind.FULL || kind == JoinKind.NOT_IN ? right : Lists.join(right, carried(left, true, right));
    }

    /** Matching keys are equal, so what one side's key is compared with holds for the other's too. */
    private List<Expression> carried(List<Expression> conjuncts, boolean toRight, List<Expression> known) {
        List<Expression> copies = new ArrayList<>();
        for (Expression conjunct : conjuncts) {
            if (Comparison.of(conjunct).map(Comparison::subject).orElse(null) instanceof Reference subject) {
                for (Plan.Join.Key key : plainKeys()) {
                    if (subject.column() == (toRight ? key.left() : key.right())) {
                        copies.add(Expressions.remap(conjunct, _ -> toRight ? key.right() : key.left()));
                    }
                }
            }
        }
        copies.removeAll(known);
        return copies;
    }

    private List<Plan.Join.Key> plainKeys() {
        List<Plan.Join.Key> keys = new ArrayList<>(pairs.keys());
        for (Equality equality : equalities) {
            if (equality.left() instanceof Reference first && equality.right() instanceof Reference second) {
                keys.add(new Plan.Join.Key(first.column(), second.column(), equality.nullsMatch()));
            }
        }
        return keys;
    }

    /** Joins the inputs, which have had their own conditions applied. Computed keys become extra columns. */
    Plan join(Plan filteredLeft, Plan filteredRight, boolean isCareful) {
        boolean risky = !isCareful && addKeyThatCanFail();
        Projector leftSide = Projector.extending(
                risky && bounds.mayFail(pairs.left(), equalities.getFirst().left())
                        ? ifAny(filteredLeft, filteredRight)
                        : filteredLeft);
        Projector rightSide = Projector.extending(
                risky && bounds.mayFail(pairs.right(), equalities.getFirst().right())
                        ? ifAny(filteredRight, filteredLeft)
                        : filteredRight);
        List<Plan.Join.Key> keys = new ArrayList<>(pairs.keys());
        for (Equality equality : equalities) {
            keys.add(new Plan.Join.Key(
                    leftSide.add(equality.left()), rightSide.add(equality.right()), equality.nullsMatch()));
        }
        int added = leftSide.width() - leftWidth;
        IntUnaryOperator moved = column -> column < leftWidth ? column : column + added;
        Plan joined = new Plan.Join(
                kind, leftSide.build(), rightSide.build(), keys, Expressions.remap(Expressions.and(residual), moved));
        List<Integer> visible = Plans.positions(0, kind.keepsRightColumns() ? width : leftWidth);
        return Plans.filter(Plans.select(joined, Lists.map(visible, moved::applyAsInt)), above);
    }

    /**
     * The alternative is a cross product, which would try the equality on every row of each side anyway,
     * unless the other side is empty. {@link #ifAny} covers that case.
     */
    private boolean addKeyThatCanFail() {
        boolean crossProduct = equalities.isEmpty() && pairs.keys().isEmpty();
        if (unguarded == null || !crossProduct || !dropsUnmatchedLeft() || !addEquality(unguarded)) {
            return false;
        }
        // A guard that asked whether a recursion has found any rows would read them twice.
        Equality key = equalities.getFirst();
        if (Plans.readsFound(pairs.right()) && bounds.mayFail(pairs.left(), key.left())
                || Plans.readsFound(pairs.left()) && bounds.mayFail(pairs.right(), key.right())) {
            equalities.clear();
            return false;
        }
        return (kind == JoinKind.INNER ? above : residual).remove(unguarded);
    }

    private static Plan ifAny(Plan rows, Plan other) {
        return new Plan.Join(JoinKind.SEMI, rows, other, List.of(), Expression.TRUE);
    }

    private boolean dropsUnmatchedLeft() {
        return kind == JoinKind.INNER || kind == JoinKind.SEMI;
    }

    private boolean onLeft(Expression expression) {
        return Expressions.readsOnly(expression, 0, leftWidth);
    }

    private boolean onRight(Expression expression) {
        return Expressions.readsOnly(expression, leftWidth, width);
    }

    private Expression overRight(Expression expression) {
        return Expressions.remap(expression, column -> column - leftWidth);
    }
}
