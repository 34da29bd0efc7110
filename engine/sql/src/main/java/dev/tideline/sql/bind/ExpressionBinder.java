package dev.tideline.sql.bind;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.sql.syntax.Respelling;
import dev.tideline.sql.syntax.Tokens;
import dev.tideline.sql.syntax.TypeName;
import dev.tideline.sql.typing.Arithmetic;
import dev.tideline.sql.typing.Coercions;
import dev.tideline.sql.typing.Conditions;
import dev.tideline.sql.typing.Library;
import dev.tideline.sql.typing.Literals;
import dev.tideline.sql.typing.SimilarPatterns;
import dev.tideline.sql.typing.TypedExpression;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlDynamicParam;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlNumericLiteral;
import org.apache.calcite.sql.fun.SqlBetweenOperator;
import org.apache.calcite.sql.fun.SqlCase;
import org.apache.calcite.sql.fun.SqlLikeOperator;

/** Resolves the names in an expression and gives each part its type. */
final class ExpressionBinder {
    private static final Set<SqlKind> RESPELLED_OPERATORS = Set.of(SqlKind.BITAND, SqlKind.BITXOR);

    private final Scope scope;
    private final SubqueryGuard guard;

    /**
     * Whether each part of the text is matched with the keys of grouping sets before it is spelled out. Else a key
     * such as lower(x) would be found inside x ILIKE y, which should be NULL where x is.
     */
    private final boolean matchesKeys;

    ExpressionBinder(Scope scope) {
        this(scope, SubqueryGuard.NONE);
    }

    ExpressionBinder(Scope scope, SubqueryGuard guard) {
        this(scope, guard, scope.block().hasGroupingSets());
    }

    private ExpressionBinder(Scope scope, SubqueryGuard guard, boolean matchesKeys) {
        this.scope = scope;
        this.guard = guard;
        this.matchesKeys = matchesKeys;
    }

    /** The node's meaning for the scope's current rows, which may be groups. */
    TypedExpression term(SqlNode node) {
        try {
            return bind(node).map(scope.block()::overGroups);
        } catch (SqlException error) {
            return failed(node, error);
        }
    }

    Expression condition(SqlNode node, String clause) {
        return Coercions.condition(term(node), clause);
    }

    private TypedExpression bind(SqlNode node) {
        if (matchesKeys
                && new ExpressionBinder(scope, guard, false).bind(node)
                        instanceof TypedExpression.Typed(Expression whole)
                && scope.block().isKey(whole)) {
            return TypedExpression.of(scope.block().overGroups(whole));
        }
        Optional<Expression> known = scope.block().alreadyBound(node);
        if (known.isPresent()) {
            return TypedExpression.of(known.get());
        }
        return spelledOut(node);
    }

    private TypedExpression spelledOut(SqlNode node) {
        try {
            return meaning(node);
        } catch (SqlException error) {
            return failed(node, error);
        }
    }

    /** In a rehearsal, a parameter's wrong type must not hide the use that gives it the right one. */
    private TypedExpression failed(SqlNode node, SqlException error) {
        if (scope.binding().isRehearsing() && Binding.mayBeOfTypes(error)) {
            return new TypedExpression.Untyped(null);
        }
        throw LocatedError.at(node, error);
    }

    private ExpressionBinder under(SubqueryGuard narrower) {
        return new ExpressionBinder(scope, narrower, matchesKeys);
    }

    /** A simple CASE's operand, or a named window, is reached several times. A subquery in it is still one value. */
    private TypedExpression subquery(SqlCall call) {
        Subqueries subqueries = new Subqueries(scope, guard);
        Expression value = scope.block()
                .guarded(guard, () -> Syntax.isQuery(call) ? subqueries.scalar(call) : subqueries.truth(call));
        scope.block().remember(Map.of(call, value));
        return TypedExpression.of(value);
    }

