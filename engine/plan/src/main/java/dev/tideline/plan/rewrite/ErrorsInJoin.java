package dev.tideline.plan.rewrite;

import static dev.tideline.plan.rewrite.HiddenErrors.NONE;
import static dev.tideline.plan.rewrite.HiddenErrors.checked;
import static dev.tideline.plan.rewrite.HiddenErrors.firstOf;
import static dev.tideline.plan.rewrite.HiddenErrors.isAbsent;
import static dev.tideline.plan.rewrite.HiddenErrors.isPresent;
import static dev.tideline.plan.rewrite.HiddenErrors.onlyIf;

import dev.tideline.columns.Column;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.estimate.Bounds;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * A join of rows with {@link HiddenErrors}. A pair whose condition fails is kept, and is doubtful.
 *
 * <p>An unknown key might equal any other, which hashing cannot find. So such rows match nothing in the join itself, and
 * a {@link DoubtfulMatch} first marks the rows that would have been in such a pair. The join keeps those.
 */
final class ErrorsInJoin {
    /** An input that is read again may hold earlier copies, so the plan could double with each join. */
    private static final int MOST_READS_COPIED = 64;

    private final Plan.Join join;
    private final JoinKind kind;
    private final int leftWidth;
    private final boolean isLookup;

    /** Whether the query needs every pair, so that a condition may raise its error at once. */
    private final boolean raises;

    private final Bounds bounds;
    private final UnaryOperator<Plan> repeatable;

    /** Over the original's pairs. */
    private final List<Expression> conditions;

    /** Over the two plans, as are the marks below. */
    private final List<Equality> hashed = new ArrayList<>();

    private HiddenErrors left;
    private HiddenErrors right;
    private Expression leftKeyError = NONE;
    private Expression rightKeyError = NONE;
    private Expression leftMark = NONE;
    private Expression rightMark = NONE;

    /** Whether each left row still comes out exactly once. */
    private boolean keepsLeftRows;

    ErrorsInJoin(
            Plan.Join join,
            HiddenErrors left,
            HiddenErrors right,
            boolean raises,
            Bounds bounds,
            UnaryOperator<Plan> repeatable) {
        this.join = join;
        this.kind = join.kind();
        this.leftWidth = left.width();
        this.isLookup = UniqueKeys.isLookup(join);
        this.left = left;
        this.right = right;
        this.raises = raises;
        this.bounds = bounds;
        this.repeatable = repeatable;
        this.conditions = Lists.join(Equality.keysOf(join), Expressions.conjuncts(join.residual()));
    }

    /** A second copy of a recursion might never end. */
    static boolean mayBeCopied(Plan plan) {
        return !Plans.hasRecursion(plan) && !Plans.readsFound(plan) && reads(plan) <= MOST_READS_COPIED;
    }

    private static long reads(Plan plan) {
        return Math.max(1, plan.inputs().stream().mapToLong(ErrorsInJoin::reads).sum());
    }

    HiddenErrors rows() {
        if (kind == JoinKind.NOT_IN) {
            return notIn();
        }
        List<Expression> risky = keysThatMayFail();
        // In a recursion's step, only these two kinds are sure not to test a value that USING KEY improves.
        boolean canMark = kind != JoinKind.FULL
                && (kind == JoinKind.LEFT || kind == JoinKind.ANTI || !Plans.readsFound(join))
                && mayBeCopied(right.plan())
                && (kind != JoinKind.INNER || mayBeCopied(left.plan()) || !failsOnRight(risky));
        if (!risky.isEmpty() && !canMark) {
            if (equalities(false).isEmpty() || !FailingSteps.isSubquery(join)) {
                raiseErrorsOfKeys();
            }
            risky = List.of();
        }
        keepsLeftRows = isLookup && UniqueKeys.matchOnce(Lists.join(equalities(false), risky), join);
        if (!risky.isEmpty()) {
            hash(risky);
        }
        return kind.keepsRightColumns() ? pairs() : leftRows();
    }

