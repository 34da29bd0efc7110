package dev.tideline.sql.syntax;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;

/**
 * A word, name, literal or symbol.
 *
 * @param text a word in lower case; a string or quoted name without its quotes; a parameter's number
 * @param offset where it starts in the statement
 */
public record Token(Kind kind, String text, int offset) {
    public enum Kind {
        WORD,
        QUOTED,
        STRING,
        NUMBER,
        PARAMETER,
        SYMBOL,
        END
    }

    /** Whether it is this keyword or symbol. */
    public boolean is(String keyword) {
        return (kind == Kind.WORD || kind == Kind.SYMBOL) && text.equals(keyword);
    }

    /** The same error, saying that it is here. */
    public SqlException place(SqlException error) {
        return error.at(offset + 1);
    }

    public SqlException syntaxError() {
        return place(new SqlException(
                SqlState.SYNTAX_ERROR,
                kind == Kind.END ? "syntax error at end of input" : "syntax error at or near \"%s\"".formatted(text)));
    }
}
