package dev.tideline.plan.rewrite;

import static dev.tideline.plan.rewrite.HiddenErrors.NONE;
import static dev.tideline.plan.rewrite.HiddenErrors.firstOf;
import static dev.tideline.plan.rewrite.HiddenErrors.isAbsent;
import static dev.tideline.plan.rewrite.HiddenErrors.isPresent;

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
import dev.tideline.plan.RankLimit;
import dev.tideline.plan.SortKey;
import dev.tideline.plan.WindowCall;
import dev.tideline.plan.estimate.Bounds;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** Makes a plan carry its errors as {@linkplain HiddenErrors values}, up to the step at which a row needs them. */
final class HideErrors {
    /** What the steps above will do with a step's rows. */
    private enum Use {
        /** They are the query's own rows, so a doubtful one is an error. Their values may still go unread. */
        NEEDED,
        /** They are a subquery's, and an outer row may or may not ask for them. */
        OFFERED,
        /** Likewise, and a join counts on finding each key once. */
        LOOKED_UP,
        /** Likewise, and only the first of each of a window's partitions is kept. */
        FIRST_KEPT,
        /** Likewise, and an OFFSET counts them. */
        COUNTED
    }

    private final Bounds bounds;
    private final FailingSteps failures;
    private final UnaryOperator<Plan> repeatable;
    private boolean sparesAny;

    private HideErrors(Bounds bounds, UnaryOperator<Plan> repeatable) {
        this.bounds = bounds;
        this.failures = new FailingSteps(bounds);
        this.repeatable = repeatable;
    }

    /** Empty if no join or window would be spared an error. The plan must have had its filters pushed and its columns pruned. */
    static Optional<Plan> in(Plan plan, Bounds bounds, UnaryOperator<Plan> repeatable) {
        HideErrors pass = new HideErrors(bounds, repeatable);
        Plan hiding = pass.raisingAll(plan);
        return pass.sparesAny ? Optional.of(hiding) : Optional.empty();
    }

    private Plan raisingAll(Plan step) {
        return rows(step, Use.NEEDED, setOf(Plans.positions(0, Plans.width(step))))
                .plan();
    }

    private HiddenErrors rows(Plan step, Use use) {
        return rows(step, use, new BitSet());
    }

    /** Of needed rows, the given columns are sure to be read. */
    private HiddenErrors rows(Plan step, Use use, BitSet read) {
        HiddenErrors rows = doubtfulRows(step, use, read);
        return use == Use.NEEDED ? rows.certain().known(read, step.columns()) : rows;
    }

    private HiddenErrors doubtfulRows(Plan step, Use use, BitSet read) {
        if (!failures.within(step)) {
            return HiddenErrors.none(step);
        }
        if (use == Use.COUNTED && !(step instanceof Plan.Project || step instanceof Plan.Sort)) {
            return rows(step, Use.NEEDED);
        }
        Use plain = use == Use.NEEDED ? use : Use.OFFERED;
        HiddenErrors rows = switch (step) {
            case Plan.Project project -> project(project, use, read);
            case Plan.Filter filter -> filter(filter, use);
            case Plan.Join join -> join(join, plain);
            case Plan.Having having -> doubtfulRows(filtered(having), use, read);
            case Plan.Aggregate _, Plan.SetOperation _, Plan.Recursion _
            when use == Use.NEEDED -> HiddenErrors.none(Plans.mapInputs(step, this::raisingAll));
            case Plan.Aggregate groups ->
                ErrorsInGroups.of(groups, rows(groups.input(), plain), use == Use.LOOKED_UP, bounds);
            case Plan.Window window -> window(window, use);
            case Plan.Sort sort -> sort(sort, use, read);
            case Plan.Limit limit -> {
                HiddenErrors input = rows(limit.input(), limit.offset() > 0 && use != Use.NEEDED ? Use.COUNTED : plain);
                yield chosen(input.over(Plans.withInputs(limit, List.of(input.plan()))));
            }
            case Plan.Union union ->
                HiddenErrors.union(Lists.map(union.inputs(), branch -> rows(branch, plain, read)), union.columns());
            case Plan.Unnest unnest -> unnest(unnest, plain);
            case Plan.SetOperation operation -> setOperation(operation);
            case Plan.Recursion recursion -> recursion(recursion);
            case Plan.Leaf _ -> HiddenErrors.none(step);
        };
        return rows.stored(step.columns());
    }

