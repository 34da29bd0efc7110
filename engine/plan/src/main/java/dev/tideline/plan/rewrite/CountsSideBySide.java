package dev.tideline.plan.rewrite;

import dev.tideline.algebra.AggregateFunction.BuiltIn;
import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.plan.AggregateCall;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import java.util.ArrayList;
import java.util.List;

/**
 * Different distinct counts are taken apart and joined by their keys, so a condition on both is no threshold of either.
 * One grouping of both inputs gives the same counts, since each skips the NULLs that pad the other's rows.
 */
final class CountsSideBySide {
    private static final Literal ONE = new Literal(1L, Type.BIGINT);

    private CountsSideBySide() {}

    static Plan apply(Plan plan) {
        if (!(plan instanceof Plan.Join join
                && join.kind() == JoinKind.INNER
                && !Expressions.isTrue(join.residual())
                && !Regrouping.splitsGroups(join.residual())
                && join.left() instanceof Plan.Aggregate left
                && join.right() instanceof Plan.Aggregate right
                && onlyCounts(left)
                && onlyCounts(right)
                && left.keys().size() == right.keys().size()
                && join.keys().equals(allKeys(left)))) {
            return plan;
        }
        int keys = left.keys().size();
        List<Expression> ofLeft = counted(left);
        List<Expression> ofRight = counted(right);
        Plan.Project first = padded(left, Lists.join(ofLeft, nulls(ofRight)));
        Plan both = new Plan.Union(List.of(first, padded(right, Lists.join(nulls(ofLeft), ofRight))), first.columns());
        List<AggregateCall> calls = Lists.map(
                Plans.positions(keys, first.columns().size()),
                column -> new AggregateCall(BuiltIn.COUNT, List.of(column), new Column("count", Type.BIGINT, false)));
        Plan groups = new Plan.Aggregate(both, Plans.positions(0, keys), calls);

        List<Expression> columns = Expressions.references(groups.columns());
        int leftRows = keys + ofLeft.size() - 1;
        int rightRows = columns.size() - 1;
        List<Expression> asJoined = new ArrayList<>(columns.subList(0, leftRows));
        asJoined.addAll(columns.subList(0, keys));
        asJoined.addAll(columns.subList(leftRows + 1, rightRows));
        List<Expression> tests = new ArrayList<>();
        // The join drops a key that either side lacks. Without keys, each side always has its row.
        for (int rows : keys == 0 ? List.<Integer>of() : List.of(leftRows, rightRows)) {
            tests.add(Expressions.test(Function.GREATER_OR_EQUAL, columns.get(rows), ONE));
        }
        tests.addAll(Expressions.conjuncts(Expressions.substitute(join.residual(), asJoined)));
        return new Plan.Project(Plans.filter(groups, tests), asJoined, join.columns());
    }

    /** The two zeros of a double are one key, and each side may have its own. */
    private static boolean onlyCounts(Plan.Aggregate grouping) {
        return grouping.calls().stream().allMatch(call -> call.function() == BuiltIn.COUNT)
                && grouping.keyColumns().stream().noneMatch(key -> key.type().layout() == Type.Layout.DOUBLE);
    }

    private static List<Plan.Join.Key> allKeys(Plan.Aggregate grouping) {
        return Lists.map(Plans.positions(0, grouping.keys().size()), key -> new Plan.Join.Key(key, key, true));
    }

    /** What each of its calls counts, and last a constant by which to count its rows. */
    private static List<Expression> counted(Plan.Aggregate grouping) {
        List<Expression> input = Expressions.references(grouping.input().columns());
        List<Expression> arguments = Lists.map(
                grouping.calls(),
                call -> call.arguments().isEmpty()
                        ? ONE
                        : input.get(call.arguments().getFirst()));
        return Lists.join(arguments, List.of(ONE));
    }

    private static List<Expression> nulls(List<Expression> like) {
        return Lists.map(like, value -> new Literal(null, value.type()));
    }

    private static Plan.Project padded(Plan.Aggregate grouping, List<Expression> counted) {
        List<Expression> input = Expressions.references(grouping.input().columns());
        List<Column> columns = new ArrayList<>(Lists.map(grouping.keyColumns(), Column::orNull));
        counted.forEach(value -> columns.add(new Column("counted" + columns.size(), value.type(), true)));
        return new Plan.Project(grouping.input(), Lists.join(Lists.map(grouping.keys(), input::get), counted), columns);
    }
}
