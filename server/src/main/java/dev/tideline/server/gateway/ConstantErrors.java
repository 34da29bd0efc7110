package dev.tideline.server.gateway;

import dev.tideline.columns.Batch;
import dev.tideline.columns.DeepStack;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Tentative;
import dev.tideline.operators.expression.Evaluator;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Plan;
import dev.tideline.sql.Planner;
import dev.tideline.sql.Statement;
import dev.tideline.sql.tree.ExpressionNode;
import dev.tideline.sql.tree.QueryNode;
import dev.tideline.sql.tree.SelectItem;
import dev.tideline.sql.tree.SyntaxNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * PostgreSQL works out constants as it plans, so {@code 1 / 0} fails without a row. This does so where PostgreSQL is sure to: for
 * arithmetic on written numbers that nothing guards, in a statement's own outputs and its WHERE. It goes by the text, since in a
 * plan the clock is a constant too, and a view's outputs look like the statement's.
 */
final class ConstantErrors {
    private static final Set<String> ARITHMETIC = Set.of("+", "-", "*", "/", "%");
    private static final Set<String> NUMBERS = Set.of("int2", "int4", "int8", "numeric", "float4", "float8");
    private static final Set<String> GUARDS = Set.of("coalesce", "try_cast");

    private final List<ExpressionNode> found = new ArrayList<>();

    private ConstantErrors() {}

    /** Call it once the statement has been bound, since those errors come first. */
    static void raise(Statement.Query query, Planner.Context context) {
        DeepStack.call(() -> {
            ConstantErrors search = new ConstantErrors();
            search.visit(query.tree());
            search.found.forEach(constant -> raise(constant, context.within(context.names())));
            return search;
        });
    }

    private static void raise(ExpressionNode constant, Planner.Context context) {
        Statement.Query alone = new Statement.Query(QueryNode.Select.of(List.of(constant)), List.of());
        if (new Planner(Evaluator::fold).plan(alone, context) instanceof Plan.Project value) {
            value.expressions().forEach(ConstantErrors::raise);
        }
    }

    /** A call is left only where folding failed. PostgreSQL's decimals do not overflow where ours do. */
    private static void raise(Expression folded) {
        if (folded instanceof Expression.Call call) {
            call.arguments().forEach(ConstantErrors::raise);
            if (call.arguments().stream().allMatch(Expression.Literal.class::isInstance)) {
                try {
                    Evaluator.of(call).evaluate(new Batch(1, List.of()));
                } catch (SqlException error) {
                    Tentative.requireCausedByValues(error);
                    if (error.state() == SqlState.DIVISION_BY_ZERO
                            || call.type().isInteger()) {
                        throw error;
                    }
                }
            }
        }
    }

    /** Notes the largest such parts of a node. Returns whether all of it is made of written numbers. */
    private boolean visit(SyntaxNode node) {
        int before = found.size();
        boolean isConstant = switch (node) {
            case ExpressionNode.NumberLiteral _ -> true;
            case ExpressionNode.Cast cast -> NUMBERS.contains(cast.type().name().name());
            case ExpressionNode.Infix infix -> ARITHMETIC.contains(infix.operator());
            case ExpressionNode.Prefix prefix -> ARITHMETIC.contains(prefix.operator());
            default -> false;
        };
        for (SyntaxNode part : unguarded(node)) {
            isConstant &= visit(part);
        }
        if (isConstant && node instanceof ExpressionNode.Infix whole) {
            found.subList(before, found.size()).clear();
            found.add(whole);
        }
        return isConstant;
    }

    private static List<? extends SyntaxNode> unguarded(SyntaxNode node) {
        return switch (node) {
            case QueryNode.With with -> List.of(with.body());
            case QueryNode.Ordered ordered -> List.of(ordered.query());
            case QueryNode.Select select ->
                Stream.concat(select.items().stream().map(SelectItem::value), Stream.ofNullable(select.where()))
                        .toList();
            case ExpressionNode.Cast cast -> List.of(cast.value());
            case ExpressionNode.FunctionCall call when !GUARDS.contains(call.name()) -> call.arguments();
            case ExpressionNode.Infix _, ExpressionNode.Prefix _, ExpressionNode.Comparison _ -> node.children();
            default -> List.of();
        };
    }
}
