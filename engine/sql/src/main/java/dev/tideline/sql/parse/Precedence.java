package dev.tideline.sql.parse;

import dev.tideline.sql.syntax.Lexer;
import dev.tideline.sql.syntax.Token;
import dev.tideline.sql.syntax.Tokens;

/** How tightly operators bind, from the loosest to the tightest, as in PostgreSQL. */
enum Precedence {
    /** Of a token that is no operator, and so ends the expression. */
    NONE,
    OR,
    AND,
    NOT,
    IS,
    COMPARISON,
    /** {@code = ANY} and its kin, in the view of an earlier release. */
    OLD_QUANTIFIED,
    /** BETWEEN, IN, LIKE, ILIKE and SIMILAR TO. */
    MEMBERSHIP,
    /** Every symbol that has no level of its own, such as {@code ||} and {@code ->}. */
    OTHER,
    SUM,
    PRODUCT,
    POWER,
    AT_TIME_ZONE,
    COLLATE,
    SIGN,
    CAST;

    /** That of the operator which comes next, after an operand. */
    static Precedence ofNext(Tokens tokens) {
        Token token = tokens.peek();
        if (token.kind() == Token.Kind.SYMBOL) {
            Precedence level = ofSymbol(token.text());
            return level == COMPARISON && OldViewGrammar.seesQuantifiedComparison(tokens) ? OLD_QUANTIFIED : level;
        }
        if (token.kind() != Token.Kind.WORD) {
            return NONE;
        }
        return switch (token.text()) {
            case "or" -> OR;
            case "and" -> AND;
            case "is", "isnull", "notnull" -> IS;
            case "operator" -> tokens.peek(1).is("(") ? OTHER : NONE;
            case "at" -> tokens.peek(1).is("time") || tokens.peek(1).is("local") ? AT_TIME_ZONE : NONE;
            case "collate" -> COLLATE;
            default -> PredicateGrammar.seesMembership(tokens) ? MEMBERSHIP : NONE;
        };
    }

    private static Precedence ofSymbol(String symbol) {
        return switch (symbol) {
            case "=", "<>", "!=", "<", "<=", ">", ">=" -> COMPARISON;
            case "+", "-" -> SUM;
            case "*", "/", "%" -> PRODUCT;
            case "^" -> POWER;
            case "::" -> CAST;
            case "=>" -> NONE;
            default -> Lexer.isOperator(symbol.charAt(0)) ? OTHER : NONE;
        };
    }

    boolean isTighterThan(Precedence other) {
        return compareTo(other) > 0;
    }
}
