package dev.tideline.sql.bind;

import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Frame;
import dev.tideline.plan.Function;
import dev.tideline.sql.syntax.TypeName;
import dev.tideline.sql.typing.Arithmetic;
import dev.tideline.sql.typing.Coercions;
import dev.tideline.sql.typing.Conditions;
import dev.tideline.sql.typing.Intervals;
import dev.tideline.sql.typing.Literals;
import dev.tideline.sql.typing.TypedExpression;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlWindow;

/** Binds a window's ROWS or RANGE clause. A RANGE offset becomes a column: the sort key, moved that far. */
final class FrameBinder {
    /** The forms of an edge, in the order in which they may follow each other. */
    private enum Form {
        FIRST,
        PRECEDING,
        CURRENT,
        FOLLOWING,
        LAST
    }

    private final Scope scope;
    private final SqlWindow window;
    private final Map<SqlNode, Expression> movedKeys = new IdentityHashMap<>();
    private List<WindowStep.Key> order;

    FrameBinder(Scope scope, SqlWindow window, List<WindowStep.Key> order) {
        this.scope = scope;
        this.window = window;
        this.order = order;
        List<SqlNode> offsets = Stream.of(window.getLowerBound(), window.getUpperBound())
                .filter(SqlCall.class::isInstance)
                .toList();
        if (!window.isRows() && !offsets.isEmpty()) {
            moveKey(offsets);
        }
    }

    /** The window's order, its key widened if an offset needs that. */
    List<WindowStep.Key> order() {
        return order;
    }

    Frame frame(WindowStep step) {
        if (window.getLowerBound() == null) {
            return Frame.THROUGH_PEERS;
        }
        Form start = form(window.getLowerBound());
        Form end = form(window.getUpperBound());
        if (start == Form.LAST || end == Form.FIRST || start.compareTo(end) > 0) {
            throw invalid("the frame ends before it starts");
        }
        return new Frame(edge(window.getLowerBound(), step), edge(window.getUpperBound(), step));
    }

    private void moveKey(List<SqlNode> offsets) {
        if (order.size() != 1) {
            throw invalid("RANGE with an offset needs exactly one ORDER BY column");
        }
        WindowStep.Key key = order.getFirst();
        Type type = key.value().type();
        if (type.kind() == Type.Kind.TEXT
                || type.kind() == Type.Kind.BOOLEAN
                || Intervals.is(new ExpressionBinder(scope)
                        .term(Ordering.withoutDirection(window.getOrderList().getFirst())))) {
            throw SqlException.notSupported("RANGE with an offset, over anything but numbers, dates and timestamps,");
        }
        TypedExpression widened = TypedExpression.of(widened(key.value()));
        List<TypedExpression> terms = new ArrayList<>(List.of(widened));
        for (SqlNode edge : offsets) {
            boolean down = (form(edge) == Form.PRECEDING) != key.descending();
            TypedExpression offset = rangeOffset(edge, key.value().type());
            TypedExpression moved = Arithmetic.apply(down ? Function.SUBTRACT : Function.ADD, widened, offset);
            if (isInfinite(offset)) {
                // Infinity less infinity is NaN. As in PostgreSQL, such an edge shuts no number out.
                Expression cancels = Conditions.compare(Function.EQUAL, widened, infinity(down));
                boolean isUpper = (edge == window.getUpperBound()) != key.descending();
                List<Expression> edges = Coercions.unify(List.of(infinity(isUpper), moved), "RANGE");
                moved = TypedExpression.of(Conditions.choose(cancels, edges.getFirst(), edges.getLast()));
            }
            terms.add(moved);
        }
        List<Expression> values = Coercions.unify(terms, "RANGE");
        order = List.of(new WindowStep.Key(values.getFirst(), key.descending(), key.nullsFirst()));
        for (int index = 0; index < offsets.size(); index++) {
            movedKeys.put(offsets.get(index), values.get(index + 1));
        }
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

    private TypedExpression rangeOffset(SqlNode edge, Type keyType) {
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

    private Frame.Edge edge(SqlNode node, WindowStep step) {
        Form form = form(node);
        if (form == Form.FIRST || form == Form.LAST) {
            return new Frame.Edge.Unbounded();
        }
        if (!window.isRows()) {
            return form == Form.CURRENT
                    ? new Frame.Edge.Peers()
                    : new Frame.Edge.Value(step.operand(movedKeys.get(node)));
        }
        long rows = form == Form.CURRENT ? 0 : constant(scope, offset(node), "ROWS", 0);
        if (rows < 0) {
            throw new SqlException(SqlState.INVALID_FRAME_SIZE, "a frame's offset must not be negative");
        }
        return new Frame.Edge.Rows(form == Form.PRECEDING ? -rows : rows);
    }

    private TypedExpression offset(SqlNode edge) {
        return new ExpressionBinder(scope).term(((SqlCall) edge).operand(0));
    }

    private static Form form(SqlNode edge) {
        if (edge == null || SqlWindow.isCurrentRow(edge)) {
            return Form.CURRENT;
        }
        if (edge instanceof SqlCall) {
            return edge.getKind() == SqlKind.PRECEDING ? Form.PRECEDING : Form.FOLLOWING;
        }
        return SqlWindow.isUnboundedPreceding(edge) ? Form.FIRST : Form.LAST;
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
