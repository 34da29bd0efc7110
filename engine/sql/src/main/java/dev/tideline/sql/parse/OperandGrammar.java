package dev.tideline.sql.parse;

import dev.tideline.sql.syntax.Token;
import dev.tideline.sql.syntax.Tokens;
import dev.tideline.sql.tree.ExpressionNode;
import dev.tideline.sql.tree.ExpressionNode.ArraySubquery;
import dev.tideline.sql.tree.ExpressionNode.ArrayValue;
import dev.tideline.sql.tree.ExpressionNode.BooleanLiteral;
import dev.tideline.sql.tree.ExpressionNode.Case;
import dev.tideline.sql.tree.ExpressionNode.ColumnName;
import dev.tideline.sql.tree.ExpressionNode.DefaultValue;
import dev.tideline.sql.tree.ExpressionNode.Exists;
import dev.tideline.sql.tree.ExpressionNode.FieldAccess;
import dev.tideline.sql.tree.ExpressionNode.FunctionCall;
import dev.tideline.sql.tree.ExpressionNode.NullLiteral;
import dev.tideline.sql.tree.ExpressionNode.Row;
import dev.tideline.sql.tree.ExpressionNode.Slice;
import dev.tideline.sql.tree.ExpressionNode.Star;
import dev.tideline.sql.tree.ExpressionNode.Subquery;
import dev.tideline.sql.tree.ExpressionNode.Subscript;
import dev.tideline.sql.tree.QueryNode;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** What stands between operators: a constant, a name, a call, a CASE, an array, or something in parentheses. */
final class OperandGrammar {
    private OperandGrammar() {}

    static ExpressionNode operand(Tokens tokens) {
        Token first = tokens.peek();
        return switch (first.kind()) {
            case NUMBER -> LiteralGrammar.number(tokens);
            case STRING -> LiteralGrammar.string(tokens);
            case PARAMETER -> selections(LiteralGrammar.placeholder(tokens), tokens);
            case WORD -> startingWithWord(tokens);
            case QUOTED -> named(tokens);
            case SYMBOL -> parenthesized(tokens);
            case END -> throw first.syntaxError();
        };
    }

    private static ExpressionNode startingWithWord(Tokens tokens) {
        Token first = tokens.peek();
        if (tokens.accept("null")) {
            return new NullLiteral(Spans.from(first, tokens));
        }
        if (tokens.accept("true") || tokens.accept("false")) {
            return new BooleanLiteral(first.is("true"), Spans.from(first, tokens));
        }
        if (tokens.accept("default")) {
            return new DefaultValue(Spans.from(first, tokens));
        }
        if (tokens.accept("case")) {
            return choice(first, tokens);
        }
        if (tokens.accept("array")) {
            return tokens.sees("(")
                    ? new ArraySubquery(QueryGrammar.parenthesized(tokens), Spans.from(first, tokens))
                    : array(first, tokens);
        }
        if (tokens.peek(1).is("(") && tokens.accept("exists")) {
            return new Exists(QueryGrammar.parenthesized(tokens), Spans.from(first, tokens));
        }
        if (tokens.peek(2).is("(") && tokens.accept("collation", "for")) {
            return new FunctionCall("pg_collation_for", ExpressionGrammar.list(tokens), Spans.from(first, tokens));
        }
        return tokens.sees("row", "(") ? withOverlaps(row(tokens), tokens) : named(tokens);
    }

    private static ExpressionNode named(Tokens tokens) {
        if (LiteralGrammar.seesTypedString(tokens)) {
            return LiteralGrammar.typedString(tokens);
        }
        if (CallGrammar.seesCall(tokens)) {
            return CallGrammar.call(tokens);
        }
        Token first = tokens.peek();
        List<String> path = new ArrayList<>(List.of(Keywords.name(tokens)));
        while (tokens.accept(".")) {
            if (tokens.accept("*")) {
                return new Star(List.copyOf(path), Spans.from(first, tokens));
            }
            path.add(tokens.name());
        }
        return selections(new ColumnName(List.copyOf(path), Spans.from(first, tokens)), tokens);
    }

    private static ExpressionNode parenthesized(Tokens tokens) {
        Token first = tokens.peek();
        List<ExpressionNode> members = queryOrList(tokens);
        return members.size() == 1
                ? selections(members.getFirst(), tokens)
                : withOverlaps(new Row(members, Spans.from(first, tokens)), tokens);
    }