    /** Those that are worth hashing, and that the usual rewrites would not hash, or only in the hope that none fails. */
    private List<Expression> keysThatMayFail() {
        List<Expression> safe = equalities(false);
        List<Expression> risky = equalities(true);
        if (risky.isEmpty() || UniqueKeys.matchOnce(safe, join) || Plans.hasAtMostOneRow(join.right())) {
            return List.of();
        }
        if (isLookup) {
            return risky;
        }
        List<Expression> columns = risky.stream()
                .filter(conditions.subList(0, join.keys().size())::contains)
                .toList();
        if (!safe.isEmpty() || columns.size() > 1 || (!columns.isEmpty() && !mayBeCopied(join))) {
            return columns;
        }
        // A marked row knows nothing of its partner, which may be what tells whether an outer row asks for it.
        if (kind == JoinKind.INNER
                && !raises
                && !conditions.stream().allMatch(it -> risky.contains(it) || leavesOnePartner(it))) {
            return List.of();
        }
        boolean dropsUnmatched = kind == JoinKind.INNER || kind == JoinKind.SEMI;
        boolean isHashedAnyway = dropsUnmatched
                ? conditions.getFirst().equals(risky.getFirst())
                : !left.hasAny() && !right.hasAny() && new KeysThatCanFail(bounds, false).appliesTo(join);
        return raises && isHashedAnyway && !mayHaveOvertakenAKey() ? List.of() : risky.subList(0, 1);
    }

    /** A condition that only reads a hidden error seemed safe when filters were pushed, and so went ahead of those that can fail. */
    private boolean mayHaveOvertakenAKey() {
        HiddenErrors pairs = left.beside(right);
        List<Expression> risky = equalities(true);
        return !risky.isEmpty()
                && conditions.subList(0, conditions.indexOf(risky.getLast())).stream()
                        .anyMatch(it -> !pairs.errorIn(Lists.of(Expressions.columnsUsed(it)))
                                .equals(NONE));
    }

    private List<Expression> raisingTests() {
        HiddenErrors pairs = left.beside(right);
        List<Expression> first = mayHaveOvertakenAKey() ? equalities(true) : List.of();
        return Lists.join(
                Lists.join(keyTests(), Lists.map(first, key -> pairs.possibly(key, bounds))),
                Lists.map(conditions, pairs::read));
    }

    private List<Expression> equalities(boolean thatMayFail) {
        HiddenErrors pairs = left.beside(right);
        return conditions.stream()
                .filter(it -> Equality.of(it, leftWidth).isPresent() && pairs.mayFail(it, bounds) == thatMayFail)
                .toList();
    }

    private List<Equality> sidesOf(List<Expression> keys) {
        return Lists.map(keys, key -> Equality.of(key, leftWidth).orElseThrow());
    }

    private boolean failsOnRight(List<Expression> keys) {
        return sidesOf(keys).stream().anyMatch(key -> right.mayFail(key.right(), bounds));
    }

    private void raiseErrorsOfKeys() {
        left = left.known(
                HideErrors.setOf(Lists.map(join.keys(), Plan.Join.Key::left)),
                join.left().columns());
        right = right.known(
                HideErrors.setOf(Lists.map(join.keys(), Plan.Join.Key::right)),
                join.right().columns());
    }

    private void hash(List<Expression> risky) {
        List<Equality> keys = sidesOf(risky);
        for (Equality key : keys) {
            left = left.plus(left.valueOf(key.left(), bounds), "key");
            right = right.plus(right.valueOf(key.right(), bounds), "key");
            hashed.add(new Equality(left.lastColumn(), right.lastColumn(), key.nullsMatch()));
        }
        leftKeyError = firstOf(Lists.map(keys, key -> left.errorOf(key.left(), bounds)));
        rightKeyError = firstOf(Lists.map(keys, key -> right.errorOf(key.right(), bounds)));
        List<Expression> all = List.copyOf(conditions);
        conditions.removeAll(risky);
        // Of several keys, one may guard another.
        List<Expression> guards = keys.size() > 1 ? all : conditions;
        keepsLeftRows &= keys.size() <= 2 && conditions.stream().allMatch(this::leavesOnePartner);
        right = right.over(repeatable.apply(right.plan()));
        if (kind == JoinKind.INNER && !rightKeyError.equals(NONE)) {
            left = left.over(repeatable.apply(left.plan()));
        }
        HiddenErrors unmarkedLeft = left;
        DoubtfulMatch match = new DoubtfulMatch(bounds, raises);
        if (keepsLeftRows) {
            markEachWay(keys, List.of(), NONE, NONE);
            return;
        }
        if (!leftKeyError.equals(NONE)) {
            markLeft(match.ofOwnKey(left, leftKeyError, right, guards));
        }
        if (!rightKeyError.equals(NONE) && kind != JoinKind.INNER) {
            markLeft(match.ofOtherRow(left, right, rightKeyError, guards));
        } else if (!rightKeyError.equals(NONE)) {
            IntUnaryOperator turned = column -> column < leftWidth ? column + right.width() : column - leftWidth;
            right = match.ofOwnKey(
                    right, rightKeyError, unmarkedLeft, Lists.map(guards, guard -> Expressions.remap(guard, turned)));
            rightMark = right.lastColumn();
        }
    }

