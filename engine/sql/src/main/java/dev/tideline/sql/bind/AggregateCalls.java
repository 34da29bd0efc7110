package dev.tideline.sql.bind;

import dev.tideline.algebra.AggregateFunction;
import dev.tideline.algebra.AggregateFunction.BuiltIn;
import dev.tideline.algebra.AggregateFunction.Defined;
import dev.tideline.algebra.AggregateFunction.Percentile;
import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.sql.typing.Coercions;
import dev.tideline.sql.typing.Conditions;
import dev.tideline.sql.typing.Intervals;
import dev.tideline.sql.typing.Library;
import dev.tideline.sql.typing.TypedExpression;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlSelectKeyword;

/** Reads calls of aggregate functions. */
final class AggregateCalls {
    private static final Map<String, BuiltIn> BY_NAME = new HashMap<>(Map.of(
            "every", BuiltIn.BOOL_AND,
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
    private static final Set<String> BOUND_APART =
            Set.of("grouping", "cast", "random", Series.NAME, "median", "percentile_cont", "percentile_disc");

    static {
        for (BuiltIn function : BuiltIn.values()) {
            if (function != BuiltIn.SINGLE_VALUE) {
                BY_NAME.put(function.name().toLowerCase(Locale.ROOT), function);
            }
        }
    }

    private AggregateCalls() {}

    /** GROUPING counts too: it also has a value only for groups. */
    static boolean isAggregate(SqlNode node, Binding binding) {
        return node.getKind() == SqlKind.FILTER
                || isPercentile(node)
                || isGrouping(node)
                || function(node, binding).isPresent();
    }

    static boolean isBuiltIn(String name) {
        return BY_NAME.containsKey(name)
                || BOUND_APART.contains(name)
                || WindowBinder.FUNCTIONS.contains(name)
                || Library.has(name);
    }

    /** Only a name that is not built in is looked up, since that needs the catalog. */
    private static Optional<? extends AggregateFunction> function(SqlNode node, Binding binding) {
        String name = Syntax.functionName(node);
        return name.isEmpty() || isBuiltIn(name)
                ? Optional.ofNullable(BY_NAME.get(name))
                : binding.lookups().aggregate(name);
    }

    /** The aggregate calls in a clause. One that runs over a window is not among them, but those inside it are. */
    static List<SqlNode> find(SqlNode clause, Binding binding) {
        List<SqlNode> found = new ArrayList<>();
        for (SqlNode call : Syntax.find(clause, node -> node.getKind() == SqlKind.OVER || isAggregate(node, binding))) {
            if (call.getKind() != SqlKind.OVER) {
                found.add(call);
                continue;
            }
            List<SqlNode> parts = new ArrayList<>(Syntax.children(call));
            while (parts.getFirst().getKind() == SqlKind.FILTER) {
                parts.addAll(0, Syntax.children(parts.removeFirst()));
            }
            parts.addAll(Syntax.children(parts.removeFirst()));
            parts.forEach(part -> found.addAll(find(part, binding)));
        }
        return found;
    }

    private static boolean isPercentile(SqlNode node) {
        return node.getKind() == SqlKind.WITHIN_GROUP
                || Syntax.functionName(node).equals("median");
    }

    static boolean isGrouping(SqlNode node) {
        return Syntax.functionName(node).equals("grouping");
    }

    static boolean isStar(SqlNode node) {
        return node instanceof SqlIdentifier identifier && identifier.isStar();
    }

    /** A FILTER makes the arguments NULL in the rows that fail it, and every aggregate skips those. */
    static Compound read(SqlCall node, Scope scope, List<WindowStep.Key> windowOrder) {
        boolean filtered = node.getKind() == SqlKind.FILTER;
        SqlCall call = filtered ? node.operand(0) : node;
        Expression condition =
                filtered ? new ExpressionBinder(scope).condition(node.operand(1), "FILTER") : Expression.TRUE;
        SubqueryGuard guard = filtered ? SubqueryGuard.NONE.ifTrue(condition) : SubqueryGuard.NONE;
        Measure measure = isPercentile(call) ? percentile(call, scope) : ordinary(call, scope, guard, windowOrder);
        List<Expression> arguments = new ArrayList<>(measure.arguments());
        if (filtered) {
            if (arguments.isEmpty()) {
                arguments.add(Expression.TRUE);
            }
            arguments.replaceAll(
                    argument -> Conditions.choose(condition, argument, new Literal(null, argument.type())));
        }
        return Compound.of(new Measure(measure.function(), arguments, measure.distinct()));
    }

    static boolean isChangedByRepeats(AggregateFunction function) {
        return function instanceof Defined || COUNTING.contains(function);
    }

    private static Measure ordinary(SqlCall call, Scope scope, SubqueryGuard guard, List<WindowStep.Key> windowOrder) {
        AggregateFunction function = function(call, scope.binding())
                .orElseThrow(() -> SqlException.notSupported("The aggregate function " + Syntax.functionName(call)));
        SqlLiteral quantifier = call.getFunctionQuantifier();
        boolean distinct = quantifier != null && quantifier.getValue() == SqlSelectKeyword.DISTINCT;
        if (function == BuiltIn.STRING_AGG) {
            return new Measure(
                    function, StringAggregate.arguments(call.getOperandList(), distinct, scope, windowOrder), distinct);
        }
        int expected = function instanceof Defined defined
                ? defined.definition().parameters().size()
                : function == BuiltIn.ARG_MIN || function == BuiltIn.ARG_MAX ? 2 : 1;
        if (call.operandCount() != expected) {
            throw new SqlException(
                    SqlState.UNDEFINED_FUNCTION,
                    "%s takes %d argument(s)".formatted(Syntax.functionName(call), expected));
        }
        if (function == BuiltIn.COUNT
                && isStar(call.operand(0))
                && ((SqlIdentifier) call.operand(0)).names.size() == 1) {
            return Measure.ROW_COUNT;
        }
        List<Expression> arguments = call.getOperandList().stream()
                .map(operand -> new ExpressionBinder(scope, guard).term(operand))
                .map(TypedExpression::value)
                .toList();

        return new Measure(function, arguments, distinct && isChangedByRepeats(function));
    }

    /** {@code median(x)}, or {@code percentile_cont} or {@code percentile_disc} WITHIN GROUP. */
    private static Measure percentile(SqlCall call, Scope scope) {
        boolean isMedian = call.getKind() != SqlKind.WITHIN_GROUP;
        SqlCall function = isMedian ? call : call.operand(0);
        List<SqlNode> order = isMedian ? call.getOperandList() : (SqlNodeList) call.operand(1);
        String name = Syntax.functionName(function);
        if (!isMedian && !name.matches("percentile_(cont|disc)")
                || function.operandCount() != 1
                || order.size() != 1
                || function.getFunctionQuantifier() != null) {
            throw SqlException.notSupported("This use of " + name);
        }
        ExpressionBinder binder = new ExpressionBinder(scope);
        TypedExpression sorted = TypedExpression.of(
                binder.term(Ordering.withoutDirection(order.getFirst())).value());
        WindowStep.Key key = Ordering.key(order.getFirst(), sorted);
        boolean continuous = !name.equals("percentile_disc");
        Column number = new Column(name, Type.DOUBLE, true);
        double fraction = 0.5;
        if (!isMedian) {
            Expression given = scope.binding().fold(Coercions.assign(binder.term(function.operand(0)), number));
            if (given instanceof Literal(Double value, Type _)) {
                fraction = value;
            } else if (!scope.binding().isDescribing()) {
                throw SqlException.notSupported("Anything but a constant number for " + name);
            }
        }
        if (!(fraction >= 0 && fraction <= 1)) {
            throw new SqlException(SqlState.OVERFLOW, "percentile value " + fraction + " is not between 0 and 1");
        }
        Expression value = continuous && !Intervals.is(sorted) ? Coercions.assign(sorted, number) : sorted.value();
        return new Measure(new Percentile(fraction, continuous, key.descending()), List.of(value));
    }
}
