package dev.tideline.sql.bind;

import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.plan.function.NullRule;
import dev.tideline.sql.syntax.TypeName;
import dev.tideline.sql.tree.ExpressionNode;
import dev.tideline.sql.tree.ExpressionNode.FunctionCall;
import dev.tideline.sql.tree.QueryNode;
import dev.tideline.sql.typing.Coercions;
import dev.tideline.sql.typing.Conditions;
import dev.tideline.sql.typing.TypedExpression;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Binds the body of a user's function in the place of a call. Its parameters are the only columns of a scope that shares the
 * caller's rows, so the plan is the one that the body would give if it were written out there.
 */
public final class FunctionBody {
    /** Only a body's scope has a table of this name. Its columns are the parameters. */
    private static final String PARAMETERS = Field.hidden("parameters");

    private final Scope scope;
    private final SqlFunction.Head head;
    private final QueryNode query;
    private final List<Expression> arguments;

    /** Takes an argument of the right type for each parameter, over the rows of the block. */
    FunctionBody(
            Block block,
            Namespace inside,
            String name,
            SqlFunction.Head head,
            QueryNode query,
            List<Expression> arguments) {
        Binding binding = block.relation().binding();
        List<Field> fields = IntStream.range(0, arguments.size())
                .mapToObj(at -> new Field(head.parameters().get(at).name(), TypedExpression.of(arguments.get(at))))
                .toList();
        binding.prepareFor(query);
        this.scope = new Scope(
                binding, inside, null, block, new Names(fields, Map.of(PARAMETERS, fields, name, fields)), Map.of());
        this.head = head;
        this.query = query;
        this.arguments = arguments;
    }

    /** Binds a definition with NULL for each parameter. Tells whether it is one expression with no subquery. */
    public static boolean check(Binding binding, String name, SqlFunction.Head head, QueryNode query) {
        Block block = new Block(Relation.unit(binding));
        List<Expression> nulls = head.parameters().stream()
                .<Expression>map(parameter -> new Literal(null, parameter.type()))
                .toList();
        FunctionBody body = new FunctionBody(block, binding.lookups().names(), name, head, query, nulls);
        binding.within(block, () -> head.returnsRows() ? body.rows() : body.value(SubqueryGuard.NONE));
        return !head.returnsRows()
                && body.formula().isPresent()
                && Syntax.count(query, QueryNode.class::isInstance) == 1;
    }

    public static void checkDefaults(Binding binding, SqlFunction.Head head) {
        for (SqlFunction.Parameter parameter : head.parameters()) {
            parameter.otherwise().ifPresent(_ -> defaultOf(binding, parameter));
        }
    }

    /** Whether its text is a body's, though its rows are the caller's. */
    static boolean isTopOfOne(Scope scope) {
        return scope.outer() == null && scope.names().tables().containsKey(PARAMETERS);
    }

    /** What {@code $number} stands for. Empty outside a body. */
    static Optional<TypedExpression> parameter(Scope scope, int number) {
        Scope top = scope;
        while (top.outer() != null) {
            top = top.outer();
        }
        if (!isTopOfOne(top)) {
            return Optional.empty();
        }
        List<Field> fields = top.names().columns();
        if (number > fields.size()) {
            throw new SqlException(SqlState.UNDEFINED_PARAMETER, "there is no parameter $" + number);
        }
        TypedExpression term = fields.get(number - 1).term();
        return Optional.of(scope.outer() == null ? term : term.map(top.block()::overGroups));
    }

    static Expression defaultOf(Binding binding, SqlFunction.Parameter parameter) {
        return Defaults.bind(
                binding, parameter.otherwise().orElseThrow(), term -> converted(term, parameter.type(), "its default"));
    }

