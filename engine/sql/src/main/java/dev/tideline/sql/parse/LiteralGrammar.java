package dev.tideline.sql.parse;

import dev.tideline.columns.Cancellation;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.sql.syntax.Token;
import dev.tideline.sql.syntax.Tokens;
import dev.tideline.sql.syntax.TypeName;
import dev.tideline.sql.tree.ExpressionNode.Cast;
import dev.tideline.sql.tree.ExpressionNode.NumberLiteral;
import dev.tideline.sql.tree.ExpressionNode.Placeholder;
import dev.tideline.sql.tree.ExpressionNode.StringLiteral;
import dev.tideline.sql.tree.Span;
import dev.tideline.sql.tree.TypeNode;
import java.math.BigDecimal;
import java.util.List;
import java.util.Set;

/** Numbers, strings, strings with a type before them, and parameters. */
final class LiteralGrammar {
    private static final int MAX_PARAMETERS = 65535;

    /** Converting a number takes the square of its length. */
    private static final int MANY_DIGITS = 100;

    private static final Set<String> LATER_WORDS_OF_TYPES = Set.of("precision", "varying", "character", "char");
    private static final Set<String> STRING_PREFIXES = Set.of("b", "x", "n");

    private LiteralGrammar() {}

    static NumberLiteral number(Tokens tokens) {
        Token token = tokens.next();
        String text = token.text();
        if (text.length() > MANY_DIGITS) {
            Cancellation.check();
        }
        boolean isInteger = text.indexOf('.') < 0 && text.indexOf('e') < 0 && text.indexOf('E') < 0;
        try {
            return new NumberLiteral(new BigDecimal(text), isInteger, Spans.from(token, tokens));
        } catch (NumberFormatException _) {
            throw token.place(new SqlException(SqlState.OVERFLOW, "the number's exponent is out of range"));
        }
    }

    static StringLiteral string(Tokens tokens) {
        Token token = tokens.peek();
        return new StringLiteral(tokens.string(), Spans.from(token, tokens));
    }

    static Placeholder placeholder(Tokens tokens) {
        Token token = tokens.next();
        int number = token.text().length() > 5 ? 0 : Integer.parseInt(token.text());
        if (number < 1 || number > MAX_PARAMETERS) {
            throw token.syntaxError();
        }
        return new Placeholder(number, tokens.noteParameter(number), Spans.from(token, tokens));
    }

    /** Only the string at its end tells {@code numeric(3, 1) '1.5'} from a call, so this looks past what a type can hold. */
    static boolean seesTypedString(Tokens tokens) {
        int ahead = tokens.peek(1).is(".") && tokens.peek(2).isName() ? 3 : 1;
        while (tokens.peek(ahead).isOneOf(LATER_WORDS_OF_TYPES)) {
            ahead++;
        }
        if (tokens.peek(ahead).is("(")) {
            do {
                ahead += tokens.peek(ahead + 1).is("-") ? 3 : 2;
                if (tokens.peek(ahead - 1).kind() != Token.Kind.NUMBER) {
                    return false;
                }
            } while (tokens.peek(ahead).is(","));
            if (!tokens.peek(ahead++).is(")")) {
                return false;
            }
        }
        if ((tokens.peek(ahead).is("with") || tokens.peek(ahead).is("without"))
                && tokens.peek(ahead + 1).is("time")) {
            ahead += 3;
        }
        return tokens.peek(ahead).kind() == Token.Kind.STRING
                && Keywords.seesFunctionName(tokens)
                && !OldViewGrammar.seesValueBeforeAlias(tokens);
    }

    static Cast typedString(Tokens tokens) {
        Token first = tokens.peek();
        if (first.isOneOf(STRING_PREFIXES)
                && tokens.peek(1).kind() == Token.Kind.STRING
                && tokens.peek(1).offset() == first.end()) {
            return prefixedString(tokens);
        }
        TypeNode type = TypeGrammar.type(tokens);
        if (type.name().equals(new TypeName("char", List.of()))) {
            // Only here does it not mean CHAR(1).
            type = new TypeNode(new TypeName("bpchar", List.of()), "", type.dimensions(), type.span());
        }
        StringLiteral text = string(tokens);
        return new Cast(text, TypeGrammar.withIntervalFields(type, tokens), Spans.from(first, tokens));
    }

    /** {@code B'101'} and {@code X'1F'} are bits, whose text starts with that letter. {@code N'a'} is a CHAR. */
    private static Cast prefixedString(Tokens tokens) {
        Token prefix = tokens.next();
        String text = (prefix.is("n") ? "" : prefix.text()) + tokens.string();
        Span span = Spans.from(prefix, tokens);
        TypeName type = new TypeName(prefix.is("n") ? "bpchar" : "bit", List.of());
        return new Cast(new StringLiteral(text, span), new TypeNode(type, "", 0, span), span);
    }
}
