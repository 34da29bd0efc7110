package dev.tideline.sql.bind;

import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Plans;
import dev.tideline.sql.typing.Literals;
import dev.tideline.sql.typing.TypedExpression;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A UNION ALL of sorted rows and single rows, such as a report and its total line. PostgreSQL gives each branch in turn.
 * Here they run at once, so the branch's number and its keys go along as hidden columns, and are the union's
 * {@link ImpliedOrder}. A branch of many unsorted rows is left to stream.
 */
final class OrderedUnion {
    /** In a chain of unions, each has the keys of all before it. */
    private static final int MOST_KEYS = 64;

    private OrderedUnion() {}

    static boolean suits(Result left, Result right) {
        int keys = keys(left).size() + keys(right).size();
        return keys > 0
                && keys < MOST_KEYS
                && left.fields().size() == right.fields().size()
                && hasOrder(left)
                && hasOrder(right);
    }

    static Result of(Result left, Result right) {
        List<WindowStep.Key> keys = Stream.of(List.of(turn(0)), keys(left), keys(right))
                .flatMap(List::stream)
                .toList();
        Result first = with(left, List.of(turn(0)), keys(left), nulls(keys(right)));
        Result second = with(right, List.of(turn(1)), nulls(keys(left)), keys(right));
        Result union =
                Result.of(left.relation().binding(), SetOperations.unionAll(SetOperations.aligned(first, second)));
        int width = left.fields().size();
        List<Expression> values = union.values();
        List<WindowStep.Key> order = IntStream.range(0, keys.size())
                .mapToObj(index -> keys.get(index).of(values.get(width + index)))
                .toList();
        return new Result(
                union.relation().withOrder(ImpliedOrder.written(order)),
                union.fields().subList(0, width));
    }

    private static boolean hasOrder(Result branch) {
        return keys(branch).isEmpty()
                ? Plans.hasAtMostOneRow(branch.relation().plan())
                : keys(branch).stream().map(WindowStep.Key::value).allMatch(branch.relation()::covers);
    }

    private static List<WindowStep.Key> keys(Result branch) {
        return branch.relation().order().keysFor(ImpliedOrder.Reach.OUTPUT);
    }

    private static WindowStep.Key turn(int branch) {
        return WindowStep.Key.ascending(Literals.bigint(branch));
    }

    private static List<WindowStep.Key> nulls(List<WindowStep.Key> keys) {
        return keys.stream()
                .map(key -> key.of(new Literal(null, key.value().type())))
                .toList();
    }

    private static Result with(
            Result branch, List<WindowStep.Key> turn, List<WindowStep.Key> left, List<WindowStep.Key> right) {
        List<Field> fields = new ArrayList<>(branch.fields());
        Stream.of(turn, left, right)
                .flatMap(List::stream)
                .forEach(key -> fields.add(new Field("order", TypedExpression.of(key.value()))));
        return new Result(branch.relation(), fields);
    }
}
