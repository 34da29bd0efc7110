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
import dev.tideline.plan.SortKey;
import dev.tideline.plan.estimate.Range;
import dev.tideline.plan.estimate.Ranges;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Settles the ties of a sort, so that only rows that are alike in every column still tie. To sort by a column
 * is to work it out for every row, though nothing else may read it. So a value that may fail, or that a subquery looks up,
 * is left out, and what it is worked out from takes its place: rows that agree in that agree in the value.
 * Where its sources are out of reach, as behind the padding of an outer join, the value is only tried.
 */
public final class TieBreakers {
    /**
     * @param rows a plan's columns, followed by any that it had dropped and that are needed again
     * @param columns of those rows, which determine the columns that were asked about
     */
    private record Determinants(Plan rows, BitSet columns) {
        List<SortKey> after(List<SortKey> keys) {
            List<SortKey> all = new ArrayList<>(keys);
            for (int column : Lists.of(columns)) {
                if (keys.stream().noneMatch(key -> key.column() == column)) {
                    all.add(new SortKey(column, false, false));
                }
            }
            return all;
        }
    }

    /** Every row carries them all. */
    private static final int MOST_ADDED_TO_A_UNION = 64;

    private TieBreakers() {}

    /** Every choice beneath the sort must have been settled first. */
    public static Plan settle(Plan.Sort sort) {
        Determinants rest = ofAllBut(sort.keys(), sort.input());
        return Plans.select(
                new Plan.Sort(rest.rows, rest.after(sort.keys()), sort.limit()), Plans.positions(0, Plans.width(sort)));
    }

    private static Determinants ofAllBut(List<SortKey> keys, Plan rows) {
        BitSet others = new BitSet();
        others.set(0, Plans.width(rows));
        keys.forEach(key -> others.clear(key.column()));
        return of(rows, others);
    }

    private static Determinants of(Plan plan, BitSet columns) {
        return switch (plan) {
            case Plan.Project project -> project(project, columns);
            // A LIMIT has been given a sort already, and what is beneath that stays as it is.
            case Plan.Filter _, Plan.Limit _ -> {
                Determinants beneath = of(plan.inputs().getFirst(), columns);
                yield new Determinants(Plans.mapInputs(plan, _ -> beneath.rows), beneath.columns);
            }
            case Plan.Join join
            when join.kind() != JoinKind.FULL || hasFailingAggregate(join, columns) -> join(join, columns);
            case Plan.Sort _, Plan.Window _ -> amongOwnColumns((Plan.Unary) plan, columns);
            case Plan.Aggregate groups
            when columns.stream().anyMatch(column -> mayFail(groups, column)) ->
                new Determinants(
                        groups,
                        HideErrors.setOf(Plans.positions(0, groups.keys().size())));
            case Plan.Union union when hasFailingAggregate(union, columns) -> union(union, columns);
            default -> tried(plan, columns);
        };
    }

    /** With one more, which tells the plan's rows from those that have only NULLs in their place. */
    private static Determinants marked(Plan plan, BitSet columns) {
        Determinants own = Plans.hasAtMostOneRow(plan) ? new Determinants(plan, new BitSet()) : of(plan, columns);
        Projector wider = Projector.extending(own.rows);
        BitSet all = (BitSet) own.columns.clone();
        all.set(wider.add(Expression.TRUE));
        return new Determinants(wider.build(), all);
    }

    /** Each branch's determinants get columns of their own, since in the others' rows theirs may be what fails. */
    private static Determinants union(Plan.Union union, BitSet columns) {
        List<Determinants> branches = Lists.map(union.inputs(), branch -> marked(branch, columns));
        List<Column> all = new ArrayList<>(union.columns());
        for (Determinants branch : branches) {
            List<Column> own = branch.rows.columns();
            branch.columns.stream().forEach(column -> all.add(own.get(column).orNull()));
        }
        if (all.size() - Plans.width(union) > MOST_ADDED_TO_A_UNION) {
            return tried(union, columns);
        }
        int next = Plans.width(union);
        List<Plan> wider = new ArrayList<>();
        for (Determinants branch : branches) {
            List<Expression> own = Expressions.references(branch.rows.columns());
            List<Expression> values = new ArrayList<>(own.subList(0, Plans.width(union)));
            all.subList(values.size(), all.size()).forEach(column -> values.add(new Literal(null, column.type())));
            for (int column : Lists.of(branch.columns)) {
                values.set(next++, own.get(column));
            }
            wider.add(new Plan.Project(branch.rows, values, all));
        }
        return new Determinants(
                new Plan.Union(wider, all), HideErrors.setOf(Plans.positions(Plans.width(union), all.size())));
    }

