package dev.tideline.sql.bind;

import dev.tideline.algebra.AggregateFunction;
import dev.tideline.algebra.AggregateFunction.BuiltIn;
import dev.tideline.algebra.AggregateFunction.Defined;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.sql.tree.ExpressionNode;
import dev.tideline.sql.tree.ExpressionNode.FunctionCall;
import dev.tideline.sql.tree.ExpressionNode.Over;
import dev.tideline.sql.tree.ExpressionNode.Star;
import dev.tideline.sql.tree.SyntaxNode;
import dev.tideline.sql.typing.Conditions;
import dev.tideline.sql.typing.Library;
import dev.tideline.sql.typing.TypedExpression;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Reads calls of aggregate functions. */
final class AggregateCalls {
    private static final Map<String, BuiltIn> BY_NAME = new HashMap<>(Map.of(
            "every", BuiltIn.BOOL_AND,
            "any_value", BuiltIn.MIN,
            "variance", BuiltIn.VAR_SAMP,
            "stddev", BuiltIn.STDDEV_SAMP,
            "min_by", BuiltIn.ARG_MIN,
            "max_by", BuiltIn.ARG_MAX));

    /** Those that repeats can change. */
    private static final Set<BuiltIn> COUNTING = Set.of(
            BuiltIn.COUNT,
            BuiltIn.SUM,
            BuiltIn.AVG,
            BuiltIn.VAR_POP,
            BuiltIn.VAR_SAMP,
            BuiltIn.STDDEV_POP,
            BuiltIn.STDDEV_SAMP,
            BuiltIn.STRING_AGG);

    /** Names that the binder itself gives a meaning. */
    private static final Set<String> BOUND_APART = Set.of(
            "grouping", "cast", "try_cast", "random", Series.NAME, "median", "percentile_cont", "percentile_disc");

    static {
        for (BuiltIn function : BuiltIn.values()) {
            if (function != BuiltIn.SINGLE_VALUE
                    && function != BuiltIn.HISTOGRAM
                    && !Statistical.has(function.name().toLowerCase(Locale.ROOT))) {
                BY_NAME.put(function.name().toLowerCase(Locale.ROOT), function);
            }
        }
    }

    private AggregateCalls() {}

    /** GROUPING counts too: it also has a value only for groups. */
    static boolean isAggregate(SyntaxNode node, Binding binding) {
        return node instanceof FunctionCall call
                && (call.hasAggregateClause()
                        || PercentileCalls.is(call)
                        || Collecting.has(call.name())
                        || Statistical.has(call.name())
                        || isGrouping(call)
                        || function(call, binding).isPresent());
    }

    static boolean isBuiltIn(String name) {
        return BY_NAME.containsKey(name)
                || Collecting.has(name)
                || Statistical.has(name)
                || TableFunctions.has(name)
                || BOUND_APART.contains(name)
                || WindowBinder.FUNCTIONS.contains(name)
                || Library.has(name);
    }

    private static Optional<? extends AggregateFunction> function(FunctionCall call, Binding binding) {
        Optional<String> users = UserAggregates.nameIn(call);
        return users.isPresent()
                ? binding.lookups().aggregate(users.get())
                : Optional.ofNullable(BY_NAME.get(call.name()));
    }

    /** The aggregate calls in a clause. One that runs over a window is not among them, but those inside it are. */
    static List<FunctionCall> find(SyntaxNode clause, Binding binding) {
        List<FunctionCall> found = new ArrayList<>();
        for (SyntaxNode call : Syntax.find(clause, node -> node instanceof Over || isAggregate(node, binding))) {
            if (call instanceof Over over) {
                found.addAll(find(over.window(), binding));
                over.call().children().forEach(part -> found.addAll(find(part, binding)));
            } else {
                found.add((FunctionCall) call);
            }
        }
        return found;
    }

    static boolean isGrouping(FunctionCall call) {
        return Syntax.calls(call, "grouping");
    }

