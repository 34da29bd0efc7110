package dev.tideline.sql.bind;

import dev.tideline.algebra.AggregateFunction.BuiltIn;
import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Frame;
import dev.tideline.plan.Function;
import dev.tideline.sql.typing.Coercions;
import dev.tideline.sql.typing.Conditions;
import dev.tideline.sql.typing.Literals;
import dev.tideline.sql.typing.TypedExpression;
import java.util.List;

/**
 * IGNORE NULLS, for one value over one window. That window counts the rows that have the value, which numbers them and tells
 * each row which number it wants. A second window, in the order of the numbers, fetches it.
 */
final class NonNullValues {
    /** No partition has so many rows, and sums with it cannot overflow. */
    private static final long FAR = 1L << 60;

    private final WindowStep counting;
    private final WindowStep fetching;
    private final Expression value;

    NonNullValues(Binding binding, List<Expression> partition, WindowStep counting, Expression value) {
        this.counting = counting;
        this.value = value;
        // The row with the nth value has the place 2n - 1, and the NULLs after it 2n.
        Expression place = plus(countThrough(new Frame.Edge.Rows(0)), countThrough(new Frame.Edge.Rows(-1)));
        this.fetching = new WindowStep(binding, partition, List.of(WindowStep.Key.ascending(place)));
    }

    /** Call after the first window has been added. */
    Relation over(Relation counted) {
        return fetching.over(counted);
    }

    Expression nth(Frame frame, long place) {
        Expression wanted = Literals.bigint(Math.min(place, FAR));
        Expression before = new Call(Function.SUBTRACT, List.of(countThrough(frame.end()), count(frame)), Type.BIGINT);
        // An empty frame that ends before it starts has no rows, whatever this comes to.
        return Conditions.choose(
                Expressions.test(Function.GREATER_OR_EQUAL, count(frame), wanted),
                numbered(plus(before, wanted)),
                new Literal(null, value.type()));
    }

    Expression last(Frame frame) {
        return Conditions.choose(
                Expressions.test(Function.GREATER, count(frame), Literals.bigint(0)),
                numbered(countThrough(frame.end())),
                new Literal(null, value.type()));
    }

    /** The value that is so many values later, or earlier if that is negative. */
    Expression neighbour(long distance, TypedExpression otherwise) {
        long steps = Math.clamp(distance, -FAR, FAR);
        Expression number = plus(
                countThrough(new Frame.Edge.Rows(steps > 0 ? 0 : -1)), Literals.bigint(steps > 0 ? steps : steps + 1));
        List<Expression> results =
                Coercions.unify(List.of(TypedExpression.of(numbered(number)), otherwise), "LAG or LEAD");
        return new Call(Function.COALESCE, results, results.getFirst().type());
    }

    private Expression numbered(Expression number) {
        Frame.Edge place = new Frame.Edge.Value(fetching.operand(plus(plus(number, number), Literals.bigint(-1))));
        return fetching.pick("value", value, 0, new Frame(place, place));
    }

    private Expression countThrough(Frame.Edge end) {
        return count(new Frame(new Frame.Edge.Unbounded(), end));
    }

    private Expression count(Frame frame) {
        return counting.total(Measure.of(BuiltIn.COUNT, value), frame);
    }

    private static Expression plus(Expression left, Expression right) {
        return new Call(Function.ADD, List.of(left, right), Type.BIGINT);
    }
}
