package dev.tideline.sql.parse;

import dev.tideline.sql.syntax.Token;
import dev.tideline.sql.syntax.Tokens;
import dev.tideline.sql.tree.ComparisonOperator;
import dev.tideline.sql.tree.ExpressionNode;
import dev.tideline.sql.tree.ExpressionNode.Between;
import dev.tideline.sql.tree.ExpressionNode.Comparison;
import dev.tideline.sql.tree.ExpressionNode.FunctionCall;
import dev.tideline.sql.tree.ExpressionNode.InList;
import dev.tideline.sql.tree.ExpressionNode.InSubquery;
import dev.tideline.sql.tree.ExpressionNode.Is;
import dev.tideline.sql.tree.ExpressionNode.Like;
import dev.tideline.sql.tree.ExpressionNode.Not;
import dev.tideline.sql.tree.ExpressionNode.Subquery;
import dev.tideline.sql.tree.Span;
import java.util.List;
import java.util.Set;

/** The tests that are written in words after a value: IS, BETWEEN, IN, LIKE, ILIKE and SIMILAR TO. */
final class PredicateGrammar {
    private static final Set<String> MEMBERSHIP = Set.of("between", "in", "like", "ilike");

    private PredicateGrammar() {}

    static ExpressionNode is(ExpressionNode value, Tokens tokens) {
        Token place = tokens.next();
        if (!place.is("is")) {
            return new Is(value, Is.Property.NULL, place.is("notnull"), Spans.from(value, place, tokens));
        }
        boolean negated = tokens.accept("not");
        if (tokens.accept("distinct")) {
            tokens.expect("from");
            ExpressionNode other = ExpressionGrammar.tighterThan(Precedence.IS, tokens);
            ExpressionGrammar.refuseAnother(Precedence.IS, tokens);
            return new Comparison(
                    negated ? ComparisonOperator.NOT_DISTINCT : ComparisonOperator.DISTINCT,
                    value,
                    other,
                    Spans.from(value, place, tokens));
        }
        if (tokens.sees("normalized") || tokens.peek().isOneOf(KeywordCallGrammar.NORMAL_FORMS)) {
            List<ExpressionNode> arguments =
                    tokens.sees("normalized") ? List.of(value) : List.of(value, KeywordCallGrammar.normalForm(tokens));
            tokens.expect("normalized");
            ExpressionNode test = new FunctionCall("is_normalized", arguments, Spans.from(value, place, tokens));
            return negated ? new Not(test, test.span()) : test;
        }
        if (tokens.sees("document") || tokens.sees("json")) {
            throw place.notSupported("IS " + tokens.peek().keyword());
        }
        Is.Property property = tokens.acceptOneOf(Is.Property.values())
                .orElseThrow(() -> tokens.peek().syntaxError());
        return new Is(value, property, negated, Spans.from(value, place, tokens));
    }

    static boolean seesMembership(Tokens tokens) {
        int ahead = tokens.peek().is("not") ? 1 : 0;
        return tokens.peek(ahead).isOneOf(MEMBERSHIP)
                || (tokens.peek(ahead).is("similar") && tokens.peek(ahead + 1).is("to"));
    }

    static ExpressionNode membership(ExpressionNode value, Tokens tokens) {
        Token place = tokens.peek();
        boolean negated = tokens.accept("not");
        if (tokens.accept("in")) {
            return in(value, negated, place, tokens);
        }
        return tokens.accept("between") ? between(value, negated, place, tokens) : like(value, negated, place, tokens);
    }

    private static ExpressionNode in(ExpressionNode value, boolean negated, Token place, Tokens tokens) {
        List<ExpressionNode> candidates = OperandGrammar.queryOrList(tokens);
        Span span = Spans.from(value, place, tokens);
        return candidates.size() == 1 && candidates.getFirst() instanceof Subquery subquery
                ? new InSubquery(value, subquery.query(), negated, span)
                : new InList(value, candidates, negated, span);
    }

    private static ExpressionNode between(ExpressionNode value, boolean negated, Token place, Tokens tokens) {
        boolean symmetric = !OldViewGrammar.acceptKeyword(tokens, "asymmetric") && tokens.accept("symmetric");
        ExpressionNode low = ExpressionGrammar.tighterThan(Precedence.NOT, tokens);
        tokens.expect("and");
        ExpressionNode high = ExpressionGrammar.tighterThan(Precedence.MEMBERSHIP, tokens);
        ExpressionGrammar.refuseAnother(Precedence.MEMBERSHIP, tokens);
        return new Between(value, low, high, symmetric, negated, Spans.from(value, place, tokens));
    }

    private static ExpressionNode like(ExpressionNode value, boolean negated, Token place, Tokens tokens) {
        Like.Kind kind = tokens.acceptOneOf(Like.Kind.values()).orElseThrow();
        if (kind == Like.Kind.SIMILAR) {
            tokens.expect("to");
        } else if (ExpressionGrammar.seesQuantifier(tokens)) {
            return ExpressionGrammar.quantified(value, (negated ? "NOT " : "") + kind, place, tokens);
        }
        ExpressionNode pattern = ExpressionGrammar.tighterThan(Precedence.MEMBERSHIP, tokens);
        // With nothing after it, the word is an output's alias.
        boolean escapes =
                !tokens.peek(1).is(",") && !Keywords.endsSelectList(tokens.peek(1)) && tokens.accept("escape");
        ExpressionNode escape = escapes ? ExpressionGrammar.tighterThan(Precedence.MEMBERSHIP, tokens) : null;
        ExpressionGrammar.refuseAnother(Precedence.MEMBERSHIP, tokens);
        return new Like(kind, value, pattern, escape, negated, Spans.from(value, place, tokens));
    }
}
