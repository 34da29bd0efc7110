package dev.tideline.sql.syntax;

import dev.tideline.columns.Cancellation;
import dev.tideline.sql.syntax.Token.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** A position in a statement's tokens. */
public final class Tokens {
    /** Looking ahead from every bracket can take the square of the length. A short statement is never interrupted. */
    private static final int LOOKS_PER_CHECK = 1 << 16;

    private final List<Token> tokens;
    private final boolean stored;
    private int at;
    private int looks;

    public Tokens(String text) {
        this(Lexer.tokens(text), false);
    }

    /** Takes tokens that end with an END token. */
    public Tokens(List<Token> tokens, boolean stored) {
        this.tokens = tokens;
        this.stored = stored;
    }

    /** Whether they are a view's. An earlier build may have accepted mistakes in it, and it must go on working. */
    public boolean areStored() {
        return stored;
    }

    public Token peek() {
        return peek(0);
    }

    public Token peek(int ahead) {
        if (++looks % LOOKS_PER_CHECK == 0) {
            Cancellation.check();
        }
        return tokens.get(Math.clamp(at + ahead, 0, tokens.size() - 1));
    }

    public Token next() {
        Token token = peek();
        at++;
        return token;
    }

    public boolean atEnd() {
        return peek().kind() == Kind.END;
    }

    /** Whether these keywords or symbols come next. */
    public boolean sees(String... keywords) {
        for (int index = 0; index < keywords.length; index++) {
            if (!peek(index).is(keywords[index])) {
                return false;
            }
        }
        return true;
    }

    /** Moves past these keywords or symbols, if they all come next. */
    public boolean accept(String... keywords) {
        boolean seen = sees(keywords);
        at += seen ? keywords.length : 0;
        return seen;
    }

    public void expect(String... keywords) {
        for (String keyword : keywords) {
            if (!accept(keyword)) {
                throw peek().syntaxError();
            }
        }
    }

    public String name() {
        if (peek().kind() != Kind.WORD && peek().kind() != Kind.QUOTED) {
            throw peek().syntaxError();
        }
        return next().text();
    }

    public List<String> dottedName() {
        List<String> parts = new ArrayList<>();
        do {
            parts.add(name());
        } while (accept("."));
        return parts;
    }

    public String string() {
        if (peek().kind() != Kind.STRING) {
            throw peek().syntaxError();
        }
        return next().text();
    }

    public int integer() {
        Token token = next();
        try {
            return Integer.parseInt(token.kind() == Kind.NUMBER ? token.text() : "");
        } catch (NumberFormatException _) {
            throw token.syntaxError();
        }
    }

    /** Items between parentheses, separated by commas. None if no parenthesis comes next. */
    public <T> List<T> list(Supplier<T> item) {
        List<T> items = new ArrayList<>();
        if (accept("(")) {
            do {
                items.add(item.get());
            } while (accept(","));
            expect(")");
        }
        return items;
    }
}
