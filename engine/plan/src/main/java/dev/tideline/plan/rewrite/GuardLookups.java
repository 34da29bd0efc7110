package dev.tideline.plan.rewrite;

import dev.tideline.algebra.AggregateFunction.BuiltIn;
import dev.tideline.columns.Column;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.WindowCall;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;

/**
 * A subquery that is used as a value is a <i>lookup</i>: a join that gives each left row once. Where only some rows read
 * what it finds, as in a branch of CASE, this makes that a condition of the join. The others find NULLs.
 */
record GuardLookups(FailingSteps failures, ImprovingValue improving) {
    Plan apply(Plan plan) {
        return apply(plan, all(plan, Demand.ALWAYS));
    }

    private Plan apply(Plan plan, List<Demand> wanted) {
        if (!failures.within(plan)) {
            return plan;
        }
        return switch (plan) {
            case Plan.Join join -> join(join, wanted);
            case Plan.Union _ -> Plans.mapInputs(plan, input -> apply(input, wanted));
            case Plan.Unary unary -> Plans.mapInputs(plan, input -> apply(input, ofInput(unary, wanted)));
            case Plan.Recursion recursion ->
                Plans.mapInputs(plan, new GuardLookups(failures, ImprovingValue.of(recursion))::apply);
            case Plan.Leaf _, Plan.SetOperation _, Plan.Unnest _ -> Plans.mapInputs(plan, this::apply);
        };
    }

    private List<Demand> ofInput(Plan.Unary step, List<Demand> wanted) {
        List<Demand> read = all(step.input(), Demand.NEVER);
        BitSet always = new BitSet();
        switch (step) {
            case Plan.Filter filter -> read = beneath(filter.condition(), wanted);
            case Plan.Project(Plan input, List<Expression> values, List<Column> _) -> {
                for (int column = 0; column < values.size(); column++) {
                    Demand demand = wanted.get(column).restated(_ -> true, it -> Expressions.substitute(it, values));
                    // It is worked out for every row, and might fail on a NULL where it would not on the true value.
                    boolean eager = !demand.equals(Demand.NEVER) && failures.of(input, values.get(column));
                    (eager ? Demand.ALWAYS : demand).addReads(values.get(column), read);
                }
            }
            case Plan.Grouped grouped -> {
                grouped.keys().forEach(always::set);
                grouped.calls().forEach(call -> call.arguments().forEach(always::set));
            }
            case Plan.Sort sort -> {
                read = new ArrayList<>(wanted);
                sort.keys().forEach(key -> always.set(key.column()));
            }
            case Plan.Limit _ -> read = wanted;
            case Plan.Window window -> {
                read = part(wanted, 0, read.size());
                window.sortKeys().forEach(key -> always.set(key.column()));
                for (WindowCall call : window.calls()) {
                    call.remap(column -> {
                        always.set(column);
                        return column;
                    });
                }
            }
        }
        for (int column : Lists.of(always)) {
            read.set(column, Demand.ALWAYS);
        }
        return read;
    }

    private static List<Demand> beneath(Expression condition, List<Demand> wanted) {
        List<Demand> read = Lists.map(wanted, demand -> demand.and(condition));
        addReads(condition, Demand.ALWAYS, read);
        return read;
    }

    private static void addReads(Expression condition, Demand rows, List<Demand> read) {
        for (Expression conjunct : Expressions.conjuncts(condition)) {
            rows.addReads(conjunct, read);
            rows = rows.and(conjunct);
        }
    }

