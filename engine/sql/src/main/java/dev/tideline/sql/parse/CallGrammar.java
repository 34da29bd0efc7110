package dev.tideline.sql.parse;

import dev.tideline.sql.syntax.Token;
import dev.tideline.sql.syntax.Tokens;
import dev.tideline.sql.tree.ExpressionNode;
import dev.tideline.sql.tree.ExpressionNode.FunctionCall;
import dev.tideline.sql.tree.ExpressionNode.NamedArgument;
import dev.tideline.sql.tree.ExpressionNode.Over;
import dev.tideline.sql.tree.ExpressionNode.Star;
import dev.tideline.sql.tree.ExpressionNode.VariadicArgument;
import dev.tideline.sql.tree.SortItem;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Calls of functions, with the clauses of aggregates and windows. */
final class CallGrammar {
    /** Calls that need no parentheses. */
    private static final Set<String> BARE = Keywords.words("""
            current_catalog current_date current_role current_schema current_time current_timestamp current_user localtime
            localtimestamp session_user user""");

    private CallGrammar() {}

    static boolean seesCall(Tokens tokens) {
        int ahead = 1;
        while (tokens.peek(ahead).is(".") && tokens.peek(ahead + 1).isName()) {
            ahead += 2;
        }
        return (tokens.peek().isOneOf(BARE) && !OldViewGrammar.seesName(tokens))
                || (tokens.peek(ahead).is("(") && (Keywords.seesFunctionName(tokens) || tokens.sees("cast", "(")));
    }

    /** The name of a function or an operator. Those of pg_catalog need no schema. */
    static String nameOf(List<String> path) {
        return path.size() == 1 || (path.size() == 2 && path.getFirst().equals("pg_catalog"))
                ? path.getLast()
                : String.join(".", path);
    }

    static ExpressionNode call(Tokens tokens) {
        Token first = tokens.peek();
        List<String> path = first.isOneOf(BARE) ? List.of(tokens.name()) : tokens.dottedName();
        String name = nameOf(path);
        boolean isBare = path.size() == 1;
        boolean isQuoted = tokens.peek(-1).kind() == Token.Kind.QUOTED;
        if (!tokens.accept("(")) {
            return new FunctionCall(name, List.of(), Spans.from(first, tokens));
        }
        ExpressionNode special = isQuoted ? null : KeywordCallGrammar.rest(name, first, tokens);
        if (special != null) {
            return special instanceof FunctionCall call && call.name().equals(name)
                    ? call.named(name, isBare)
                    : special;
        }
        return rest(name, isBare, first, tokens);
    }

    private static ExpressionNode rest(String name, boolean isBare, Token first, Tokens tokens) {
        boolean distinct = tokens.accept("distinct");
        boolean hasQuantifier = distinct || tokens.accept("all");
        Token start = tokens.peek();
        List<ExpressionNode> arguments = List.of();
        List<SortItem> order = List.of();
        if (!hasQuantifier && tokens.accept("*")) {
            arguments = List.of(new Star(List.of(), Spans.from(start, tokens)));
        } else if (hasQuantifier || !start.is(")")) {
            arguments = arguments(tokens);
            order = OrderGrammar.orderBy(tokens);
        }
        boolean ignoresNulls = ignoresNulls(tokens);
        tokens.expect(")");
        FunctionCall call = new FunctionCall(
                name,
                arguments,
                distinct,
                order,
                withinGroup(tokens),
                filter(tokens),
                isBare,
                FunctionCall.Body.NONE,
                Spans.from(first, tokens));
        ignoresNulls |= ignoresNulls(tokens);
        if (ignoresNulls && !tokens.sees("over")) {
            throw tokens.peek().syntaxError();
        }
        return tokens.accept("over")
                ? new Over(call, ignoresNulls, WindowGrammar.afterOver(tokens), Spans.from(first, tokens))
                : call;
    }

    /** DuckDB has it inside the parentheses, and the standard after them. */
    private static boolean ignoresNulls(Tokens tokens) {
        return !tokens.accept("respect", "nulls") && tokens.accept("ignore", "nulls");
    }

    static List<ExpressionNode> arguments(Tokens tokens) {
        return tokens.separated(() -> argument(tokens));
    }

    static ExpressionNode argument(Tokens tokens) {
        Token first = tokens.peek();
        if (OldViewGrammar.seesBareSubquery(tokens)) {
            return OperandGrammar.queryOrExpression(tokens);
        }
        return OldViewGrammar.acceptKeyword(tokens, "variadic")
                ? new VariadicArgument(possiblyNamed(tokens), Spans.from(first, tokens))
                : possiblyNamed(tokens);
    }

    private static ExpressionNode possiblyNamed(Tokens tokens) {
        Token first = tokens.peek();
        if (!Keywords.seesFunctionName(tokens)
                || !(tokens.peek(1).is("=>") || tokens.peek(1).is(":="))) {
            return ExpressionGrammar.expression(tokens);
        }
        String name = tokens.name();
        tokens.next();
        return new NamedArgument(name, ExpressionGrammar.expression(tokens), Spans.from(first, tokens));
    }

    private static List<SortItem> withinGroup(Tokens tokens) {
        if (!tokens.accept("within", "group", "(")) {
            return List.of();
        }
        List<SortItem> order = OrderGrammar.orderBy(tokens);
        if (order.isEmpty()) {
            throw tokens.peek().syntaxError();
        }
        tokens.expect(")");
        return order;
    }

    private static @Nullable ExpressionNode filter(Tokens tokens) {
        if (!tokens.accept("filter", "(")) {
            return null;
        }
        tokens.expect("where");
        ExpressionNode condition = ExpressionGrammar.expression(tokens);
        tokens.expect(")");
        return condition;
    }
}
