package dev.tideline.plan.rewrite;

import dev.tideline.algebra.AggregateFunction.BuiltIn;
import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.plan.AggregateCall;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Frame;
import dev.tideline.plan.Function;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.PercentileStep;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.SortKey;
import dev.tideline.plan.WindowCall;
import dev.tideline.plan.estimate.Bounds;
import dev.tideline.plan.estimate.MinusZeros;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;

/**
 * The two zeros are one key, and the operators give it as 0. Where a key may be -0, this makes a group show -0 unless one
 * of its rows has 0. The order of arrival then decides nothing, but a group of -0 must wait for all its rows.
 */
record KeepMinusZero(MinusZeros zeros) {
    static Plan apply(Plan plan, Bounds bounds) {
        KeepMinusZero rule = new KeepMinusZero(new MinusZeros(bounds));
        Set<Integer> limited = new HashSet<>();
        findLimited(plan, false, false, limited);
        return Plans.transformUp(plan, step -> switch (step) {
            case Plan.Aggregate groups when PercentileStep.of(groups).isPresent() -> rule.ofPercentiles(groups);
            case Plan.Aggregate groups -> rule.ofGroups(groups);
            case Plan.SetOperation tally when !rule.signed(tally.left()).isEmpty() -> asJoin(tally);
            case Plan.Recursion recursion
            when recursion.distinct() && !limited.contains(recursion.id()) -> rule.ofRecursion(recursion);
            case Plan.Sort sort -> byKeys(sort);
            default -> step;
        });
    }

    /** A key sorts as its maximum does, and only the key lets the first groups leave early. */
    private static Plan byKeys(Plan.Sort sort) {
        if (!(MergeProjections.apply(sort.input()) instanceof Plan.Project shown
                && shown.input() instanceof Plan.Aggregate groups)) {
            return sort;
        }
        List<Expression> values = new ArrayList<>(shown.expressions());
        List<Column> columns = new ArrayList<>(shown.columns());
        List<SortKey> order = new ArrayList<>();
        for (SortKey by : sort.keys()) {
            int key = keyWhoseMaximumIs(values.get(by.column()), groups);
            order.add(key < 0 ? by : new SortKey(values.size(), by.descending(), by.nullsFirst()));
            if (key >= 0) {
                columns.add(groups.columns().get(key));
                values.add(new Expression.Reference(key, columns.getLast().type()));
            }
        }
        // The signs still settle ties, or two copies of a LIMIT could take different rows.
        order.addAll(sort.keys().stream().filter(by -> !order.contains(by)).toList());
        return order.equals(sort.keys())
                ? sort
                : Plans.select(
                        new Plan.Sort(new Plan.Project(groups, values, columns), order, sort.limit()),
                        Plans.positions(0, Plans.width(sort)));
    }

    /** Its place among the keys, or -1. */
    private static int keyWhoseMaximumIs(Expression value, Plan.Aggregate groups) {
        int keys = groups.keys().size();
        if (!(value instanceof Expression.Reference read) || read.column() < keys) {
            return -1;
        }
        AggregateCall call = groups.calls().get(read.column() - keys);
        return maxima(groups.input(), groups.keys()).indexOf(call);
    }

    private List<Integer> signed(Plan rows) {
        return zeros.among(rows, Plans.positions(0, Plans.width(rows)));
    }

    private Plan ofGroups(Plan.Aggregate groups) {
        List<Integer> signed = zeros.among(groups.input(), groups.keys());
        return signed.isEmpty() ? groups : withMaxima(groups, signed);
    }

    /** MAX puts 0 above -0. */
    private static Plan withMaxima(Plan.Aggregate groups, List<Integer> signed) {
        Plan wider = new Plan.Aggregate(
                groups.input(), groups.keys(), Lists.join(groups.calls(), maxima(groups.input(), signed)));
        int width = Plans.width(groups);
        List<Integer> shown = Plans.positions(0, width);
        for (int key = 0; key < groups.keys().size(); key++) {
            int maximum = signed.indexOf(groups.keys().get(key));
            shown.set(key, maximum < 0 ? key : width + maximum);
        }
        return Rewriter.named(Plans.select(wider, shown), groups.columns());
    }

    private static List<AggregateCall> maxima(Plan rows, List<Integer> signed) {
        List<Column> columns = rows.columns();
        return Lists.map(
                signed,
                column -> new AggregateCall(
                        BuiltIn.MAX,
                        List.of(column),
                        new Column(
                                AggregateCall.print(
                                        BuiltIn.MAX, columns.get(column).name()),
                                columns.get(column).type(),
                                true)));
    }

    /** Percentiles share their step with no other call. So a window finds each group's zeros, and they become keys. */
    private Plan ofPercentiles(Plan.Aggregate groups) {
        List<Integer> operands = new PercentileStep(groups).operands();
        List<Integer> signed = zeros.among(groups.input(), operands);
        if (signed.isEmpty()) {
            return groups;
        }
        Plan onlyZeros = extended(
                groups.input(), signed, number -> choose(isZero(number), number, new Literal(null, number.type())));
        Frame whole = new Frame(new Frame.Edge.Unbounded(), new Frame.Edge.Unbounded());
        Plan found = new Plan.Window(
                onlyZeros,
                groups.keys(),
                List.of(),
                List.of(),
                Lists.map(
                        maxima(onlyZeros, last(onlyZeros, signed.size())), call -> new WindowCall.Total(call, whole)));
        Plan flagged = flagged(found, last(found, signed.size()));
        Plan wider =
                new Plan.Aggregate(flagged, Lists.join(groups.keys(), last(flagged, signed.size())), groups.calls());
        int keys = groups.keys().size();
        List<Integer> flagsLast = Plans.positions(0, Plans.width(wider));
        Collections.rotate(flagsLast.subList(keys, flagsLast.size()), -signed.size());
        Plan rows = restored(
                Plans.select(wider, flagsLast),
                groups.columns(),
                column -> signed.indexOf(operands.get(Math.min(column, keys))));
        // With the flags as keys, no rows give no group. Yet a total always has its one row.
        return keys > 0
                ? rows
                : Rewriter.named(
                        new Plan.Aggregate(rows, List.of(), maxima(rows, Plans.positions(0, Plans.width(rows)))),
                        groups.columns());
    }