    private HiddenErrors project(Plan.Project project, Use use, BitSet read) {
        List<Expression> written = project.expressions();
        BitSet readBeneath = new BitSet();
        for (int column : Lists.of(read)) {
            if (written.get(column) instanceof Reference copy) {
                readBeneath.set(copy.column());
            }
        }
        HiddenErrors input = doubtfulRows(project.input(), use, readBeneath);
        // The proof that USING KEY improves goes by the formulas of its step.
        boolean isInAStep = use == Use.NEEDED && Plans.readsFound(project);
        List<Expression> values = new ArrayList<>();
        List<Expression> errors = new ArrayList<>();
        for (Expression value : written) {
            boolean raises = (use == Use.NEEDED && read.get(values.size())) || (isInAStep && value instanceof Call);
            // Ties are settled by such a call, which the usual plan cannot reach past the error.
            sparesAny |= value instanceof Call call && call.function() == Function.ERROR_OF && input.hasAny();
            values.add(raises ? input.read(value) : input.valueOf(value, bounds));
            errors.add(raises ? NONE : input.errorOf(value, bounds));
        }
        return new HiddenErrors(input.plan(), values, errors, input.rowError());
    }

    private HiddenErrors filter(Plan.Filter filter, Use use) {
        Plan.Project between = Projector.view(filter.input());
        if (between.input() instanceof Plan.Join join
                && join.kind() == JoinKind.INNER
                && Projector.onlyCopies(between)) {
            Expression whole = Expressions.and(
                    List.of(join.residual(), Expressions.substitute(filter.condition(), between.expressions())));
            Plan joined = new Plan.Join(JoinKind.INNER, join.left(), join.right(), join.keys(), whole);
            return doubtfulRows(Plans.withInputs(between, List.of(joined)), use, new BitSet());
        }
        if (use == Use.NEEDED) {
            HiddenErrors input = doubtfulRows(filter.input(), use, new BitSet());
            return input.where(input.read(filter.condition()));
        }
        boolean keepsFirst = RankLimit.of(filter)
                .filter(limit ->
                        limit.most() == 1 && limit.window().calls().stream().allMatch(WindowCall::tellsPeersApart))
                .isPresent();
        HiddenErrors input =
                rows(filter.input(), keepsFirst ? Use.FIRST_KEPT : use == Use.LOOKED_UP ? use : Use.OFFERED);
        List<Expression> conjuncts = Expressions.conjuncts(filter.condition());
        return input.where(Expressions.and(Lists.map(conjuncts, conjunct -> input.possibly(conjunct, bounds))))
                .doubtfulIf(firstOf(Lists.map(conjuncts, conjunct -> input.errorOf(conjunct, bounds))));
    }

    private HiddenErrors join(Plan.Join join, Use use) {
        boolean isLookup = UniqueKeys.isLookup(join);
        // As in PostgreSQL, a recursion that is joined is worked out in full.
        boolean needsRight = use == Use.NEEDED
                && (join.kind() == JoinKind.FULL
                        || (join.kind().keepsRightColumns()
                                && !isLookup
                                && Plans.hasRecursion(join.right())
                                && !FailingSteps.isSubquery(join)));
        HiddenErrors left =
                rows(join.left(), use, setOf(isLookup ? List.of() : Lists.map(join.keys(), Plan.Join.Key::left)));
        HiddenErrors right = needsRight
                ? rows(join.right(), use, setOf(Lists.map(join.keys(), Plan.Join.Key::right)))
                : rows(join.right(), isLookup ? Use.LOOKED_UP : Use.OFFERED);
        HiddenErrors joined =
                new ErrorsInJoin(join, left, right, use == Use.NEEDED && !isLookup, bounds, repeatable).rows();
        sparesAny |= left.hasAny() || right.hasAny() || joined.hasAny();
        return joined;
    }

