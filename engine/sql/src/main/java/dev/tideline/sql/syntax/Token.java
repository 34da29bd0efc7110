package dev.tideline.sql.syntax;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import java.util.Locale;
import java.util.Set;

/**
 * A word, name, literal or symbol.
 *
 * @param text a word in lower case; a string or quoted name without its quotes; a parameter's number
 * @param offset where it starts in the statement
 * @param end just after its last character
 */
public record Token(Kind kind, String text, int offset, int end) {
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

    /** Likewise, but a word may be in quotes. */
    public boolean spells(String word) {
        return is(word) || (kind == Kind.QUOTED && text.equals(word));
    }

    /** Whether it is one of these keywords. */
    public boolean isOneOf(Set<String> keywords) {
        return kind == Kind.WORD && keywords.contains(text);
    }

    /** Whether it is a word, reserved or not, or a quoted name. */
    public boolean isName() {
        return kind == Kind.WORD || kind == Kind.QUOTED;
    }

    /** As a message spells a keyword. */
    public String keyword() {
        return text.toUpperCase(Locale.ROOT);
    }

    public SqlException notSupported(String what) {
        return place(SqlException.notSupported(what));
    }

    /** The same token, in a text that starts at this offset of the one that it was read from. */
    public Token countedFrom(int start) {
        return start == 0 ? this : new Token(kind, text, offset - start, end - start);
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
