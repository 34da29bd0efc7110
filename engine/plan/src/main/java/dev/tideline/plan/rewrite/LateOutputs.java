package dev.tideline.plan.rewrite;

import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * As in PostgreSQL, a view's outputs that can fail are worked out after the joins that drop some of its rows. Nothing is
 * read twice. A value that a join reads stays where it is, so the joins have the same keys, and may go in any order.
 * Joins with a recursion are left to {@link ValuesAfterJoin}.
 */
record LateOutputs(FailingSteps failures) {
    /** A step cut in two. In the second part, the values that wait are calls, and all others are plain columns. */
    private record Split(Plan before, List<Expression> after) {
        static Split none(Plan step) {
            return new Split(step, Expressions.references(step.columns()));
        }

        boolean waits() {
            return !after.stream().allMatch(Reference.class::isInstance);
        }

        int column(int early) {
            return ((Reference) after.get(early)).column();
        }
    }

    /** The very same plan if no value need wait. */
    Plan apply(Plan plan) {
        if (!failures.within(plan)) {
            return plan;
        }
        if (!(plan instanceof Plan.Join join)) {
            return Plans.mapInputs(plan, this::apply);
        }
        Split split = join(join, new BitSet(), false);
        return split.waits() ? new Plan.Project(split.before(), split.after(), plan.columns()) : split.before();
    }

    /**
     * Unless something waits, the first part has the step's own columns.
     *
     * @param early the columns that cannot wait
     * @param mayBeDropped whether a join above may drop some of the step's rows
     */
    private Split split(Plan step, BitSet early, boolean mayBeDropped) {
        if (!failures.within(step)) {
            return Split.none(step);
        }
        return switch (step) {
            case Plan.Join join -> join(join, early, mayBeDropped);
            case Plan.Project project when mayBeDropped -> project(project, early);
            case Plan.Filter(Plan input, Expression condition)
            when mayBeDropped -> {
                BitSet read = Expressions.columnsUsed(condition);
                read.or(early);
                Split split = split(input, read, true);
                yield split.waits()
                        ? new Split(
                                new Plan.Filter(split.before(), Expressions.remap(condition, split::column)),
                                split.after())
                        : Split.none(Plans.mapInputs(step, _ -> split.before()));
            }
            default -> Split.none(apply(step));
        };
    }

    private Split project(Plan.Project project, BitSet early) {
        List<Expression> values = project.expressions();
        // Only a value that is passed on as it is may go on waiting. Formulas within formulas could double at each
        // level.
        BitSet read = new BitSet();
        for (int column = 0; column < values.size(); column++) {
            if (early.get(column) || !(values.get(column) instanceof Reference)) {
                Expressions.addColumnsUsed(values.get(column), read);
            }
        }
        Split input = split(project.input(), read, true);
        Projector before = Projector.extending(input.before());
        List<Expression> after = new ArrayList<>();
        for (Expression written : values) {
            Expression value = Expressions.substitute(written, input.after());
            boolean waits =
                    written instanceof Reference || !early.get(after.size()) && failures.of(project.input(), written);
            after.add(waits ? value : new Reference(before.add(value), value.type()));
        }
        Split split = new Split(before.build(), after);
        return split.waits() ? split : Split.none(Plans.mapInputs(project, _ -> input.before()));
    }

    private Split join(Plan.Join join, BitSet early, boolean mayBeDropped) {
        if (join.kind() == JoinKind.FULL || Askers.hasRecursion(join) || Plans.readsFound(join)) {
            return Split.none(Plans.mapInputs(join, this::apply));
        }
        int leftWidth = Plans.width(join.left());
        BitSet read = Expressions.columnsUsed(join.residual());
        read.or(early);
        for (Plan.Join.Key key : join.keys()) {
            read.set(key.left());
            read.set(leftWidth + key.right());
        }
        Split left = split(join.left(), read.get(0, leftWidth), mayBeDropped || join.kind() != JoinKind.LEFT);
        // Only the left input of another kind of join keeps its own values.
        Split right = join.kind() == JoinKind.INNER
                ? split(join.right(), read.get(leftWidth, leftWidth + Plans.width(join.right())), true)
                : Split.none(apply(join.right()));
        if (!left.waits() && !right.waits()) {
            return Split.none(
                    left.before() == join.left() && right.before() == join.right()
                            ? join
                            : Plans.withInputs(join, List.of(left.before(), right.before())));
        }
        int moved = Plans.width(left.before());
        List<Expression> pairs = Lists.join(
                left.after(), Lists.map(right.after(), value -> Expressions.remap(value, column -> column + moved)));
        Plan joined = new Plan.Join(
                join.kind(),
                left.before(),
                right.before(),
                Lists.map(
                        join.keys(),
                        key -> new Plan.Join.Key(left.column(key.left()), right.column(key.right()), key.nullsMatch())),
                Expressions.substitute(join.residual(), pairs));
        return new Split(joined, join.kind().keepsRightColumns() ? pairs : left.after());
    }
}