    private HiddenErrors window(Plan.Window window, Use use) {
        BitSet read = new BitSet();
        new Plan.Window(window.input(), window.partition(), window.order(), List.of(), window.calls())
                .remap(window.input(), column -> {
                    read.set(column);
                    return column;
                });
        HiddenErrors input = use == Use.NEEDED ? rows(window.input(), use, read) : rows(window.input(), Use.OFFERED);
        sparesAny |= input.hasAny();
        return switch (use) {
            case NEEDED -> ErrorsInWindow.raising(window, input);
            case FIRST_KEPT -> ErrorsInWindow.ofFirstRows(window, input);
            case OFFERED, LOOKED_UP, COUNTED -> ErrorsInWindow.of(window, input, bounds);
        };
    }

    /** A row whose place is unknown comes first, so that no LIMIT passes over it. */
    private HiddenErrors sort(Plan.Sort sort, Use use, BitSet read) {
        List<Integer> keys = Lists.map(sort.keys(), SortKey::column);
        boolean keepsAll = sort.limit() == Plan.Sort.ALL;
        HiddenErrors input = use == Use.NEEDED
                ? rows(sort.input(), use, setOf(keepsAll ? Lists.join(keys, Lists.of(read)) : keys))
                : rows(sort.input(), Use.OFFERED);
        Expression misplaced = input.errorIn(keys);
        List<SortKey> order = new ArrayList<>(sort.keys());
        input = input.doubtfulIf(misplaced);
        if (use == Use.COUNTED) {
            input = ErrorsInWindow.allDoubtfulIfAny(input);
        } else if (!misplaced.equals(NONE)) {
            input = input.plus(misplaced, "error");
            order.addFirst(new SortKey(input.lastColumn().column(), false, false));
        }
        HiddenErrors sorted = input.over(new Plan.Sort(input.plan(), order, sort.limit()));
        return keepsAll ? sorted : chosen(sorted);
    }

    /** A doubtful row that a LIMIT takes also stands for the row whose place it has taken. */
    private static HiddenErrors chosen(HiddenErrors rows) {
        return rows.unknownIf(rows.rowError(), _ -> true);
    }

    /** An unknown array gives one doubtful row. */
    private HiddenErrors unnest(Plan.Unnest unnest, Use use) {
        HiddenErrors input = rows(unnest.input(), use, setOf(unnest.arrays()));
        Expression error = input.errorIn(unnest.arrays());
        Projector arrays = Projector.extending(input.plan());
        List<Integer> columns = Lists.map(unnest.arrays(), column -> {
            Expression array = input.values().get(column);
            Type type = array.type();
            Expression single = new Call(Function.ARRAY_OF, List.of(new Literal(null, type.element())), type);
            return error.equals(NONE)
                    ? column
                    : arrays.add(new Call(Function.CASE, List.of(isAbsent(error), array, single), type));
        });
        Plan unnested = new Plan.Unnest(arrays.build(), columns, unnest.series());
        List<Expression> added =
                Expressions.references(unnested.columns()).subList(arrays.width(), Plans.width(unnested));
        return new HiddenErrors(
                unnested,
                Lists.join(input.values(), added),
                Lists.join(input.errors(), Collections.nCopies(added.size(), error)),
                firstOf(input.rowError(), error));
    }

    /** Rows that have an error go round it, and are doubtful. */
    private HiddenErrors setOperation(Plan.SetOperation operation) {
        if (!ErrorsInJoin.mayBeCopied(operation)) {
            return rows(operation, Use.NEEDED);
        }
        List<Plan> sound = new ArrayList<>();
        List<HiddenErrors> branches = new ArrayList<>();
        for (Plan side : operation.inputs()) {
            HiddenErrors once = rows(side, Use.OFFERED);
            HiddenErrors input = once.over(repeatable.apply(once.plan()));
            sound.add(Plans.select(input.where(isAbsent(input.anyError())).plan(), Plans.positions(0, input.width())));
            if (input.hasAny()) {
                branches.add(input.where(isPresent(input.anyError())).doubtfulIf(input.anyError()));
            }
        }
        branches.add(HiddenErrors.none(Plans.withInputs(operation, sound)));
        return HiddenErrors.union(branches, Lists.map(operation.columns(), Column::orNull));
    }

