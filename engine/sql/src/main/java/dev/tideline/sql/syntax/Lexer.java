package dev.tideline.sql.syntax;

import dev.tideline.columns.Cancellation;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.sql.syntax.Token.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Cuts text into tokens by PostgreSQL's rules. */
public final class Lexer {
    private static final String STANDARD_MARKS = "+-*/<>=";
    private static final String OTHER_MARKS = "~!@#%^&|`?";

    /** A short statement is never interrupted here, so that however short the timeout, it can be reset. */
    private static final int MANY_TOKENS = 1000;

    private static final int MANY_CHARACTERS = 20_000;

    /** Converting a number takes the square of its length. Any NUMERIC can be written out in fewer characters. */
    private static final int LONGEST_NUMBER = 20_000;

    private static final int LONGEST_NAME = 10_000;

    /** As in PostgreSQL's parser. */
    private static final int DEEPEST_BRACKETS = 10_000;

    private final String text;
    private int depth;
    private int at;

    /** The end of the last run of marks. What is left of that is signs, which need not be looked through again. */
    private int signsEnd;

    private Lexer(String text) {
        this.text = text;
    }

    /** The tokens, ending with an END token. */
    public static List<Token> tokens(String text) {
        Lexer lexer = new Lexer(text);
        List<Token> tokens = new ArrayList<>();
        do {
            if (tokens.size() > MANY_TOKENS || text.length() > MANY_CHARACTERS) {
                Cancellation.check();
            }
            lexer.skipSpace();
            tokens.add(lexer.placed());
        } while (tokens.getLast().kind() != Kind.END);
        return tokens;
    }

    /** Gives each token in turn, and keeps none. */
    public static void forEachToken(String text, Consumer<Token> action) {
        Lexer lexer = new Lexer(text);
        for (lexer.skipSpace(); lexer.at < text.length(); lexer.skipSpace()) {
            action.accept(lexer.placed());
        }
    }

    private Token placed() {
        int start = at;
        try {
            return bounded(next());
        } catch (SqlException error) {
            throw error.at(start + 1);
        }
    }

    private Token bounded(Token token) {
        depth = Math.max(0, depth + (token.is("(") ? 1 : token.is(")") ? -1 : 0));
        if (depth > DEEPEST_BRACKETS) {
            throw new SqlException(SqlState.RESOURCE_LIMIT, "The statement is nested too deeply");
        }
        if (token.kind() == Kind.NUMBER && token.text().length() > LONGEST_NUMBER) {
            throw SqlException.notSupported("A number of more than %,d characters".formatted(LONGEST_NUMBER));
        }
        if (token.kind() != Kind.STRING
                && token.kind() != Kind.NUMBER
                && token.text().length() > LONGEST_NAME) {
            throw new SqlException(
                    SqlState.RESOURCE_LIMIT, "A name may have at most %,d characters.".formatted(LONGEST_NAME));
        }
        return token;
    }

    private Token next() {
        int start = at;
        if (at == text.length()) {
            return new Token(Kind.END, "", start, at);
        }
        char first = peek(0);
        if (first == '\'' || first == '"') {
            return new Token(first == '"' ? Kind.QUOTED : Kind.STRING, quoted(false), start, at);
        }
        if ((first == 'e' || first == 'E') && peek(1) == '\'') {
            at++;
            return new Token(Kind.STRING, Escapes.ofBackslashes(quoted(true)), start, at);
        }
        if ((first == 'u' || first == 'U') && peek(1) == '&' && (peek(2) == '\'' || peek(2) == '"')) {
            at += 2;
            return new Token(
                    peek(0) == '"' ? Kind.QUOTED : Kind.STRING,
                    Escapes.ofCodePoints(quoted(false), unicodeMark()),
                    start,
                    at);
        }
        if (first == '$') {
            return dollar();
        }
        if (isDigit(first) || first == '.' && isDigit(peek(1))) {
            return number();
        }
        if (isLetter(first)) {
            return new Token(Kind.WORD, word(), start, at);
        }
        if (isOperator(first)) {
            skipOperator();
        } else {
            at += text.startsWith("::", at) || text.startsWith(":=", at) ? 2 : 1;
        }
        return new Token(Kind.SYMBOL, text.substring(start, at), start, at);
    }

    /** The longest run of marks. Signs at its end belong to the operand, unless it has a mark that the standard lacks. */
    private void skipOperator() {
        if (at < signsEnd) {
            at++;
            return;
        }
        int end = at + 1;
        boolean standard = true;
        while (isOperator(peek(0)) && !text.startsWith("--", at) && !text.startsWith("/*", at)) {
            standard &= STANDARD_MARKS.indexOf(peek(0)) >= 0;
            end = standard && (peek(0) == '+' || peek(0) == '-') ? end : at + 1;
            at++;
        }
        signsEnd = at;
        at = end;
    }