    private Plan join(Plan.Join join, List<Demand> wanted) {
        int leftWidth = Plans.width(join.left());
        int width = leftWidth + Plans.width(join.right());
        List<Demand> read = Lists.join(wanted, Collections.nCopies(width - wanted.size(), Demand.NEVER));
        boolean isLookup = isLookup(join) && !Plans.readsFound(join.right());
        Predicate<Expression> isGuard =
                improving.isUnreadIn(join.left()).and(it -> Expressions.readsOnly(it, 0, leftWidth));
        Demand asking = isLookup
                ? read.subList(leftWidth, width).stream()
                        .map(demand -> demand.restated(isGuard, it -> it))
                        .reduce(Demand.NEVER, Demand::or)
                : Demand.ALWAYS;
        boolean isGuarded = isLookup && failures.within(join.right());
        addReads(join.residual(), isGuarded ? asking : Demand.ALWAYS, read);
        for (Plan.Join.Key key : join.keys()) {
            read.set(key.left(), Demand.ALWAYS);
            read.set(leftWidth + key.right(), Demand.ALWAYS);
        }
        Plan left = apply(join.left(), part(read, 0, leftWidth));
        Plan right = apply(join.right(), part(read, leftWidth, width));
        if (!isGuarded) {
            return Plans.withInputs(join, List.of(left, right));
        }
        List<Expression> conditions = Expressions.conjuncts(join.residual());
        if (!asking.isAlways()) {
            conditions.addFirst(
                    asking.restated(_ -> true, it -> unlessItFails(it, left)).condition());
        }
        return withCounts(new Plan.Join(JoinKind.LEFT, left, right, join.keys(), Expressions.and(conditions)), join);
    }

    /** A row on which a guard fails gets no further than the guard, if it gets that far. */
    private Expression unlessItFails(Expression guard, Plan rows) {
        return failures.of(rows, guard)
                ? Expressions.test(Function.CASE, Expressions.test(Function.SUCCEEDS, guard), guard, Expression.FALSE)
                : guard;
    }

    /** The steps above an inner join were told that a count is never NULL. */
    private static Plan withCounts(Plan.Join outer, Plan.Join written) {
        List<Column> columns = written.columns();
        List<Expression> values = Expressions.references(columns);
        for (int column = Plans.width(written.left()); column < values.size(); column++) {
            if (!columns.get(column).nullable()) {
                Expression count = values.get(column);
                values.set(
                        column,
                        new Call(Function.COALESCE, List.of(count, new Literal(0L, count.type())), count.type()));
            }
        }
        return new Plan.Project(outer, values, columns);
    }

    static boolean isLookup(Plan.Join join) {
        if (join.kind() == JoinKind.INNER) {
            return join.right() instanceof Plan.Aggregate total
                    && total.keys().isEmpty()
                    && total.calls().stream()
                            .allMatch(call -> call.result().nullable() || call.function() == BuiltIn.COUNT)
                    && join.keys().isEmpty()
                    && Expressions.isTrue(join.residual());
        }
        int leftWidth = Plans.width(join.left());
        BitSet fixed = new BitSet();
        for (Expression conjunct : Expressions.conjuncts(join.residual())) {
            if (conjunct instanceof Call call
                    && (call.function() == Function.EQUAL || call.function() == Function.NOT_DISTINCT)) {
                for (List<Expression> sides :
                        List.of(call.arguments(), call.arguments().reversed())) {
                    if (sides.getFirst() instanceof Reference key
                            && key.column() >= leftWidth
                            && Expressions.readsOnly(sides.getLast(), 0, leftWidth)) {
                        fixed.set(key.column() - leftWidth);
                    }
                }
            }
        }
        return join.kind() == JoinKind.LEFT && isKey(fixed, join.right());
    }

    /** Whether no two rows agree in all these columns. */
    private static boolean isKey(BitSet columns, Plan plan) {
        if (plan instanceof Plan.Project project) {
            BitSet beneath = new BitSet();
            for (int column : Lists.of(columns)) {
                if (project.expressions().get(column) instanceof Reference copied) {
                    beneath.set(copied.column());
                }
            }
            return isKey(beneath, project.input());
        }
        return plan instanceof Plan.Aggregate groups
                && Plans.positions(0, groups.keys().size()).stream()
                        .allMatch(key -> columns.get(key)
                                || groups.input() instanceof Plan.Project values
                                        && values.expressions()
                                                        .get(groups.keys().get(key))
                                                instanceof Literal);
    }

    /** The demand for the columns from {@code from} up to {@code to}, in terms of those alone. */
    private static List<Demand> part(List<Demand> demands, int from, int to) {
        return Lists.map(
                demands.subList(from, to),
                demand -> demand.restated(
                        it -> Expressions.readsOnly(it, from, to),
                        it -> Expressions.remap(it, column -> column - from)));
    }

    private static List<Demand> all(Plan plan, Demand demand) {
        return new ArrayList<>(Collections.nCopies(Plans.width(plan), demand));
    }
}