    /**
     * Each key is equal, or fails on the left, or fails on the right. For one such choice a row has at most one partner.
     *
     * @param chosen makes the tests of the keys so far, once it is known how wide the left rows have become
     */
    private void markEachWay(
            List<Equality> keys, List<Supplier<Expression>> chosen, Expression own, Expression others) {
        if (chosen.size() == keys.size()) {
            Expression error = others.equals(NONE) ? own : moved(others);
            if (!error.equals(NONE)) {
                markLeft(new DoubtfulMatch(bounds, false)
                        .passing(left, right, Lists.map(chosen, Supplier::get), conditions, error));
            }
            return;
        }
        Equality values = hashed.get(chosen.size());
        Expression onLeft = left.errorOf(keys.get(chosen.size()).left(), bounds);
        Expression onRight = right.errorOf(keys.get(chosen.size()).right(), bounds);
        Supplier<Expression> equal = () -> Expressions.and(
                List.of(values.overPair(Plans.width(left.plan())), isAbsent(onLeft), isAbsent(moved(onRight))));
        markEachWay(keys, Lists.join(chosen, List.of(equal)), own, others);
        if (!onLeft.equals(NONE)) {
            markEachWay(keys, Lists.join(chosen, List.of(() -> isPresent(onLeft))), onLeft, others);
        }
        if (!onRight.equals(NONE)) {
            markEachWay(keys, Lists.join(chosen, List.of(() -> isPresent(moved(onRight)))), own, onRight);
        }
    }

    private boolean leavesOnePartner(Expression condition) {
        return Expressions.readsOnly(condition, 0, leftWidth)
                || Expressions.readsOnly(condition, leftWidth, Integer.MAX_VALUE)
                || Equality.of(condition, leftWidth).map(Equality::right).orElse(null) instanceof Reference;
    }

    private void markLeft(HiddenErrors marked) {
        left = marked;
        leftMark = firstOf(leftMark, marked.lastColumn());
    }

    private HiddenErrors pairs() {
        boolean keepsMarked = kind == JoinKind.INNER && !hashed.isEmpty();
        JoinKind made = !keepsMarked ? kind : rightMark.equals(NONE) ? JoinKind.LEFT : JoinKind.FULL;
        List<Expression> sidesFound = new ArrayList<>();
        if (made == JoinKind.FULL) {
            left = left.plus(Expression.TRUE, "matched");
            sidesFound.add(left.lastColumn());
        }
        if (made != JoinKind.INNER) {
            right = right.plus(Expression.TRUE, "matched");
            sidesFound.add(moved(right.lastColumn()));
        }
        Expression matched = Expressions.and(sidesFound);
        HiddenErrors pairs = left.beside(right);
        HiddenErrors joined = pairs.over(joined(made, right.plan(), raises ? raisingTests() : tests(Expression.TRUE)));
        Expression pairError = raises ? NONE : firstOf(Lists.map(conditions, it -> pairs.errorOf(it, bounds)));
        Expression marks = firstOf(leftMark, moved(rightMark));
        if (keepsMarked) {
            joined = joined.where(Expressions.test(Function.OR, matched, isPresent(marks)));
        }
        // A doubtful pair of an outer join also stands for the padded row that may take its place.
        Expression leftUnknown = kind == JoinKind.FULL ? firstOf(left.rowError(), pairError) : NONE;
        Expression rightUnknown = kind == JoinKind.INNER ? NONE : firstOf(moved(right.rowError()), pairError);
        joined = joined.unknownIf(firstOf(moved(rightMark), onlyIf(matched, leftUnknown)), column -> column < leftWidth)
                .unknownIf(firstOf(leftMark, onlyIf(matched, rightUnknown)), column -> column >= leftWidth);
        return keepsLeftRows
                ? new HiddenErrors(joined.plan(), joined.values(), joined.errors(), left.rowError())
                : joined.doubtfulIf(firstOf(marks, onlyIf(matched, pairError)));
    }