    private static Determinants project(Plan.Project project, BitSet asked) {
        List<Expression> values = new ArrayList<>(project.expressions());
        // The sort may have been settled before.
        BitSet columns = (BitSet) asked.clone();
        BitSet found = new BitSet();
        for (int column : Lists.of(asked)) {
            List<Expression> outcome = outcome(values.get(column));
            if (values.containsAll(outcome)) {
                columns.clear(column);
                outcome.forEach(part -> found.set(values.indexOf(part)));
            }
        }
        columns.andNot(found);

        BitSet read = new BitSet();
        columns.stream().forEach(column -> Expressions.addColumnsUsed(values.get(column), read));
        Determinants beneath = of(project.input(), read);
        BitSet replaced = (BitSet) read.clone();
        replaced.andNot(beneath.columns);

        BitSet sources = new BitSet();
        for (int column : Lists.of(columns)) {
            Expression value = values.get(column);
            BitSet used = Expressions.columnsUsed(value);
            boolean mayFail = used.intersects(replaced)
                    || Ranges.of(value, _ -> Range.ANY).mayFail();
            if (mayFail && !Regrouping.splitsGroups(value)) {
                sources.or(used);
            } else {
                found.set(column);
            }
        }
        if (found.equals(asked)) {
            return new Determinants(project, columns);
        }
        List<Column> available = beneath.rows.columns();
        List<Column> outputs = new ArrayList<>(project.columns());
        for (int source : Lists.of(sources.intersects(replaced) ? beneath.columns : sources)) {
            Expression copy = new Reference(source, available.get(source).type());
            if (!values.contains(copy)) {
                values.add(copy);
                outputs.add(available.get(source));
            }
            found.set(values.indexOf(copy));
        }
        return new Determinants(new Plan.Project(beneath.rows, values, outputs), found);
    }

    private static Determinants join(Plan.Join join, BitSet columns) {
        int leftWidth = Plans.width(join.left());
        int width = Plans.width(join);
        BitSet onLeft = columns.get(0, leftWidth);
        BitSet onRight = columns.get(leftWidth, width);
        boolean isFull = join.kind() == JoinKind.FULL;
        if (!isFull && !onRight.isEmpty() && UniqueKeys.isLookup(join) && !Regrouping.splitsGroups(join.residual())) {
            onLeft.or(Expressions.columnsUsed(join.residual()).get(0, leftWidth));
            join.keys().forEach(key -> onLeft.set(key.left()));
            onRight.clear();
        }
        // A padded row looks like one whose sources are NULL, yet coalesce(10 / x, 1) differs between the two.
        boolean isPadded = join.kind() != JoinKind.INNER;
        boolean isMarked = isFull || (isPadded && hasFailingAggregate(join.right(), onRight));
        if (isPadded && !isMarked && onRight.stream().anyMatch(column -> mayHideAnError(join.right(), column))) {
            return tried(join, columns);
        }
        Determinants left = isFull ? marked(join.left(), onLeft) : of(join.left(), onLeft);
        Determinants right = isMarked
                ? marked(join.right(), onRight)
                : isPadded ? new Determinants(join.right(), onRight) : of(join.right(), onRight);
        int added = Plans.width(left.rows) - leftWidth;
        Plan wider = new Plan.Join(
                join.kind(),
                left.rows,
                right.rows,
                join.keys(),
                Expressions.remap(join.residual(), column -> column < leftWidth ? column : column + added));
        List<Integer> order = Plans.positions(0, leftWidth);
        order.addAll(Plans.positions(leftWidth + added, Plans.width(wider)));
        order.addAll(Plans.positions(leftWidth, leftWidth + added));
        BitSet found = new BitSet();
        left.columns.stream().forEach(column -> found.set(order.indexOf(column)));
        right.columns.stream().forEach(column -> found.set(leftWidth + column));
        return new Determinants(order.size() == width ? join : Plans.select(wider, order), found);
    }

