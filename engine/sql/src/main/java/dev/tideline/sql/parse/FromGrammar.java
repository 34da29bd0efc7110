package dev.tideline.sql.parse;

import dev.tideline.sql.syntax.Token;
import dev.tideline.sql.syntax.Tokens;
import dev.tideline.sql.tree.ExpressionNode;
import dev.tideline.sql.tree.FromNode;
import dev.tideline.sql.tree.FromNode.Aliased;
import dev.tideline.sql.tree.FromNode.DerivedTable;
import dev.tideline.sql.tree.FromNode.Join;
import dev.tideline.sql.tree.FromNode.Match;
import dev.tideline.sql.tree.FromNode.Sampled;
import dev.tideline.sql.tree.FromNode.TableName;
import dev.tideline.sql.tree.QueryNode;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The items of a FROM, and their joins. */
final class FromGrammar {
    private static final Set<String> JOIN_STARTS = Set.of("join", "inner", "left", "right", "full", "cross", "natural");

    private FromGrammar() {}

    /** All that stands between two commas. */
    static FromNode item(Tokens tokens) {
        tokens.descend();
        FromNode left = operand(tokens);
        for (int length = 1; tokens.peek().isOneOf(JOIN_STARTS) || seesAsOf(tokens); length++) {
            tokens.checkChain(length);
            left = join(left, tokens);
        }
        tokens.ascend();
        return left;
    }

    private static FromNode join(FromNode left, Tokens tokens) {
        Token first = tokens.peek();
        if (tokens.accept("asof")) {
            Join plain = (Join) join(left, tokens);
            return new Join(plain.kind(), left, plain.right(), new Match.AsOf(plain.match()), plain.span());
        }
        if (tokens.accept("cross")) {
            tokens.expect("join");
            return new Join(Join.Kind.INNER, left, operand(tokens), new Match.Cross(), Spans.from(left, first, tokens));
        }
        boolean natural = tokens.accept("natural");
        Join.Kind kind = tokens.acceptOneOf(Join.Kind.values()).orElse(Join.Kind.INNER);
        if (kind != Join.Kind.INNER) {
            tokens.accept("outer");
        }
        tokens.expect("join");
        // Any joins before this one's ON or USING are its right side.
        return natural
                ? new Join(kind, left, operand(tokens), new Match.Natural(), Spans.from(left, first, tokens))
                : new Join(kind, left, item(tokens), match(tokens), Spans.from(left, first, tokens));
    }

    private static Match match(Tokens tokens) {
        if (tokens.accept("on")) {
            return new Match.On(ExpressionGrammar.expression(tokens));
        }
        tokens.expect("using");
        if (!tokens.sees("(")) {
            throw tokens.peek().syntaxError();
        }
        return new Match.Using(Keywords.names(tokens), tokens.accept("as") ? Keywords.name(tokens) : null);
    }

    private static FromNode operand(Tokens tokens) {
        Token first = tokens.peek();
        boolean lateral = tokens.accept("lateral");
        if (tokens.sees("(")) {
            return aliased(
                    lateral
                            ? new DerivedTable(QueryGrammar.parenthesized(tokens), true, Spans.from(first, tokens))
                            : parenthesized(tokens),
                    tokens);
        }
        if (TableFunctionGrammar.seesFunction(tokens)) {
            return TableFunctionGrammar.function(tokens);
        }
        if (lateral) {
            throw tokens.peek().syntaxError();
        }
        return sampled(aliased(asOf(tableName(tokens), tokens), tokens), tokens);
    }

    /** A join or a query. Either may start with a query in parentheses of its own, and what follows that tells which. */
    private static FromNode parenthesized(Tokens tokens) {
        Token first = tokens.next();
        QueryNode query;
        if (QueryGrammar.seesQueryKeyword(tokens)) {
            query = QueryGrammar.query(tokens);
        } else {
            FromNode inner = item(tokens);
            if (inner instanceof Join) {
                tokens.expect(")");
                return inner;
            }
            if (!(inner instanceof DerivedTable start) || start.lateral()) {
                throw tokens.peek().syntaxError();
            }
            query = QueryGrammar.continued(start.query(), tokens);
        }
        tokens.expect(")");
        return new DerivedTable(query, false, Spans.from(first, tokens));
    }

    /** No table inherits from another, so ONLY before a name, and a star after it, change nothing. */
    static TableName tableName(Tokens tokens) {
        boolean only = tokens.accept("only");
        boolean wrapped = only && tokens.accept("(");
        Token first = tokens.peek();
        if (!Keywords.seesName(tokens)) {
            throw first.syntaxError();
        }
        TableName name = new TableName(tokens.dottedName(), Spans.from(first, tokens));
        if (wrapped) {
            tokens.expect(")");
        } else if (!only) {
            tokens.accept("*");
        }
        return name;
    }

    private static FromNode asOf(TableName table, Tokens tokens) {
        Token first = tokens.peek();
        boolean isCommit = tokens.accept("as", "of", "commit");
        return isCommit || tokens.accept("as", "of", "timestamp")
                ? new FromNode.PastTable(
                        table, isCommit, ExpressionGrammar.expression(tokens), Spans.from(table, first, tokens))
                : table;
    }

    private static FromNode aliased(FromNode item, Tokens tokens) {
        Token first = tokens.peek();
        String alias = alias(tokens);
        return alias == null ? item : new Aliased(item, alias, Keywords.names(tokens), Spans.from(item, first, tokens));
    }

    static @Nullable String alias(Tokens tokens) {
        if (tokens.accept("as")) {
            return OldViewGrammar.takesAnyWordAfterAs(tokens) ? tokens.name() : Keywords.name(tokens);
        }
        return Keywords.seesName(tokens) && !seesAsOf(tokens) && !seesQualify(tokens) ? tokens.name() : null;
    }

    /** ASOF is not reserved. It was an alias even before JOIN in the views of earlier releases. */
    private static boolean seesAsOf(Tokens tokens) {
        return tokens.sees("asof") && tokens.peek(1).isOneOf(JOIN_STARTS) && !tokens.areOfOldView();
    }

    /** Nor is QUALIFY. It is an alias wherever PostgreSQL would take it for one. */
    private static boolean seesQualify(Tokens tokens) {
        if (!tokens.sees("qualify")) {
            return false;
        }
        Token next = tokens.peek(1);
        return next.is("(")
                ? !tokens.peek(3).is(",") && !tokens.peek(3).is(")")
                : !Keywords.endsSelectList(next)
                        && !next.isOneOf(JOIN_STARTS)
                        && !next.is(",")
                        && !next.is("using")
                        && !next.is("tablesample");
    }

    private static FromNode sampled(FromNode table, Tokens tokens) {
        Token first = tokens.peek();
        if (!tokens.accept("tablesample")) {
            return table;
        }
        String method = CallGrammar.nameOf(tokens.dottedName());
        List<ExpressionNode> arguments = ExpressionGrammar.list(tokens);
        ExpressionNode seed = null;
        if (tokens.accept("repeatable")) {
            tokens.expect("(");
            seed = ExpressionGrammar.expression(tokens);
            tokens.expect(")");
        }
        return new Sampled(table, method, arguments, seed, Spans.from(table, first, tokens));
    }
}
