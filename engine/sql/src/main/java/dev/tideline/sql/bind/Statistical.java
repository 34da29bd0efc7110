package dev.tideline.sql.bind;

import dev.tideline.algebra.AggregateFunction.BuiltIn;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.sql.tree.ExpressionNode.FunctionCall;
import dev.tideline.sql.tree.SortItem;
import dev.tideline.sql.typing.Coercions;
import dev.tideline.sql.typing.Conditions;
import dev.tideline.sql.typing.Literals;
import dev.tideline.sql.typing.TypedExpression;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;

/** Binds the regression family, {@code mode}, and the approximate aggregates. */
final class Statistical {
    private static final Set<String> NAMES = Set.of("""
            corr covar_pop covar_samp regr_avgx regr_avgy regr_count regr_intercept regr_r2 regr_slope regr_sxx regr_sxy regr_syy \
            mode hll_sketch_agg hll_union_agg approx_count_distinct approx_percentile approx_quantile""".split(" "));

    private Statistical() {}

    static boolean has(String name) {
        return NAMES.contains(name);
    }

    /** Empty if it is another aggregate. */
    static Optional<Compound> read(FunctionCall call, Scope scope, ExpressionBinder binder) {
        String name = call.name();
        if (!has(name)) {
            return Optional.empty();
        }
        if (name.equals("mode")) {
            return Optional.of(mode(call, binder));
        }
        List<TypedExpression> terms =
                call.arguments().stream().map(binder::term).toList();
        boolean countsValues = name.equals("approx_count_distinct");
        if (terms.size() != (countsValues || name.startsWith("hll") ? 1 : 2)
                || !call.withinGroup().isEmpty()) {
            throw Coercions.undefined(name, terms);
        }
        if (name.startsWith("hll")) {
            return Optional.of(new Compound(List.of(sketch(name, terms.getFirst())), List::getFirst));
        }
        if (countsValues) {
            return Optional.of(new Compound(
                    List.of(Measure.of(BuiltIn.APPROX_COUNT_DISTINCT, Coercions.sortable(terms.getFirst()))),
                    results ->
                            new Call(Function.COALESCE, List.of(results.getFirst(), Literals.bigint(0)), Type.BIGINT)));
        }
        List<Expression> numbers = terms.stream()
                .map(term -> Coercions.implicit(term, Type.DOUBLE).orElseThrow(() -> Coercions.undefined(name, terms)))
                .toList();
        if (call.distinct()) {
            throw Syntax.unsupported(call.span(), "DISTINCT in a call of " + name);
        }
        return Optional.of(
                name.startsWith("approx")
                        ? percentile(name, numbers.getFirst(), scope.binding().fold(numbers.getLast()))
                        : new Compound(
                                List.of(regression(name, numbers.getFirst(), numbers.getLast())), List::getFirst));
    }

    private static Measure sketch(String name, TypedExpression term) {
        if (name.equals("hll_sketch_agg")) {
            return Measure.of(BuiltIn.HLL_SKETCH_AGG, Coercions.sortable(term));
        }
        Expression bytes =
                Coercions.implicit(term, Type.BYTEA).orElseThrow(() -> Coercions.undefined(name, List.of(term)));
        return Measure.of(BuiltIn.HLL_UNION_AGG, new Call(Function.CHECKED_SKETCH, List.of(bytes), Type.BYTEA));
    }

    private static Compound percentile(String name, Expression value, Expression fraction) {
        if (!(fraction instanceof Literal)) {
            throw SqlException.notSupported("Anything but a constant number for " + name);
        }
        return new Compound(
                List.of(Measure.of(BuiltIn.HISTOGRAM, value)),
                results -> new Call(Function.HISTOGRAM_PERCENTILE, List.of(results.getFirst(), fraction), Type.DOUBLE));
    }

    private static Measure regression(String name, Expression y, Expression x) {
        return switch (name) {
            case "regr_count" -> Measure.of(BuiltIn.COUNT, pairedWith(x, y));
            case "regr_avgx" -> Measure.of(BuiltIn.AVG, pairedWith(x, y));
            case "regr_avgy" -> Measure.of(BuiltIn.AVG, pairedWith(y, x));
            case "regr_sxx" -> new Measure(BuiltIn.REGR_SXY, List.of(x, pairedWith(x, y)));
            case "regr_syy" -> new Measure(BuiltIn.REGR_SXY, List.of(y, pairedWith(y, x)));
            default -> new Measure(BuiltIn.valueOf(name.toUpperCase(Locale.ROOT)), List.of(y, x));
        };
    }

    private static Expression pairedWith(Expression value, Expression other) {
        return Conditions.choose(Expressions.test(Function.IS_NOT_NULL, other), value, new Literal(null, Type.DOUBLE));
    }

    /** {@code mode() WITHIN GROUP (ORDER BY x)}, or {@code mode(x)}. */
    private static Compound mode(FunctionCall call, ExpressionBinder binder) {
        if (call.arguments().size() + call.withinGroup().size() != 1 || call.distinct()) {
            throw new SqlException(
                    SqlState.UNDEFINED_FUNCTION, "mode takes one value, in WITHIN GROUP or as its argument");
        }
        SortItem order = call.arguments().isEmpty()
                ? call.withinGroup().getFirst()
                : SortItem.ascending(call.arguments().getFirst());
        TypedExpression value = TypedExpression.of(binder.term(order.value()).value());
        return new Compound(
                List.of(Measure.mode(value.value(), Ordering.key(order, value).descending())), List::getFirst);
    }

    /** Finishes a mode, over a row for each value with its count. */
    static Measure mostFrequent(Measure mode, Expression value, Expression count) {
        boolean least = mode.function() == BuiltIn.MIN;
        Expression rank = least ? new Call(Function.NEGATE, List.of(count), Type.BIGINT) : count;
        return new Measure(least ? BuiltIn.ARG_MIN : BuiltIn.ARG_MAX, List.of(value, rank));
    }
}