    /** Parentheses around a query, which gives one {@link Subquery}, or around expressions. */
    static List<ExpressionNode> queryOrList(Tokens tokens) {
        tokens.expect("(");
        List<ExpressionNode> members;
        if (QueryGrammar.seesQueryKeyword(tokens)) {
            members = List.of(subquery(QueryGrammar.query(tokens)));
        } else {
            members = ExpressionGrammar.expressions(tokens);
            members = members.size() == 1 ? List.of(withRestOfQuery(members.getFirst(), tokens)) : members;
        }
        tokens.expect(")");
        return members;
    }

    /** Either of the two, just inside a parenthesis. */
    static ExpressionNode queryOrExpression(Tokens tokens) {
        return QueryGrammar.seesQueryKeyword(tokens)
                ? subquery(QueryGrammar.query(tokens))
                : withRestOfQuery(ExpressionGrammar.expression(tokens), tokens);
    }

    /**
     * {@code ((SELECT 1) + 2)} and {@code ((SELECT 1) UNION SELECT 2)} start alike. To try one and then the other would
     * double the work at each level, so both are read as an expression, which may then prove to be the start of a query.
     */
    private static ExpressionNode withRestOfQuery(ExpressionNode start, Tokens tokens) {
        return start instanceof Subquery first ? subquery(QueryGrammar.continued(first.query(), tokens)) : start;
    }

    private static ExpressionNode subquery(QueryNode query) {
        return new Subquery(query, query.span());
    }

    /** Any subscripts and fields after a value. */
    private static ExpressionNode selections(ExpressionNode whole, Tokens tokens) {
        ExpressionNode value = whole;
        for (int length = 1; tokens.peek().is("[") || tokens.peek().is("."); length++) {
            tokens.checkChain(length);
            Token place = tokens.next();
            value = place.is("[")
                    ? subscript(value, place, tokens)
                    : new FieldAccess(
                            value, tokens.accept("*") ? null : tokens.name(), Spans.from(value, place, tokens));
        }
        return value;
    }

    private static ExpressionNode subscript(ExpressionNode value, Token place, Tokens tokens) {
        ExpressionNode low = tokens.sees(":") ? null : ExpressionGrammar.expression(tokens);
        if (low != null && tokens.accept("]")) {
            return new Subscript(value, low, Spans.from(value, place, tokens));
        }
        tokens.expect(":");
        ExpressionNode high = tokens.sees("]") ? null : ExpressionGrammar.expression(tokens);
        tokens.expect("]");
        return new Slice(value, low, high, Spans.from(value, place, tokens));
    }

    private static ExpressionNode array(Token first, Tokens tokens) {
        tokens.descend();
        tokens.expect("[");
        List<ExpressionNode> elements = List.of();
        if (tokens.sees("[")) {
            elements = tokens.separated(() -> array(tokens.peek(), tokens));
        } else if (!tokens.sees("]")) {
            elements = ExpressionGrammar.expressions(tokens);
        }
        tokens.expect("]");
        tokens.ascend();
        return new ArrayValue(elements, Spans.from(first, tokens));
    }

    private static Row row(Tokens tokens) {
        Token first = tokens.peek();
        boolean isEmpty = tokens.accept("row") && tokens.accept("(", ")");
        return new Row(isEmpty ? List.of() : ExpressionGrammar.list(tokens), Spans.from(first, tokens));
    }

    private static ExpressionNode withOverlaps(Row left, Tokens tokens) {
        Token place = tokens.peek();
        if (!tokens.accept("overlaps")) {
            return left;
        }
        Row right = row(tokens);
        if (left.members().size() != 2 || right.members().size() != 2) {
            throw place.syntaxError();
        }
        List<ExpressionNode> ends =
                Stream.concat(left.members().stream(), right.members().stream()).toList();
        return new FunctionCall("overlaps", ends, Spans.from(left, place, tokens));
    }

    private static ExpressionNode choice(Token first, Tokens tokens) {
        ExpressionNode operand = tokens.sees("when") ? null : ExpressionGrammar.expression(tokens);
        List<Case.When> branches = new ArrayList<>();
        do {
            tokens.expect("when");
            List<ExpressionNode> tests = operand != null && OldViewGrammar.takesListAfterWhen(tokens)
                    ? ExpressionGrammar.expressions(tokens)
                    : List.of(ExpressionGrammar.expression(tokens));
            tokens.expect("then");
            branches.add(new Case.When(tests, ExpressionGrammar.expression(tokens)));
        } while (tokens.sees("when"));
        ExpressionNode otherwise = tokens.accept("else") ? ExpressionGrammar.expression(tokens) : null;
        tokens.expect("end");
        return new Case(operand, List.copyOf(branches), otherwise, Spans.from(first, tokens));
    }
}
