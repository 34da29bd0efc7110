package dev.tideline.sql.bind;

import dev.tideline.columns.Cancellation;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.sql.tree.ExpressionNode;
import dev.tideline.sql.tree.ExpressionNode.BooleanLiteral;
import dev.tideline.sql.tree.ExpressionNode.Case;
import dev.tideline.sql.tree.ExpressionNode.ColumnName;
import dev.tideline.sql.tree.ExpressionNode.FunctionCall;
import dev.tideline.sql.tree.ExpressionNode.Logical;
import dev.tideline.sql.tree.ExpressionNode.NullLiteral;
import dev.tideline.sql.tree.ExpressionNode.NumberLiteral;
import dev.tideline.sql.tree.ExpressionNode.Row;
import dev.tideline.sql.tree.ExpressionNode.StringLiteral;
import dev.tideline.sql.tree.QueryNode;
import dev.tideline.sql.tree.Span;
import dev.tideline.sql.tree.SyntaxNode;
import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Predicate;

/** Questions that several binders ask of a syntax tree. */
final class Syntax {
    private Syntax() {}

    static boolean hasSubquery(ExpressionNode node) {
        return !find(
                        node,
                        part -> part instanceof QueryNode
                                || (part instanceof FunctionCall call && call.body() == FunctionCall.Body.QUERY))
                .isEmpty();
    }

    /** Whether the node calls this function, with neither DISTINCT nor a clause of an aggregate. */
    static boolean calls(SyntaxNode node, String function) {
        return node instanceof FunctionCall call
                && call.name().equals(function)
                && !call.distinct()
                && !call.hasAggregateClause();
    }

    /** The outermost nodes that pass a test, without looking inside subqueries. */
    static List<SyntaxNode> find(SyntaxNode node, Predicate<SyntaxNode> test) {
        List<SyntaxNode> found = new ArrayList<>();
        Deque<SyntaxNode> pending = new ArrayDeque<>(List.of(node));
        while (!pending.isEmpty()) {
            SyntaxNode next = pending.pop();
            if (test.test(next)) {
                found.add(next);
            } else if (!(next instanceof QueryNode)) {
                next.children().reversed().forEach(pending::push);
            }
        }
        return found;
    }

    /** How many nodes of a tree pass a test, those of subqueries included. */
    static int count(SyntaxNode tree, Predicate<SyntaxNode> test) {
        int count = 0;
        Deque<SyntaxNode> pending = new ArrayDeque<>(List.of(tree));
        while (!pending.isEmpty()) {
            SyntaxNode next = pending.pop();
            count += test.test(next) ? 1 : 0;
            next.children().forEach(pending::push);
        }
        return count;
    }

    /** How many nodes a tree has if the operand of each CASE is written out for every WHEN, as it is in a plan. */
    static double sizeWrittenOut(SyntaxNode tree) {
        List<SyntaxNode> children = tree.children();
        int copiesOfFirst = tree instanceof Case choice && choice.operand() != null
                ? choice.branches().size()
                : 1;
        double size = 1;
        for (int index = 0; index < children.size(); index++) {
            size += (index == 0 ? copiesOfFirst : 1) * sizeWrittenOut(children.get(index));
        }
        return size;
    }

    /** The operands of a chain of AND or of OR, in order, through any parentheses. */
    static List<ExpressionNode> flatten(ExpressionNode node, Logical.Connective connective) {
        List<ExpressionNode> operands = new ArrayList<>();
        Deque<ExpressionNode> pending = new ArrayDeque<>(List.of(node));
        while (!pending.isEmpty()) {
            ExpressionNode next = pending.pop();
            if (next instanceof Logical chain && chain.connective() == connective) {
                Cancellation.check();
                chain.operands().reversed().forEach(pending::push);
            } else {
                operands.add(next);
            }
        }
        return operands;
    }

    /** The members of a row, or else the node itself. */
    static List<ExpressionNode> members(ExpressionNode node) {
        if (node instanceof Row row && row.members().isEmpty()) {
            throw unsupported(node.span(), "A row of no values");
        }
        return node instanceof Row row ? row.members() : List.of(node);
    }

    /** The name, if the node is a column's name with no table before it. */
    static Optional<String> bareName(ExpressionNode node) {
        return node instanceof ColumnName name && name.path().size() == 1
                ? Optional.of(name.path().getFirst())
                : Optional.empty();
    }

    /** Which of the outputs a number in GROUP BY or ORDER BY means, if the node is a number. */
    static OptionalInt outputPosition(ExpressionNode node, int outputs) {
        return switch (node) {
            case NumberLiteral number
            when number.isInteger() -> {
                BigDecimal position = number.value();
                if (position.signum() <= 0 || position.compareTo(BigDecimal.valueOf(outputs)) > 0) {
                    throw LocatedError.at(
                            node.span(),
                            new SqlException(
                                    SqlState.INVALID_COLUMN_REFERENCE,
                                    "position " + position + " is not in the select list"));
                }
                yield OptionalInt.of(position.intValue() - 1);
            }
            case NumberLiteral _, StringLiteral _, BooleanLiteral _, NullLiteral _ ->
                throw LocatedError.at(
                        node.span(),
                        syntaxError("a constant in GROUP BY or ORDER BY must be the position of an output"));
            default -> OptionalInt.empty();
        };
    }

    static SqlException syntaxError(String message) {
        return new SqlException(SqlState.SYNTAX_ERROR, message);
    }

    static RuntimeException unsupported(Span place, String what) {
        return LocatedError.at(place, SqlException.notSupported(what));
    }
}
