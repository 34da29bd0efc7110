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

    /** For a node that starts with its left operand. */
    static Span from(SyntaxNode left, Token operator, Tokens tokens) {
        return new Span(left.span().start(), tokens.peek(-1).end(), operator.offset());
    }
}
