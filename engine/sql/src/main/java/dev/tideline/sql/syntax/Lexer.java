package dev.tideline.sql.syntax;

import dev.tideline.columns.Cancellation;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.sql.syntax.Token.Kind;
import java.util.ArrayList;
import java.util.List;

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
            tokens.add(lexer.bounded(lexer.next()));
        } while (tokens.getLast().kind() != Kind.END);
        return tokens;
    }

    private Token bounded(Token token) {
        depth = Math.max(0, depth + (token.is("(") ? 1 : token.is(")") ? -1 : 0));
        if (depth > DEEPEST_BRACKETS) {
            throw new SqlException(SqlState.RESOURCE_LIMIT, "The statement is nested too deeply");
        }
        if (token.kind() == Kind.NUMBER && token.text().length() > LONGEST_NUMBER) {
            throw token.place(
                    SqlException.notSupported("A number of more than %,d characters".formatted(LONGEST_NUMBER)));
        }
        if (token.kind() != Kind.STRING
                && token.kind() != Kind.NUMBER
                && token.text().length() > LONGEST_NAME) {
            throw token.place(new SqlException(
                    SqlState.RESOURCE_LIMIT, "A name may have at most %,d characters.".formatted(LONGEST_NAME)));
        }
        return token;
    }

    private Token next() {
        int start = at;
        if (at == text.length()) {
            return new Token(Kind.END, "", start, at);
        }
        char first = peek(0);
        if (first == '\'' || (first == 'e' || first == 'E') && peek(1) == '\'') {
            at += first == '\'' ? 0 : 1;
            return new Token(Kind.STRING, quoted('\'', first != '\''), start, at);
        }
        if (first == '"') {
            return new Token(Kind.QUOTED, quoted('"', false), start, at);
        }
        if (first == '$') {
            return dollar();
        }
        if (isDigit(first) || first == '.' && isDigit(peek(1))) {
            return number();
        }
        if (text.regionMatches(true, at, "u&'", 0, 3) || text.regionMatches(true, at, "u&\"", 0, 3)) {
            throw SqlException.notSupported("A Unicode escape");
        }
        if (isLetter(first)) {
            StringBuilder word = new StringBuilder();
            for (char next = first; isLetter(next) || isDigit(next) || next == '$'; at++, next = peek(0)) {
                word.append(next < 128 ? Character.toLowerCase(next) : next);
            }
            return new Token(Kind.WORD, word.toString(), start, at);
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
        int end = at + 1;
        boolean standard = true;
        while (isOperator(peek(0)) && !text.startsWith("--", at) && !text.startsWith("/*", at)) {
            standard &= STANDARD_MARKS.indexOf(peek(0)) >= 0;
            end = standard && (peek(0) == '+' || peek(0) == '-') ? end : at + 1;
            at++;
        }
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
        int open = 0;
        do {
            if (at >= text.length()) {
                throw unterminated("comment");
            }
            int change = text.startsWith("/*", at) ? 1 : text.startsWith("*/", at) ? -1 : 0;
            open += change;
            at += change == 0 ? 1 : 2;
        } while (open > 0);
    }

    private String quoted(char quote, boolean escapes) {
        StringBuilder value = new StringBuilder();
        for (at++; at < text.length(); at++) {
            char next = peek(0);
            if (next == quote && peek(1) != quote) {
                at++;
                return value.toString();
            }
            if (next == quote || escapes && next == '\\') {
                at++;
                next = next == quote ? quote : escaped(peek(0));
            }
            value.append(next);
        }
        throw unterminated("quotation");
    }

    private static char escaped(char letter) {
        if (isDigit(letter) || letter == 'x' || letter == 'u' || letter == 'U') {
            throw SqlException.notSupported("A numeric escape in a string");
        }
        int known = "bfnrt".indexOf(letter);
        return known < 0 ? letter : "\b\f\n\r\t".charAt(known);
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
            throw new Token(Kind.NUMBER, text.substring(start, at + 1), start, at).syntaxError();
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
