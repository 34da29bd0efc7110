package dev.tideline.sql.parse;

import dev.tideline.sql.syntax.Token;
import dev.tideline.sql.syntax.Tokens;
import dev.tideline.sql.tree.ExpressionNode;
import dev.tideline.sql.tree.ExpressionNode.Row;
import dev.tideline.sql.tree.ExpressionNode.Star;
import dev.tideline.sql.tree.FromNode;
import dev.tideline.sql.tree.QueryNode;
import dev.tideline.sql.tree.QueryNode.Select;
import dev.tideline.sql.tree.QueryNode.SetOperation;
import dev.tideline.sql.tree.QueryNode.ValuesList;
import dev.tideline.sql.tree.SelectItem;
import dev.tideline.sql.tree.Span;
import java.util.List;

/** A whole query: any WITH, then SELECTs and VALUES joined by set operations, then ORDER BY and its kin. */
public final class QueryGrammar {
    private QueryGrammar() {}

    /** Reads up to the first token that cannot be a part of the query. */
    public static QueryNode query(Tokens tokens) {
        tokens.descend();
        QueryNode query = tokens.sees("with") ? WithGrammar.with(tokens) : body(tokens);
        tokens.ascend();
        return query;
    }

    /** Whether a statement that starts with this token is a query. */
    public static boolean startsQuery(Token token) {
        return token.is("select") || token.is("with") || token.is("values") || token.is("table") || token.is("(");
    }

    /** Whether a query comes next, where a name might too. */
    static boolean seesQueryKeyword(Tokens tokens) {
        Token token = tokens.peek();
        return token.is("select")
                || token.is("with")
                || (token.is("table") && !OldViewGrammar.seesName(tokens))
                || (token.is("values") && (tokens.peek(1).is("(") || OldViewGrammar.takesBareValues(tokens)));
    }

    static QueryNode parenthesized(Tokens tokens) {
        tokens.expect("(");
        QueryNode query = query(tokens);
        tokens.expect(")");
        return query;
    }

    /** A query that does not start with WITH. */
    static QueryNode body(Tokens tokens) {
        return continued(operand(tokens), tokens);
    }

    /** The rest, if any, of a query whose first operand has been read. */
    static QueryNode continued(QueryNode first, Tokens tokens) {
        QueryNode left = intersections(first, tokens);
        for (int length = 1; tokens.peek().is("union") || tokens.peek().is("except"); length++) {
            tokens.checkChain(length);
            Token operator = tokens.next();
            left = new SetOperation(
                    operator.is("union") ? SetOperation.Kind.UNION : SetOperation.Kind.EXCEPT,
                    keepsRepeats(tokens),
                    left,
                    intersections(operand(tokens), tokens),
                    Spans.from(left, operator, tokens));
        }
        return OrderGrammar.clausesAfter(left, tokens);
    }

    /** INTERSECT binds more tightly than UNION and EXCEPT. */
    private static QueryNode intersections(QueryNode first, Tokens tokens) {
        QueryNode left = first;
        for (int length = 1; tokens.peek().is("intersect"); length++) {
            tokens.checkChain(length);
            Token operator = tokens.next();
            left = new SetOperation(
                    SetOperation.Kind.INTERSECT,
                    keepsRepeats(tokens),
                    left,
                    operand(tokens),
                    Spans.from(left, operator, tokens));
        }
        return left;
    }

    private static boolean keepsRepeats(Tokens tokens) {
        return !tokens.accept("distinct") && tokens.accept("all");
    }

    private static QueryNode operand(Tokens tokens) {
        Token first = tokens.peek();
        if (first.is("select")) {
            return SelectGrammar.select(tokens);
        }
        if (tokens.accept("values")) {
            return new ValuesList(tokens.separated(() -> row(tokens)), Spans.from(first, tokens));
        }
        if (tokens.accept("table")) {
            FromNode table = FromGrammar.tableName(tokens);
            Span span = Spans.from(first, tokens);
            return new Select(List.of(new SelectItem(new Star(List.of(), span), null, span)), table, span);
        }
        return parenthesized(tokens);
    }

    private static List<ExpressionNode> row(Tokens tokens) {
        if (!OldViewGrammar.takesBareValues(tokens)) {
            return ExpressionGrammar.list(tokens);
        }
        ExpressionNode value = ExpressionGrammar.expression(tokens);
        return value instanceof Row row ? row.members() : List.of(value);
    }
}
