package dev.tideline.sql.bind;

import dev.tideline.algebra.AggregateFunction;
import dev.tideline.algebra.AggregateFunction.BuiltIn;
import dev.tideline.algebra.AggregateFunction.Defined;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.sql.typing.Conditions;
import dev.tideline.sql.typing.Library;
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
            BuiltIn.STDDEV_SAMP);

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
                || isGrouping(node)
                || function(node, binding).isPresent();
    }

    static boolean isBuiltIn(String name) {
        return BY_NAME.containsKey(name) || name.equals("grouping") || name.equals("cast") || Library.has(name);
    }

    /** Only a name that is not built in is looked up, since that needs the catalog. */
    private static Optional<? extends AggregateFunction> function(SqlNode node, Binding binding) {
        String name = Syntax.functionName(node);
        return name.isEmpty() || isBuiltIn(name)
                ? Optional.ofNullable(BY_NAME.get(name))
                : binding.definedAggregate(name);
    }

    static boolean isGrouping(SqlNode node) {
        return Syntax.functionName(node).equals("grouping");
    }

    static boolean isStar(SqlNode node) {
        return node instanceof SqlIdentifier identifier && identifier.isStar();
    }

    /** A FILTER makes the arguments NULL in the rows that fail it, and every aggregate skips those. */
    static Measure read(SqlCall node, Scope scope) {
        ExpressionBinder binder = new ExpressionBinder(scope);
        boolean filtered = node.getKind() == SqlKind.FILTER;
        SqlCall call = filtered ? node.operand(0) : node;
        AggregateFunction function = function(call, scope.binding())
                .orElseThrow(() -> SqlException.notSupported("The aggregate function " + Syntax.functionName(call)));
        int expected = function instanceof Defined defined
                ? defined.definition().parameters().size()
                : function == BuiltIn.ARG_MIN || function == BuiltIn.ARG_MAX ? 2 : 1;
        if (call.operandCount() != expected) {
            throw new SqlException(
                    SqlState.UNDEFINED_FUNCTION,
                    "%s takes %d argument(s)".formatted(Syntax.functionName(call), expected));
        }
        List<Expression> arguments = new ArrayList<>();
        if (function != BuiltIn.COUNT
                || !isStar(call.operand(0))
                || ((SqlIdentifier) call.operand(0)).names.size() > 1) {
            call.getOperandList()
                    .forEach(operand -> arguments.add(binder.term(operand).value()));
        }
        if (filtered) {
            Expression condition = binder.condition(node.operand(1), "FILTER");
            if (arguments.isEmpty()) {
                arguments.add(Expression.TRUE);
            }
            arguments.replaceAll(
                    argument -> Conditions.choose(condition, argument, new Literal(null, argument.type())));
        }
        Relation rows = scope.block().relation();
        if (!arguments.stream().allMatch(rows::covers)
                && arguments.stream().allMatch(argument -> Decorrelation.isOuter(argument, rows))) {
            throw SqlException.notSupported("An aggregate over only an enclosing query's columns");
        }
        SqlLiteral quantifier = call.getFunctionQuantifier();
        boolean distinct = quantifier != null && quantifier.getValue() == SqlSelectKeyword.DISTINCT;
        return new Measure(
                function, arguments, distinct && (function instanceof Defined || COUNTING.contains(function)));
    }
}