    /** A FILTER makes the arguments NULL in the rows that fail it, and every aggregate skips those. */
    static Compound read(FunctionCall call, Scope scope, List<WindowStep.Key> windowOrder) {
        if (!call.order().isEmpty() && !call.name().equals("string_agg") && !Collecting.has(call.name())) {
            throw Syntax.unsupported(call.span(), "ORDER BY inside a call of " + call.name());
        }
        boolean filtered = call.filter() != null;
        Expression condition = filtered ? filter(call, scope) : Expression.TRUE;
        SubqueryGuard guard = filtered ? SubqueryGuard.NONE.ifTrue(condition) : SubqueryGuard.NONE;
        UnaryOperator<Measure> ofSome = measure -> filtered ? onlyIf(condition, measure) : measure;
        return Collecting.read(call, scope, guard, windowOrder)
                .or(() -> Statistical.read(call, scope, new ExpressionBinder(scope, guard)))
                .or(() -> PercentileCalls.read(call, scope))
                .map(whole -> new Compound(whole.parts().stream().map(ofSome).toList(), whole.finish()))
                .orElseGet(() -> Compound.of(ofSome.apply(ordinary(call, scope, guard, windowOrder))));
    }

    private static Measure onlyIf(Expression condition, Measure measure) {
        List<Expression> arguments = measure.arguments().isEmpty() ? List.of(Expression.TRUE) : measure.arguments();
        return new Measure(
                measure.function(),
                arguments.stream()
                        .map(argument -> Conditions.choose(condition, argument, new Literal(null, argument.type())))
                        .toList(),
                measure.distinct());
    }

    private static Expression filter(FunctionCall call, Scope scope) {
        Expression condition = new ExpressionBinder(scope).condition(call.filter(), "FILTER");
        return picksRow(call) ? scope.block().asFirstBound(call.filter(), SubqueryGuard.NONE, condition) : condition;
    }

    /** {@link SharedTies} must be able to see that such calls have one key and one filter. */
    private static boolean picksRow(FunctionCall call) {
        BuiltIn function = BY_NAME.get(call.name());
        return function == BuiltIn.ARG_MIN || function == BuiltIn.ARG_MAX;
    }

    static boolean isChangedByRepeats(AggregateFunction function) {
        return function instanceof Defined || COUNTING.contains(function);
    }

    private static Type parameterType(AggregateFunction function) {
        return switch (function) {
            case BuiltIn.BOOL_AND, BuiltIn.BOOL_OR -> Type.BOOLEAN;
            case BuiltIn.VAR_POP, BuiltIn.VAR_SAMP, BuiltIn.STDDEV_POP, BuiltIn.STDDEV_SAMP -> Type.DOUBLE;
            default -> Type.TEXT;
        };
    }

    private static Measure ordinary(
            FunctionCall call, Scope scope, SubqueryGuard guard, List<WindowStep.Key> windowOrder) {
        AggregateFunction function = function(call, scope.binding())
                .orElseThrow(() -> Syntax.unsupported(call.span(), "The aggregate function " + call.written()));
        boolean distinct = call.distinct();
        if (function == BuiltIn.STRING_AGG) {
            return new Measure(function, StringAggregate.arguments(call, scope, windowOrder), distinct);
        }
        int expected = function instanceof Defined defined
                ? defined.definition().parameters().size()
                : picksRow(call) ? 2 : 1;
        if (call.arguments().size() != expected) {
            throw new SqlException(
                    SqlState.UNDEFINED_FUNCTION,
                    "%s takes %d argument(s)"
                            .formatted(UserAggregates.nameIn(call).orElse(call.name()), expected));
        }
        if (function == BuiltIn.COUNT
                && call.arguments().getFirst() instanceof Star star
                && star.table().isEmpty()) {
            return Measure.ROW_COUNT;
        }
        if (function == BuiltIn.COUNT && distinct && call.arguments().getFirst() instanceof ExpressionNode.Row row) {
            // A row is never NULL, whatever its members are.
            return new Measure(
                    function,
                    Stream.concat(
                                    Stream.of(Expression.TRUE),
                                    row.members().stream()
                                            .map(new ExpressionBinder(scope, guard)::term)
                                            .map(TypedExpression::value))
                            .toList(),
                    true);
        }
        List<Expression> arguments = call.arguments().stream()
                .map(operand -> new ExpressionBinder(scope, guard).term(operand))
                .map(term -> term.parameterAs(parameterType(function)).value())
                .toList();
        if (picksRow(call)) {
            Expression key = scope.block().asFirstBound(call.arguments().getLast(), guard, arguments.getLast());
            return new Measure(function, List.of(arguments.getFirst(), key));
        }

        return new Measure(function, arguments, distinct && isChangedByRepeats(function));
    }
}