    /** A row that has an error derives nothing, and stands for all that it might have. */
    private HiddenErrors recursion(Plan.Recursion recursion) {
        if (recursion.countsDepth() || recursion.isEndless()) {
            return rows(recursion, Use.NEEDED);
        }
        if (recursion.best().isPresent()) {
            return Plans.hasOneAnswer(recursion.seed()) ? keyedRecursion(recursion) : rows(recursion, Use.NEEDED);
        }
        int width = Plans.width(recursion);
        List<Column> columns = Lists.join(Lists.map(recursion.columns(), Column::orNull), List.of(HiddenErrors.COLUMN));
        Expression error = new Reference(width, Type.TEXT);
        Plan sound = Plans.select(
                new Plan.Filter(new Plan.WorkTable(recursion.id(), columns), isAbsent(error)),
                Plans.positions(0, width));
        List<Plan> parts = Lists.map(recursion.inputs(), part -> {
            HiddenErrors rows = rows(part, Use.OFFERED);
            return Plans.transformUp(
                    new Plan.Project(rows.plan(), Lists.join(rows.values(), List.of(rows.anyError())), columns),
                    step -> step instanceof Plan.WorkTable found && found.id() == recursion.id() ? sound : step);
        });
        Plan carrying = new Plan.Recursion(
                recursion.id(),
                parts.getFirst(),
                parts.getLast(),
                recursion.distinct(),
                columns,
                Optional.empty(),
                false,
                recursion.inLevels());
        return new HiddenErrors(
                carrying, Expressions.references(recursion.columns()), Collections.nCopies(width, error), error);
    }

    /**
     * An unknown value is neither better nor worse than another, so rows that have an error go round it, and are doubtful. Those
     * of the step count only if they come from a key's best value, as in {@link DeferStepErrors}.
     */
    private HiddenErrors keyedRecursion(Plan.Recursion recursion) {
        HiddenErrors seed = rows(recursion.seed(), Use.OFFERED);
        Plan soundSeed =
                new Plan.Project(seed.where(isAbsent(seed.anyError())).plan(), seed.values(), recursion.columns());
        boolean skips = failures.within(recursion.step())
                && DeferStepErrors.canSkip(recursion.step(), recursion, failures, bounds);
        Plan.Recursion strict = (Plan.Recursion) Plans.withInputs(
                recursion, List.of(soundSeed, skips ? recursion.step() : raisingAll(recursion.step())));
        Plan sound = skips ? DeferStepErrors.lenient(strict) : strict;
        List<HiddenErrors> failing = new ArrayList<>(List.of(seed));
        if (skips) {
            HiddenErrors once = rows(DeferStepErrors.failingWhereSkipped(recursion), Use.OFFERED);
            Plan best = DeferStepErrors.bestRows(sound, recursion);
            failing.add(once.over(Plans.transformUp(
                    once.plan(),
                    step -> step instanceof Plan.WorkTable found && found.id() == recursion.id() ? best : step)));
        }
        List<HiddenErrors> branches = new ArrayList<>(List.of(HiddenErrors.none(sound)));
        for (HiddenErrors rows : failing) {
            if (rows.hasAny()) {
                branches.add(chosen(rows.where(isPresent(rows.anyError())).doubtfulIf(rows.anyError())));
            }
        }
        return branches.size() == 1
                ? branches.getFirst()
                : HiddenErrors.union(branches, Lists.map(recursion.columns(), Column::orNull));
    }

    private static Plan filtered(Plan.Having having) {
        Plan groups = new Plan.Aggregate(having.input(), having.keys(), having.calls());
        return Plans.select(
                new Plan.Filter(groups, having.condition()),
                Plans.positions(0, having.keys().size()));
    }

    static BitSet setOf(List<Integer> columns) {
        BitSet set = new BitSet();
        columns.forEach(set::set);
        return set;
    }
}