    private TypedExpression meaning(SqlNode node) {
        return switch (node) {
            case SqlIdentifier identifier when !identifier.isStar() -> scope.column(identifier.names);
            case SqlLiteral literal -> literal(literal);
            case SqlDynamicParam parameter -> scope.binding().parameter(parameter.getIndex());
            case SqlCase choice -> TypedExpression.of(choice(choice));
            case SqlCall call when Syntax.isQuery(call) || Subqueries.isTest(call) -> subquery(call);
            case SqlCall call
            when RandomDraws.isDraw(call) ->
                TypedExpression.of(scope.binding().draws().draw(call, scope.block()));
            case SqlCall call
            when Syntax.isPower(call) ->
                scope.binding()
                        .library()
                        .call("power", all(List.of(((SqlCall) call.operand(0)).operand(0), call.operand(1))));
            case SqlCall call
            when Syntax.isAtTimeZone(call) ->
                scope.binding()
                        .library()
                        .call("timezone", all(List.of(call.operand(1), ((SqlCall) call.operand(0)).operand(0))));
            case SqlCall call
            when OutputNames.isCast(call) ->
                scope.binding()
                        .library()
                        .cast(bind(call.operand(0)), TypeName.read(new Tokens(Syntax.string(call.operand(1)))));
            case SqlCall call
            when AggregateCalls.isAggregate(call, scope.binding()) ->
                throw new SqlException(SqlState.GROUPING_ERROR, "aggregate functions are not allowed here");
            case SqlCall call
            when call.getKind() == SqlKind.OVER -> throw FrameBinder.invalid("window functions are not allowed here");
            case SqlCall call -> call(call);
            default -> throw Syntax.unsupported(node);
        };
    }

    private static TypedExpression literal(SqlLiteral literal) {
        if (literal instanceof SqlNumericLiteral number) {
            return TypedExpression.of(
                    Literals.number(number.getValueAs(BigDecimal.class), number.isExact() && number.isInteger()));
        }
        return switch (literal.getTypeName()) {
            case NULL -> new TypedExpression.Untyped(null);
            case CHAR -> new TypedExpression.Untyped(Syntax.string(literal));
            case BOOLEAN -> TypedExpression.of(literal.booleanValue() ? Expression.TRUE : Literals.FALSE);
            default -> throw Syntax.unsupported(literal);
        };
    }

    private TypedExpression call(SqlCall call) {
        String function = Syntax.functionName(call);
        if (function.equals(Respelling.UNFOLDED)) {
            return bind(call.operand(0));
        }
        if (!function.isEmpty()) {
            if (call.getFunctionQuantifier() != null
                    || Syntax.children(call).stream().anyMatch(AggregateCalls::isStar)) {
                throw SqlException.notSupported("The aggregate function " + function);
            }
            List<SqlNode> arguments = call.getOperandList();
            List<TypedExpression> terms = function.equals("coalesce") ? fallbacks(arguments) : all(arguments);
            return scope.binding().library().call(function, terms);
        }
        return switch (call.getKind()) {
            case TIMES -> arithmetic(Function.MULTIPLY, call);
            case DIVIDE -> arithmetic(Function.DIVIDE, call);
            case MOD -> arithmetic(Function.MODULO, call);
            case MINUS_PREFIX, PLUS_PREFIX ->
                Arithmetic.sign(call.getKind() == SqlKind.MINUS_PREFIX, bind(call.operand(0)));
            default -> call.isA(RESPELLED_OPERATORS) ? respelledOperator(call) : TypedExpression.of(predicate(call));
        };
    }

    private TypedExpression arithmetic(Function function, SqlCall call) {
        List<TypedExpression> terms = all(call.getOperandList());
        return Arithmetic.apply(function, terms.getFirst(), terms.getLast());
    }

    /** {@code left & 'operator' & right}, or the same with {@code ^}. */
    private TypedExpression respelledOperator(SqlCall call) {
        if (!(call.operand(0) instanceof SqlCall start) || start.getKind() != call.getKind()) {
            throw Syntax.unsupported(call);
        }
        return scope.binding()
                .library()
                .call(Syntax.string(start.operand(1)), all(List.of(start.operand(0), call.operand(1))));
    }

