package dev.tideline.sql.bind;

import dev.tideline.algebra.AggregateFunction.Percentile;
import dev.tideline.columns.Column;
import dev.tideline.columns.PaddedTextType;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.sql.tree.ExpressionNode.FunctionCall;
import dev.tideline.sql.tree.SortItem;
import dev.tideline.sql.typing.ArrayTerms;
import dev.tideline.sql.typing.Coercions;
import dev.tideline.sql.typing.Conditions;
import dev.tideline.sql.typing.Intervals;
import dev.tideline.sql.typing.Literals;
import dev.tideline.sql.typing.TypedExpression;
import java.util.List;
import java.util.Optional;

/** Reads {@code median(x)}, and {@code percentile_cont} or {@code percentile_disc} WITHIN GROUP, of one fraction or an array. */
record PercentileCalls(Binding binding, String name, Expression value, boolean descending) {
    /** Each becomes an aggregate of its own, and millions of those would fill the planner's heap. */
    private static final int MAX_FRACTIONS = 65_535;

    static boolean is(FunctionCall call) {
        return !call.withinGroup().isEmpty() || call.name().equals("median");
    }

    static Optional<Compound> read(FunctionCall call, Scope scope) {
        if (!is(call)) {
            return Optional.empty();
        }
        boolean isMedian = call.withinGroup().isEmpty();
        String name = call.name();
        if ((!isMedian && !name.matches("percentile_(cont|disc)"))
                || call.arguments().size() != 1
                || call.withinGroup().size() > 1
                || call.distinct()) {
            throw Syntax.unsupported(call.span(), "This use of " + name);
        }
        ExpressionBinder binder = new ExpressionBinder(scope);
        SortItem order = isMedian
                ? SortItem.ascending(call.arguments().getFirst())
                : call.withinGroup().getFirst();
        TypedExpression sorted = TypedExpression.of(binder.term(order.value()).value());
        Expression value = isContinuous(name) && !Intervals.is(sorted)
                ? Coercions.assign(sorted, new Column(name, Type.DOUBLE, true))
                : sorted.value();
        var calls = new PercentileCalls(
                scope.binding(), name, value, Ordering.key(order, sorted).descending());
        TypedExpression fractions = isMedian
                ? TypedExpression.of(new Literal(0.5, Type.DOUBLE))
                : binder.term(call.arguments().getFirst());
        return Optional.of(fractions.is(Type.Kind.ARRAY) ? calls.several(fractions) : calls.one(fractions));
    }

    private static boolean isContinuous(String name) {
        return !name.equals("percentile_disc");
    }

    private Compound one(TypedExpression given) {
        return new Compound(List.of(measure(given)), results -> fromMeasured(results.getFirst()));
    }

    private Measure measure(TypedExpression given) {
        double fraction = constant(given, Type.DOUBLE).value() instanceof Double number ? number : 0.5;
        if (!(fraction >= 0 && fraction <= 1)) {
            throw new SqlException(SqlState.OVERFLOW, "percentile value " + fraction + " is not between 0 and 1");
        }
        Percentile percentile = new Percentile(fraction, isContinuous(name), descending);
        return Compound.of(new Measure(percentile, List.of(holdsSpaces() ? behindItsKey() : value)))
                .parts()
                .getFirst();
    }

    private boolean holdsSpaces() {
        return PaddedTextType.holdsSpaces(value.type());
    }

    /** A percentile sorts what is held, so a BPCHAR goes into an array after its key. */
    private Expression behindItsKey() {
        TypedExpression term = TypedExpression.of(value);
        Expression pair =
                ArrayTerms.of(List.of(TypedExpression.of(Coercions.sortable(term)), Coercions.withPadding(term)));
        return Conditions.choose(Expressions.test(Function.IS_NULL, value), new Literal(null, pair.type()), pair);
    }

    private Expression fromMeasured(Expression result) {
        return holdsSpaces()
                ? Coercions.cast(
                        ArrayTerms.subscript(TypedExpression.of(result), TypedExpression.of(Literals.bigint(2)))
                                .value(),
                        value.type())
                : result;
    }

    /** The whole array is NULL if there are no values. */
    private Compound several(TypedExpression given) {
        Literal array = constant(given, Type.arrayOf(Type.DOUBLE));
        List<TypedExpression> fractions = array.value() == null
                ? List.of(TypedExpression.of(new Literal(0.5, Type.DOUBLE)))
                : ArrayTerms.elements(array);
        if (fractions.size() > MAX_FRACTIONS) {
            throw new SqlException(
                    SqlState.RESOURCE_LIMIT, "%s takes at most %d fractions.".formatted(name, MAX_FRACTIONS));
        }
        if (fractions.isEmpty()) {
            throw SqlException.notSupported("An empty array for " + name);
        }
        return new Compound(fractions.stream().map(this::measure).toList(), results -> {
            Expression all = ArrayTerms.of(results.stream()
                    .map(this::fromMeasured)
                    .map(TypedExpression::of)
                    .toList());
            return Conditions.choose(
                    Expressions.test(Function.IS_NULL, results.getFirst()), new Literal(null, all.type()), all);
        });
    }

    /** A parameter is NULL while its statement is only being described. */
    private Literal constant(TypedExpression given, Type type) {
        Expression folded = binding.fold(Coercions.assign(given, new Column(name, type, true)));
        if (folded instanceof Literal literal && literal.value() != null) {
            return literal;
        }
        if (binding.isDescribing()) {
            return new Literal(null, type);
        }
        throw SqlException.notSupported("Anything but a constant number for " + name);
    }
}