    /** As in PostgreSQL, a CHAR(n) keeps its own padding, and a decimal its own digits. So that stays as fast as it was. */
    static Expression converted(TypedExpression term, Type type, String what) {
        if (term instanceof TypedExpression.Typed(Expression value) && !Coercions.assignable(value.type(), type)) {
            throw new SqlException(
                    SqlState.INVALID_FUNCTION_DEFINITION,
                    "The function declares %s, but %s is of type %s."
                            .formatted(type.postgres().longName(), what, term.typeName()));
        }
        if (type.kind() == Type.Kind.BPCHAR && term.is(Type.Kind.BPCHAR)) {
            return term.value();
        }
        return type.element().isNumeric()
                ? Coercions.explicit(term, TypeName.of(type)).value()
                : Coercions.assign(term, new Column(what, type, true));
    }

    /** That of a query is in its first row. */
    Expression value(SubqueryGuard guard) {
        Expression given = allGiven();
        SubqueryGuard inside = given.equals(Expression.TRUE) ? guard : guard.ifTrue(given);
        Expression value = scope.binding()
                .draws()
                .refusedIn(() -> formula()
                        .map(node -> converted(
                                new ExpressionBinder(scope, inside).overRows(node),
                                head.results().getFirst().type(),
                                "its result"))
                        .orElseGet(() ->
                                scope.block().guarded(inside, () -> new Subqueries(scope, inside).first(declared()))));
        boolean needsTest = head.isStrict()
                && (scope.block().relation().mayFail(value)
                        || !arguments.stream().allMatch(argument -> isNullWith(value, argument)));
        return !needsTest ? value : Conditions.choose(given, value, new Literal(null, value.type()));
    }

    Result rows() {
        Result rows = scope.binding().draws().refusedIn(this::declared);
        return new Result(rows.relation().filter(allGiven()), rows.fields()).computed();
    }

    private Result declared() {
        Result rows = QueryBinder.bind(scope, query);
        List<Column> results = head.results();
        if (rows.fields().size() != results.size()) {
            throw new SqlException(
                    SqlState.INVALID_FUNCTION_DEFINITION,
                    "The function declares %d column(s), but its query gives %d."
                            .formatted(results.size(), rows.fields().size()));
        }
        List<Expression> values = new ArrayList<>();
        for (TypedExpression term : rows.terms()) {
            values.add(converted(term, results.get(values.size()).type(), "column " + (values.size() + 1)));
        }
        return Result.of(rows.relation(), results.stream().map(Column::name).toList(), values);
    }

    /** Whether a strict function is to run. */
    private Expression allGiven() {
        return Expressions.and(arguments.stream()
                .filter(_ -> head.isStrict())
                .<Expression>map(argument -> Expressions.test(Function.IS_NOT_NULL, argument))
                .toList());
    }

    /** A test for NULL would hide from the planner what the formula does, so one that needs none gets none. */
    private static boolean isNullWith(Expression value, Expression argument) {
        return (argument instanceof Literal constant && constant.value() != null)
                || value.equals(argument)
                || (value instanceof Call call
                        && call.function().declaration().nullRule() == NullRule.STRICT
                        && call.arguments().stream().anyMatch(part -> isNullWith(part, argument)));
    }

    private Optional<ExpressionNode> formula() {
        if (!(query instanceof QueryNode.Select select)) {
            return Optional.empty();
        }
        ExpressionNode node =
                select.items().isEmpty() ? null : select.items().getFirst().value();
        boolean isPlain = node != null
                && !(node instanceof ExpressionNode.Star)
                && select.items().size() == 1
                && select.equals(QueryNode.Select.of(List.of(node)).withItems(select.items()))
                && Syntax.find(
                                node,
                                part -> part instanceof ExpressionNode.Over
                                        || (part instanceof FunctionCall
                                                && (TableFunctions.returnsRows(part)
                                                        || AggregateCalls.isAggregate(part, scope.binding()))))
                        .isEmpty();
        return isPlain ? Optional.ofNullable(node) : Optional.empty();
    }
}