    private Expression predicate(SqlCall call) {
        SqlKind kind = call.getKind();
        return switch (kind) {
            case AND -> Expressions.and(conditions(Syntax.flatten(call, kind), "AND", SubqueryGuard::unlessFalse));
            case OR -> Conditions.or(conditions(Syntax.flatten(call, kind), "OR", SubqueryGuard::unlessTrue));
            case NOT -> Conditions.not(truth(call));
            case IS_NULL -> Expressions.test(Function.IS_NULL, ofAnyType(call.operand(0)));
            case IS_NOT_NULL -> Expressions.test(Function.IS_NOT_NULL, ofAnyType(call.operand(0)));
            case IS_TRUE, IS_NOT_TRUE ->
                Conditions.notIf(kind == SqlKind.IS_NOT_TRUE, Expressions.test(Function.IS_TRUE, truth(call)));
            case IS_FALSE, IS_NOT_FALSE ->
                Conditions.notIf(
                        kind == SqlKind.IS_NOT_FALSE, Expressions.test(Function.IS_TRUE, Conditions.not(truth(call))));
            case IN, NOT_IN -> Conditions.notIf(kind == SqlKind.NOT_IN, in(call.operand(0), call.operand(1)));
            case BETWEEN -> between(call, (SqlBetweenOperator) call.getOperator());
            case LIKE -> like(call, (SqlLikeOperator) call.getOperator());
            case SIMILAR ->
                Conditions.notIf(
                        ((SqlLikeOperator) call.getOperator()).isNegated(), similar(all(call.getOperandList())));
            default -> {
                if (!RowComparison.isComparison(kind)) {
                    throw Syntax.unsupported(call);
                }
                if (call.operand(0).getKind() == SqlKind.ROW && Syntax.isQuery(call.operand(1))) {
                    throw SqlException.notSupported("Comparing a row with a subquery, other than by IN, ANY or ALL,");
                }
                yield RowComparison.of(kind, row(call.operand(0)), row(call.operand(1)));
            }
        };
    }

    /** Leaves a parameter's type to its other uses. */
    private Expression ofAnyType(SqlNode node) {
        TypedExpression term = bind(node);
        return term instanceof TypedExpression.Untyped untyped ? new Literal(untyped.text(), Type.TEXT) : term.value();
    }

    private Expression truth(SqlCall call) {
        return Coercions.condition(bind(call.operand(0)), call.getOperator().getName());
    }

    private Expression in(SqlNode value, SqlNode candidates) {
        if (!(candidates instanceof SqlNodeList list)) {
            // Calcite has given the list to the operator after it.
            throw SqlException.notSupported("An operator or a cast straight after IN (...), without parentheses,");
        }
        List<TypedExpression> row = row(value);
        if (row.size() == 1) {
            return Conditions.in(row.getFirst(), all(list), scope.binding()::fold);
        }
        return Conditions.or(list.stream()
                .map(member -> RowComparison.of(SqlKind.EQUALS, row, row(member)))
                .toList());
    }

    private Expression between(SqlCall call, SqlBetweenOperator operator) {
        List<TypedExpression> terms = all(call.getOperandList());
        Expression within = within(terms.get(0), terms.get(1), terms.get(2));
        if (operator.flag == SqlBetweenOperator.Flag.SYMMETRIC) {
            within = Conditions.or(List.of(within, within(terms.get(0), terms.get(2), terms.get(1))));
        }
        return Conditions.notIf(operator.isNegated(), within);
    }

    private static Expression within(TypedExpression value, TypedExpression low, TypedExpression high) {
        return Expressions.and(List.of(
                Conditions.compare(Function.GREATER_OR_EQUAL, value, low),
                Conditions.compare(Function.LESS_OR_EQUAL, value, high)));
    }

