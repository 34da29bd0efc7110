package dev.tideline.sql.bind;

import dev.tideline.algebra.AggregateFunction.BuiltIn;
import dev.tideline.columns.Column;
import dev.tideline.columns.Interval;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Frame;
import dev.tideline.plan.Function;
import dev.tideline.sql.syntax.TypeName;
import dev.tideline.sql.tree.FrameClause;
import dev.tideline.sql.tree.FrameClause.Bound;
import dev.tideline.sql.tree.FrameClause.Form;
import dev.tideline.sql.tree.WindowNode;
import dev.tideline.sql.typing.Arithmetic;
import dev.tideline.sql.typing.Coercions;
import dev.tideline.sql.typing.Conditions;
import dev.tideline.sql.typing.Intervals;
import dev.tideline.sql.typing.Literals;
import dev.tideline.sql.typing.TypedExpression;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Binds a window's frame. A RANGE offset becomes a column: the sort key, moved that far. GROUPS is a RANGE over dense ranks. */
final class FrameBinder {

    private final Scope scope;
    private final WindowNode window;
    private final Map<Bound, Expression> movedKeys = new IdentityHashMap<>();
    private List<WindowStep.Key> order;

    /**
     * @param denseRank adds that to an earlier step than the frame's
     * @param earlier a step with the window's partitions and order, which comes before the frame's
     */
    FrameBinder(
            Scope scope,
            WindowNode window,
            List<WindowStep.Key> order,
            Supplier<Expression> denseRank,
            Supplier<WindowStep> earlier) {
        this.scope = scope;
        this.window = window;
        this.order = order;
        FrameClause clause = window.frame();
        if (clause == null) {
            return;
        }
        if (clause.unit() == FrameClause.Unit.GROUPS && order.isEmpty()) {
            throw invalid("GROUPS mode requires an ORDER BY clause");
        }
        List<Bound> offsets = Stream.of(clause.start(), clause.end())
                .filter(edge -> edge.offset() != null)
                .toList();
        if (clause.unit() == FrameClause.Unit.RANGE && !offsets.isEmpty()) {
            moveKey(offsets, earlier);
        } else if (clause.unit() == FrameClause.Unit.GROUPS && !offsets.isEmpty()) {
            moveRank(offsets, denseRank.get());
        }
    }

    private void moveRank(List<Bound> offsets, Expression rank) {
        order = List.of(WindowStep.Key.ascending(rank));
        for (Bound edge : offsets) {
            long distance = Math.clamp(distance(edge), Long.MIN_VALUE / 2, Long.MAX_VALUE / 2);
            movedKeys.put(
                    edge, new Expression.Call(Function.ADD, List.of(rank, Literals.bigint(distance)), Type.BIGINT));
        }
    }

    /** The window's order, its key widened if an offset needs that. */
    List<WindowStep.Key> order() {
        return order;
    }

    Frame frame(WindowStep step) {
        FrameClause clause = window.frame();
        if (clause == null) {
            return Frame.THROUGH_PEERS;
        }
        Form start = clause.start().form();
        Form end = clause.end().form();
        if (start == Form.UNBOUNDED_FOLLOWING || end == Form.UNBOUNDED_PRECEDING || start.compareTo(end) > 0) {
            throw invalid("the frame ends before it starts");
        }
        return new Frame(
                edge(clause.start(), step),
                edge(clause.end(), step),
                Frame.Exclusion.valueOf(clause.exclusion().name()));
    }

    private void moveKey(List<Bound> offsets, Supplier<WindowStep> earlier) {
        if (order.size() != 1) {
            throw invalid("RANGE with an offset needs exactly one ORDER BY column");
        }
        WindowStep.Key key = order.getFirst();
        Type type = key.value().type();
        if (!(type.isNumber() || type.isTime() || type.equals(Type.REAL))
                || Intervals.is(new ExpressionBinder(scope)
                        .term(window.order().getFirst().value()))) {
            throw SqlException.notSupported("RANGE with an offset, over anything but numbers, dates and timestamps,");
        }
        TypedExpression widened = TypedExpression.of(widened(key.value()));
        List<TypedExpression> terms = new ArrayList<>(List.of(widened));
        for (Bound edge : offsets) {
            boolean down = (edge.form() == Form.PRECEDING) != key.descending();
            TypedExpression offset = rangeOffset(edge, key.value().type());
            TypedExpression moved = Arithmetic.apply(down ? Function.SUBTRACT : Function.ADD, widened, offset);
            if (isInfinite(offset)) {
                // Infinity less infinity is NaN. As in PostgreSQL, such an edge shuts no number out.
                Expression cancels = Conditions.compare(Function.EQUAL, widened, infinity(down));
                boolean isUpper = (edge == window.frame().end()) != key.descending();
                List<Expression> edges = Coercions.unify(List.of(infinity(isUpper), moved), "RANGE");
                moved = TypedExpression.of(Conditions.choose(cancels, edges.getFirst(), edges.getLast()));
            }
            terms.add(
                    mayGoBack(type, offset, moved.value())
                            ? moved.map(bound -> furthestSoFar(bound, key, earlier.get()))
                            : moved);
        }
        List<Expression> values = Coercions.unify(terms, "RANGE");
        order = List.of(new WindowStep.Key(values.getFirst(), key.descending(), key.nullsFirst()));
        for (int index = 0; index < offsets.size(); index++) {
            movedKeys.put(offsets.get(index), values.get(index + 1));
        }
    }

