package dev.tideline.sql.bind;

import dev.tideline.columns.DeepStack;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.JoinKind;
import dev.tideline.sql.tree.ExpressionNode;
import dev.tideline.sql.tree.ExpressionNode.FunctionCall;
import dev.tideline.sql.tree.ExpressionNode.NamedArgument;
import dev.tideline.sql.typing.TypedExpression;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;

/** Binds calls of the functions from CREATE FUNCTION. See journal/decisions/sql/a-function-is-a-view-with-parameters.md. */
final class FunctionCalls {
    /** An argument is written out at each use of its parameter, so nested calls can double a formula at each level. */
    private static final int MOST_NODES = 100_000;

    private final Scope scope;
    private final FunctionCall call;
    private final SqlFunction function;
    private final Namespace.View text;
    private final List<Expression> arguments = new ArrayList<>();

    FunctionCalls(Scope scope, FunctionCall call, Function<ExpressionNode, TypedExpression> bind) {
        DeepStack.requireRoom();
        if (!Syntax.calls(call, call.name())) {
            throw new SqlException(SqlState.WRONG_OBJECT_TYPE, call.written() + " is not an aggregate function");
        }
        List<TypedExpression> terms = call.arguments().stream()
                .map(argument -> bind.apply(valueOf(argument)))
                .toList();
        Binding binding = scope.binding();
        Overloads.Choice choice =
                Overloads.choose(call, terms, binding.lookups().functions(call.written()));
        this.scope = scope;
        this.call = call;
        this.function = choice.function();
        this.text = function.body().apply(binding.lookups().user());
        binding.lookups().noteCall(call, function);
        binding.spelling().ifPresent(text -> text.noteCall(call, terms, choice));
        for (SqlFunction.Parameter parameter : function.head().parameters()) {
            int given = choice.places().indexOf(arguments.size());
            arguments.add(
                    given < 0
                            ? inBody(() -> FunctionBody.defaultOf(binding, parameter))
                            : FunctionBody.converted(terms.get(given), parameter.type(), "an argument"));
        }
    }

    static ExpressionNode valueOf(ExpressionNode argument) {
        return argument instanceof NamedArgument named ? named.value() : argument;
    }

    static String bareName(FunctionCall call) {
        return call.written().substring(call.written().lastIndexOf('.') + 1);
    }

    /** A call in FROM. One of a function that gives a value has one row. */
    static Result rowsOf(Scope lateral, FunctionCall call) {
        Binding binding = lateral.binding();
        Relation unit = Relation.unit(binding);
        Block block = new Block(unit);
        Scope scope = lateral.inside(block, Names.NONE);
        return binding.draws()
                .unlessCorrelated(() -> binding.within(block, () -> {
                    FunctionCalls bound = new FunctionCalls(scope, call, new ExpressionBinder(scope)::term);
                    if (!bound.function.head().returnsRows()) {
                        Expression value = bound.value(SubqueryGuard.NONE);
                        return Result.of(block.relation(), List.of(""), List.of(value))
                                .computed();
                    }
                    Result rows = bound.withBody(FunctionBody::rows);
                    if (block.relation().equals(unit)) {
                        return rows;
                    }
                    block.join(JoinKind.INNER, rows.relation(), Expression.TRUE);
                    return new Result(block.relation(), rows.fields());
                }));
    }

    Expression value(SubqueryGuard guard) {
        if (function.head().returnsRows()) {
            throw SqlException.notSupported("A user's function that returns rows, anywhere but in FROM,");
        }
        Expression value = withBody(body -> body.value(guard));
        Deque<Expression> pending = new ArrayDeque<>(List.of(value));
        for (int nodes = 0; !pending.isEmpty(); nodes++) {
            if (nodes > MOST_NODES) {
                throw new SqlException(
                        SqlState.RESOURCE_LIMIT,
                        "The call of %s is too large once written out. Work its arguments out in a subquery."
                                .formatted(call.written()));
            }
            if (pending.pop() instanceof Call part) {
                part.arguments().forEach(pending::push);
            }
        }
        return value;
    }

    /** Each call has a tree of its own, since a block knows its subqueries by their nodes. */
    private <T> T withBody(Function<FunctionBody, T> work) {
        Lookups lookups = scope.binding().lookups();
        return inBody(() -> work.apply(new FunctionBody(
                scope.block(),
                text.inside(),
                function.name().name(),
                function.head(),
                lookups.treeOf(text),
                arguments)));
    }

    /** An error's place in the body means nothing to the caller. */
    private <T> T inBody(Supplier<T> work) {
        try {
            return scope.binding().lookups().inside(text, work);
        } catch (LocatedError insideBody) {
            throw insideBody.error();
        }
    }
}