    /** Inside, flags keep the two zeros apart. A grouping then makes them one. */
    private Plan ofRecursion(Plan.Recursion recursion) {
        List<Integer> signed = zeros.among(recursion, recursion.keys());
        if (signed.isEmpty()) {
            return recursion;
        }
        UnaryOperator<Plan> restore = rows -> restored(rows, recursion.columns(), signed::indexOf);
        List<Column> columns = flagged(recursion, signed).columns();
        int id = recursion.id();
        Plan step = Plans.transformUp(
                recursion.step(),
                part -> part instanceof Plan.WorkTable found && found.id() == id
                        ? restore.apply(new Plan.WorkTable(id, columns))
                        : part);
        Plan apart = new Plan.Recursion(
                id, flagged(recursion.seed(), signed), flagged(step, signed), true, columns, recursion.best());
        if (recursion.best().isPresent()) {
            // The grouping that picks each key's best value follows.
            return restore.apply(apart);
        }
        return withMaxima(
                new Plan.Aggregate(restore.apply(apart), Plans.positions(0, Plans.width(recursion)), List.of()),
                signed);
    }

    /** A LIMIT may be all that ends a recursion, and then none of its rows can wait. */
    private static void findLimited(Plan plan, boolean underLimit, boolean underTop, Set<Integer> ids) {
        boolean isLimited = underLimit || plan instanceof Plan.Limit;
        if (plan instanceof Plan.Recursion recursion) {
            isLimited |=
                    recursion.countsDepth() || (underTop && recursion.best().isPresent());
            if (isLimited) {
                ids.add(recursion.id());
            }
        }
        for (Plan input : plan.inputs()) {
            findLimited(
                    input,
                    isLimited,
                    underTop || (plan instanceof Plan.Sort sort && sort.limit() != Plan.Sort.ALL),
                    ids);
        }
    }

    /** Adds, for each of some columns, whether it is -0. */
    private static Plan flagged(Plan rows, List<Integer> signed) {
        return extended(rows, signed, Expressions::isMinusZero);
    }

    /**
     * Undoes {@link #flagged}, for rows whose zeros have lost their signs.
     *
     * @param flagOf a column's place among the flags, or -1
     */
    private static Plan restored(Plan flagged, List<Column> columns, IntUnaryOperator flagOf) {
        List<Expression> all = Expressions.references(flagged.columns());
        List<Expression> values = Lists.map(Plans.positions(0, columns.size()), column -> {
            int flag = flagOf.applyAsInt(column);
            Expression number = all.get(column);
            return flag < 0
                    ? number
                    : choose(
                            Expressions.and(List.of(all.get(columns.size() + flag), isZero(number))),
                            new Literal(-0.0, number.type()),
                            number);
        });
        return new Plan.Project(flagged, values, columns);
    }

    private static Plan extended(Plan rows, List<Integer> read, UnaryOperator<Expression> formula) {
        List<Column> columns = new ArrayList<>(rows.columns());
        List<Expression> values = Expressions.references(columns);
        for (int column : read) {
            values.add(formula.apply(values.get(column)));
            columns.add(new Column(
                    "zero of " + columns.get(column).name(), values.getLast().type(), true));
        }
        return new Plan.Project(rows, values, columns);
    }

    private static List<Integer> last(Plan rows, int count) {
        return Plans.positions(Plans.width(rows) - count, Plans.width(rows));
    }

    private static Expression isZero(Expression number) {
        return Expressions.test(Function.EQUAL, number, new Literal(0.0, number.type()));
    }

    private static Expression choose(Expression condition, Expression then, Expression otherwise) {
        return new Call(Function.CASE, List.of(condition, then, otherwise), then.type());
    }

    /** Counting equal rows loses their signs. Numbered, they can be matched one to one. */
    private static Plan asJoin(Plan.SetOperation tally) {
        int width = Plans.width(tally);
        Plan joined = new Plan.Join(
                tally.kind() == Plan.SetOperation.Kind.INTERSECT ? JoinKind.SEMI : JoinKind.ANTI,
                numberingCopies(tally.left()),
                numberingCopies(tally.right()),
                Lists.map(Plans.positions(0, width + 1), column -> new Plan.Join.Key(column, column, true)),
                Expression.TRUE);
        return Plans.select(joined, Plans.positions(0, width));
    }

    private static Plan numberingCopies(Plan rows) {
        WindowCall number =
                new WindowCall.Position(WindowCall.Position.Kind.ROW_NUMBER, new Column("copy", Type.BIGINT, false));
        return new Plan.Window(rows, Plans.positions(0, Plans.width(rows)), List.of(), List.of(), List.of(number))
                .withoutTies();
    }
}