    /** A month before 29 March at 01:00 is earlier than a month before 28 March at 23:00. Days do the same where clocks change. */
    private boolean mayGoBack(Type key, TypedExpression offset, Expression moved) {
        if (key.equals(Type.DATE)
                || !Intervals.is(offset)
                || !(scope.binding().fold(offset.value()) instanceof Literal(BigInteger packed, Type _))) {
            return false;
        }
        Interval by = Interval.unpack(packed);
        return by.months() != 0
                || (by.days() != 0
                        && moved instanceof Expression.Call shift
                        && shift.function() == Function.SHIFT_IN_ZONE);
    }

    /** In PostgreSQL an edge never moves back within its partition. */
    private static Expression furthestSoFar(Expression bound, WindowStep.Key key, WindowStep step) {
        Expression furthest = step.total(
                "frame edge", Measure.of(key.descending() ? BuiltIn.MIN : BuiltIn.MAX, bound), Frame.THROUGH_PEERS);
        return Conditions.choose(
                Expressions.test(Function.IS_NULL, key.value()), new Literal(null, bound.type()), furthest);
    }

    private boolean isInfinite(TypedExpression offset) {
        return comparesToInfinity(Function.EQUAL, offset);
    }

    private boolean isNaN(TypedExpression offset) {
        return comparesToInfinity(Function.GREATER, offset);
    }

    private boolean comparesToInfinity(Function comparison, TypedExpression offset) {
        return (offset.is(Type.Kind.DOUBLE) || offset.is(Type.Kind.REAL))
                && Expressions.isTrue(scope.binding().fold(Conditions.compare(comparison, offset, infinity(true))));
    }

    private static TypedExpression infinity(boolean positive) {
        return TypedExpression.of(
                new Literal(positive ? Double.POSITIVE_INFINITY : Double.NEGATIVE_INFINITY, Type.DOUBLE));
    }

    /** An edge may lie beyond the key's own type. */
    static Expression widened(Expression key) {
        return !key.type().isInteger()
                ? key
                : Coercions.cast(key, key.type().equals(Type.BIGINT) ? Type.decimal(20, 0) : Type.BIGINT);
    }

    private TypedExpression rangeOffset(Bound edge, Type keyType) {
        TypedExpression offset = offset(edge);
        boolean isTime = keyType.isTime();
        if (offset instanceof TypedExpression.Untyped && !keyType.isInteger()) {
            String type = isTime ? "interval" : keyType.kind() == Type.Kind.DECIMAL ? "numeric" : "float8";
            offset = Coercions.explicit(offset, new TypeName(type, List.of()));
        }
        if (Intervals.is(offset) != isTime) {
            throw SqlException.notSupported("RANGE with this type of offset for this type of key");
        }
        if (offset instanceof TypedExpression.Untyped untyped
                && (keyType.isDecimal() || keyType.layout() == Type.Layout.DOUBLE)) {
            offset = TypedExpression.of(untyped.as(keyType.equals(Type.REAL) ? Type.DOUBLE : keyType));
        }
        TypedExpression zero =
                Intervals.is(offset) ? new TypedExpression.Untyped("0 days") : TypedExpression.of(Literals.bigint(0));
        Expression negative = scope.binding().fold(Conditions.compare(Function.LESS, offset, zero));
        if (!(negative instanceof Literal) || Expressions.isTrue(negative)) {
            throw new SqlException(
                    SqlState.INVALID_FRAME_SIZE, "a frame's offset must be a constant, and not negative");
        }
        // A parameter is NULL while its statement is only being described.
        boolean isNull = negative instanceof Literal(Object value, Type _)
                && value == null
                && !scope.binding().isDescribing();
        if (isNull || isNaN(offset)) {
            throw new SqlException(SqlState.INVALID_FRAME_SIZE, "a frame's offset must not be NULL or NaN");
        }
        return offset;
    }

    private Frame.Edge edge(Bound node, WindowStep step) {
        Form form = node.form();
        if (form == Form.UNBOUNDED_PRECEDING || form == Form.UNBOUNDED_FOLLOWING) {
            return new Frame.Edge.Unbounded();
        }
        if (window.frame().unit() != FrameClause.Unit.ROWS) {
            return form == Form.CURRENT_ROW
                    ? new Frame.Edge.Peers()
                    : new Frame.Edge.Value(step.operand(movedKeys.get(node)));
        }
        return new Frame.Edge.Rows(form == Form.CURRENT_ROW ? 0 : distance(node));
    }

    /** In rows or in groups, and negative if they precede. */
    private long distance(Bound edge) {
        long count = constant(scope, offset(edge), window.frame().unit().name(), 0);
        if (count < 0) {
            throw new SqlException(SqlState.INVALID_FRAME_SIZE, "a frame's offset must not be negative");
        }
        return edge.form() == Form.PRECEDING ? -count : count;
    }

    private TypedExpression offset(Bound edge) {
        return new ExpressionBinder(scope).term(edge.offset());
    }

    /** @param placeholder stands in for a parameter while a statement is only being described */
    static long constant(Scope scope, TypedExpression term, String purpose, long placeholder) {
        Expression value = scope.binding().fold(Coercions.assign(term, new Column(purpose, Type.BIGINT, true)));
        if (value instanceof Literal(Long number, Type _)) {
            return number;
        }
        if (value instanceof Literal && scope.binding().isDescribing()) {
            return placeholder;
        }
        throw SqlException.notSupported("Anything but a constant number for " + purpose);
    }

    static SqlException invalid(String message) {
        return new SqlException(SqlState.WINDOWING_ERROR, message);
    }
}