    /** The step has been settled for the columns that it has. One more might differ between its copies. */
    private static Determinants amongOwnColumns(Plan.Unary step, BitSet columns) {
        int width = Plans.width(step.input());
        BitSet own = (BitSet) columns.clone();
        own.clear(0, width);
        List<SortKey> keys = step instanceof Plan.Sort sort ? sort.keys() : ((Plan.Window) step).sortKeys();
        keys.stream().map(SortKey::column).filter(columns::get).forEach(own::set);
        BitSet others = (BitSet) columns.clone();
        others.andNot(own);
        Determinants beneath = of(step.input(), others);
        own.or(beneath.columns);
        return Plans.width(beneath.rows) == width ? new Determinants(step, own) : tried(step, columns);
    }

    private static Determinants tried(Plan plan, BitSet columns) {
        List<Expression> values = Expressions.references(plan.columns());
        Projector rows = Projector.extending(plan);
        BitSet found = new BitSet();
        for (int column : Lists.of(columns)) {
            Expression value = values.get(column);
            (mayHideAnError(plan, column) ? outcome(value) : List.of(value)).forEach(it -> found.set(rows.add(it)));
        }
        return new Determinants(rows.build(), found);
    }

    /** In a careful plan, these tell a value from any other without raising its error. */
    private static List<Expression> outcome(Expression value) {
        return List.of(
                new Call(Function.TRY, List.of(value, new Literal(null, value.type())), value.type()),
                new Call(Function.ERROR_OF, List.of(value), Type.TEXT));
    }

    /** Whether the column copies a formula that may fail, and that no step on the way works out for its own sake. */
    private static boolean mayHideAnError(Plan plan, int column) {
        return switch (plan) {
            case Plan.Project project -> {
                Expression value = project.expressions().get(column);
                yield value instanceof Reference copy
                        ? mayHideAnError(project.input(), copy.column())
                        : mayFailWithin(project);
            }
            case Plan.Union union -> union.inputs().stream().anyMatch(branch -> mayHideAnError(branch, column));
            case Plan.Join join
            when column >= Plans.width(join.left()) -> mayHideAnError(join.right(), column - Plans.width(join.left()));
            case Plan.Leaf _, Plan.Grouped _, Plan.SetOperation _, Plan.Recursion _ -> false;
            default -> {
                Plan input = plan.inputs().getFirst();
                yield column < Plans.width(input) && mayHideAnError(input, column);
            }
        };
    }

    /** Whether the column is an aggregate that may fail, by its arguments or by overflowing. */
    private static boolean mayFail(Plan.Aggregate groups, int column) {
        int call = column - groups.keys().size();
        return call >= 0
                && !groups.keys().isEmpty()
                && !groups.calls().get(call).arguments().isEmpty()
                && (!groups.calls().get(call).isExtreme() || mayFailWithin(groups));
    }

    /** Whether any of the columns is worked out from a grouping's aggregate of values that may fail. */
    private static boolean hasFailingAggregate(Plan plan, BitSet columns) {
        return switch (plan) {
            case Plan.Aggregate groups -> columns.length() > groups.keys().size() && mayFailWithin(groups);
            case Plan.Project project -> {
                BitSet read = new BitSet();
                columns.stream()
                        .forEach(column ->
                                Expressions.addColumnsUsed(project.expressions().get(column), read));
                yield hasFailingAggregate(project.input(), read);
            }
            case Plan.Filter _, Plan.Union _ ->
                plan.inputs().stream().anyMatch(input -> hasFailingAggregate(input, columns));
            case Plan.Join join -> {
                int leftWidth = Plans.width(join.left());
                yield hasFailingAggregate(join.left(), columns.get(0, leftWidth))
                        || hasFailingAggregate(join.right(), columns.get(leftWidth, Plans.width(join)));
            }
            default -> false;
        };
    }

    private static boolean mayFailWithin(Plan plan) {
        return (plan instanceof Plan.Project project
                        && project.expressions().stream()
                                .anyMatch(value ->
                                        Ranges.of(value, _ -> Range.ANY).mayFail()))
                || plan.inputs().stream().anyMatch(TieBreakers::mayFailWithin);
    }
}