    /** Of a semi or anti join, whose pairs are never seen. */
    private HiddenErrors leftRows() {
        boolean mayFail = !right.rowError().equals(NONE)
                || conditions.stream().anyMatch(it -> left.beside(right).mayFail(it, bounds));
        boolean defers = mayFail && !raises && mayBeCopied(right.plan());
        if (defers) {
            right = right.over(repeatable.apply(right.plan()));
            markLeft(new DoubtfulMatch(bounds, false).ofPair(left, right, keyTests(), conditions));
        }
        List<Expression> tests = defers ? tests(Expression.FALSE) : raisingTests();
        Expression rowError = moved(right.rowError());
        tests.add(defers ? isAbsent(rowError) : checked(rowError, Expression.TRUE));
        Plan joined = kind == JoinKind.ANTI || leftMark.equals(NONE)
                ? joined(kind, right.plan(), Lists.join(List.of(isAbsent(leftMark)), tests))
                : semiKeepingMarked(tests);
        return left.over(joined).doubtfulIf(leftMark);
    }

    /** Marked rows match one more right row, which is all NULL. */
    private Plan semiKeepingMarked(List<Expression> tests) {
        HiddenErrors real = right.plus(Expression.TRUE, "real");
        List<Column> columns = Lists.map(real.plan().columns(), Column::orNull);
        List<Object> extra = new ArrayList<>(Collections.nCopies(columns.size() - 1, null));
        extra.add(0L);
        Plan both = new Plan.Union(List.of(real.plan(), new Plan.Rows(columns, List.of(extra))), columns);
        int width = Plans.width(left.plan());
        List<Expression> all = new ArrayList<>();
        all.add(new Equality(isAbsent(leftMark), real.lastColumn(), false).overPair(width));
        for (Expression test : tests) {
            Equality.of(test, width)
                    .filter(key -> key.left() instanceof Reference && key.right() instanceof Reference)
                    .map(key -> new Equality(onlyIf(isAbsent(leftMark), key.left()), key.right(), true))
                    .ifPresent(key -> all.add(key.overPair(width)));
        }
        Expressions.conjuncts(Expressions.and(tests))
                .forEach(test -> all.add(Expressions.test(Function.OR, isPresent(leftMark), test)));
        return joined(JoinKind.SEMI, both, all);
    }

    /** An error anywhere on the right bears on every left row, as a NULL does. */
    private HiddenErrors notIn() {
        Plan.Join.Key key = join.keys().getFirst();
        if (!mayBeCopied(right.plan())) {
            right = right.certain();
            raiseErrorsOfKeys();
        }
        Expression own = left.errors().get(key.left());
        Expression others = firstOf(right.rowError(), right.errors().get(key.right()));
        DoubtfulMatch match = new DoubtfulMatch(bounds, raises);
        if (!own.equals(NONE)) {
            markLeft(match.ofOwnKey(left, own, right, List.of()));
        }
        if (!others.equals(NONE)) {
            right = right.over(repeatable.apply(right.plan()));
            markLeft(match.ofOtherRow(left, right, others, List.of()));
        }
        return left.over(new Plan.Join(kind, left.plan(), right.plan(), join.keys(), isAbsent(leftMark)))
                .doubtfulIf(leftMark);
    }

    private List<Expression> tests(Expression ifItFails) {
        HiddenErrors pairs = left.beside(right);
        return Lists.join(keyTests(), Lists.map(conditions, it -> pairs.orElse(it, ifItFails, bounds)));
    }

    private List<Expression> keyTests() {
        int width = Plans.width(left.plan());
        return Lists.join(
                Lists.map(hashed, key -> key.overPair(width)),
                List.of(isAbsent(leftKeyError), isAbsent(moved(rightKeyError))));
    }

    private Plan joined(JoinKind made, Plan other, List<Expression> tests) {
        return new Plan.Join(
                made, left.plan(), other, List.of(), Expressions.and(Expressions.conjuncts(Expressions.and(tests))));
    }

    private Expression moved(Expression overRight) {
        int width = Plans.width(left.plan());
        return Expressions.remap(overRight, column -> column + width);
    }
}