    public static boolean isOperator(char mark) {
        return STANDARD_MARKS.indexOf(mark) >= 0 || OTHER_MARKS.indexOf(mark) >= 0;
    }

    private void skipSpace() {
        while (at < text.length()) {
            if (text.startsWith("--", at)) {
                while (at < text.length() && peek(0) != '\n' && peek(0) != '\r') {
                    at++;
                }
            } else if (text.startsWith("/*", at)) {
                skipComment();
            } else if (peek(0) <= ' ') {
                at++;
            } else {
                return;
            }
        }
    }

    private void skipComment() {
        int start = at;
        int open = 0;
        do {
            if (at >= text.length()) {
                throw unterminated("comment").at(start + 1);
            }
            int change = text.startsWith("/*", at) ? 1 : text.startsWith("*/", at) ? -1 : 0;
            open += change;
            at += change == 0 ? 1 : 2;
        } while (open > 0);
    }

    /** What stands between the quote that comes next and its partner. Backslashes are left in it. */
    private String quoted(boolean escapes) {
        char quote = peek(0);
        StringBuilder value = new StringBuilder();
        for (at++; at < text.length(); at++) {
            char next = peek(0);
            if (next == quote && peek(1) != quote) {
                at++;
                if (quote == '"' && value.isEmpty()) {
                    throw new SqlException(SqlState.SYNTAX_ERROR, "zero-length delimited identifier");
                }
                if (quote == '"' || !continuesString()) {
                    return value.toString();
                }
            } else if (escapes && next == '\\') {
                at++;
                value.append(next).append(peek(0));
            } else {
                at += next == quote ? 1 : 0;
                value.append(next);
            }
        }
        throw unterminated("quotation");
    }

    /** Two strings with only space between them are one, if it holds a line break. Moves to the second's quote. */
    private boolean continuesString() {
        int ahead = 0;
        boolean breaksLine = false;
        for (; at + ahead < text.length() && peek(ahead) <= ' '; ahead++) {
            breaksLine |= peek(ahead) == '\n' || peek(ahead) == '\r';
        }
        boolean continues = breaksLine && peek(ahead) == '\'';
        at += continues ? ahead : 0;
        return continues;
    }

    /** Reads any UESCAPE clause. */
    private char unicodeMark() {
        int end = at;
        skipSpace();
        if (!isLetter(peek(0)) || !word().equals("uescape")) {
            at = end;
            return '\\';
        }
        skipSpace();
        String mark = peek(0) == '\'' ? quoted(false) : "";
        if (!mark.matches("[\\p{Graph}&&[^\\p{XDigit}+'\"]]")) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "invalid Unicode escape character");
        }
        return mark.charAt(0);
    }

    private String word() {
        StringBuilder word = new StringBuilder();
        for (char next = peek(0); isLetter(next) || isDigit(next) || next == '$'; at++, next = peek(0)) {
            word.append(next < 128 ? Character.toLowerCase(next) : next);
        }
        return word.toString();
    }

    /** A parameter, or a string between dollar tags. */
    private Token dollar() {
        int start = at++;
        if (isDigit(peek(0))) {
            skipDigits();
            return new Token(Kind.PARAMETER, text.substring(start + 1, at), start, at);
        }
        while (isLetter(peek(0)) || isDigit(peek(0))) {
            at++;
        }
        if (peek(0) != '$') {
            return new Token(Kind.SYMBOL, "$", start, at);
        }
        String tag = text.substring(start, ++at);
        int end = text.indexOf(tag, at);
        if (end < 0) {
            throw unterminated("quotation");
        }
        String value = text.substring(at, end);
        at = end + tag.length();
        return new Token(Kind.STRING, value, start, at);
    }

    private Token number() {
        int start = at;
        skipDigits();
        if (peek(0) == '.') {
            at++;
            skipDigits();
        }
        int sign = peek(1) == '+' || peek(1) == '-' ? 1 : 0;
        if ((peek(0) == 'e' || peek(0) == 'E') && isDigit(peek(1 + sign))) {
            at += 1 + sign;
            skipDigits();
        }
        if (isLetter(peek(0))) {
            // The text is not quoted, since it may be the start of a password or a key.
            throw new SqlException(SqlState.SYNTAX_ERROR, "trailing junk after numeric literal");
        }
        return new Token(Kind.NUMBER, text.substring(start, at), start, at);
    }

    private void skipDigits() {
        while (isDigit(peek(0))) {
            at++;
        }
    }

    private char peek(int ahead) {
        return at + ahead < text.length() ? text.charAt(at + ahead) : 0;
    }

    private static boolean isDigit(char character) {
        return character >= '0' && character <= '9';
    }

    private static boolean isLetter(char character) {
        return character == '_' || character >= 128 || Character.isLetter(character);
    }

    private static SqlException unterminated(String what) {
        return new SqlException(SqlState.SYNTAX_ERROR, "unterminated " + what);
    }
}
