package dev.tideline.sql.parse;

import dev.tideline.sql.syntax.Token;
import dev.tideline.sql.syntax.Tokens;
import dev.tideline.sql.tree.Span;
import dev.tideline.sql.tree.SyntaxNode;

/** The span of the node whose last token has just been read. */
final class Spans {
    private Spans() {}

    static Span from(Token first, Tokens tokens) {
        return new Span(first.offset(), tokens.peek(-1).end(), first.offset());
    }

    /** For a node that starts with its left operand, and so with any parentheses that close between that and the operator. */
    static Span from(SyntaxNode left, Token operator, Tokens tokens) {
        int parentheses = tokens.distanceTo(operator.offset())
                - tokens.distanceTo(left.span().end());
        Token first = tokens.peek(tokens.distanceTo(left.span().start()) - parentheses);
        return new Span(first.offset(), tokens.peek(-1).end(), operator.offset());
    }
}