    private Expression like(SqlCall call, SqlLikeOperator operator) {
        Library library = scope.binding().library();
        List<TypedExpression> terms = new ArrayList<>(all(call.getOperandList()));
        if (!operator.isCaseSensitive()) {
            if (terms.size() == 3 && !isCaseless(terms.getLast())) {
                throw SqlException.notSupported("A letter as the ESCAPE of ILIKE");
            }
            terms.replaceAll(term -> library.call("lower", List.of(term)));
        }
        return Conditions.notIf(
                operator.isNegated(), library.call("like", terms).value());
    }

    private Expression similar(List<TypedExpression> terms) {
        // Another use of a parameter may have made it a text.
        TypedExpression pattern = SimilarPatterns.asRegularExpression(terms.stream()
                .skip(1)
                .map(term ->
                        term instanceof TypedExpression.Typed(Literal(String text, Type type)) && type.equals(Type.TEXT)
                                ? new TypedExpression.Untyped(text)
                                : term)
                .toList());
        return scope.binding()
                .library()
                .call("~", List.of(terms.getFirst(), pattern))
                .value();
    }

    private static boolean isCaseless(TypedExpression escape) {
        return escape instanceof TypedExpression.Untyped untyped
                && (untyped.text() == null || untyped.text().codePoints().noneMatch(Character::isLetter));
    }

    private Expression choice(SqlCase choice) {
        List<Expression> conditions = new ArrayList<>();
        List<TypedExpression> branches = new ArrayList<>();
        SubqueryGuard rest = guard;
        for (SqlNode when : choice.getWhenOperands()) {
            // The parser gives the comparisons that it makes for a simple CASE the place of the whole.
            boolean madeUp =
                    when.getKind() == SqlKind.EQUALS && when.getParserPosition().equals(choice.getParserPosition());
            conditions.add(Coercions.condition(
                    madeUp ? under(rest).spelledOut(when) : under(rest).bind(when), "CASE/WHEN"));
            branches.add(under(rest.ifTrue(conditions.getLast()))
                    .bind(choice.getThenOperands().get(branches.size())));
            rest = rest.unlessTrue(conditions.getLast());
        }
        branches.add(under(rest).bind(choice.getElseOperand()));
        List<Expression> results = Coercions.unify(branches, "CASE");
        List<Expression> arguments = new ArrayList<>();
        for (Expression condition : conditions) {
            arguments.addAll(List.of(condition, results.get(arguments.size() / 2)));
        }
        arguments.add(results.getLast());
        return new Call(Function.CASE, arguments, results.getLast().type());
    }

    private List<TypedExpression> row(SqlNode node) {
        return all(Syntax.members(node));
    }

    private List<TypedExpression> all(List<SqlNode> nodes) {
        List<TypedExpression> terms = new ArrayList<>(nodes.size());
        for (SqlNode node : nodes) {
            terms.add(bind(node));
        }
        return terms;
    }

    /** @param goesOn which rows reach what follows a condition */
    private List<Expression> conditions(
            List<SqlNode> nodes, String clause, BiFunction<SubqueryGuard, Expression, SubqueryGuard> goesOn) {
        List<Expression> conditions = new ArrayList<>();
        SubqueryGuard rest = guard;
        for (SqlNode node : nodes) {
            conditions.add(Coercions.condition(under(rest).bind(node), clause));
            rest = goesOn.apply(rest, conditions.getLast());
        }
        return conditions;
    }

    /** The arguments of COALESCE, each of which is reached only if those before it are NULL. */
    private List<TypedExpression> fallbacks(List<SqlNode> nodes) {
        List<TypedExpression> terms = new ArrayList<>();
        SubqueryGuard rest = guard;
        for (SqlNode node : nodes) {
            terms.add(under(rest).bind(node));
            if (terms.getLast() instanceof TypedExpression.Typed(Expression value)) {
                rest = rest.ifTrue(Expressions.test(Function.IS_NULL, value));
            }
        }
        return terms;
    }
}
